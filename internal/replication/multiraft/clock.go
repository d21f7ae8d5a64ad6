package multiraft

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// idleTickInterval applies while no group and no peer needs ticks.
	idleTickInterval = time.Second
	// Every timeout of Raft is a number of ticks. A round trip to a typical peer takes at most
	// maxTicksPerRoundTrip of them, so elections and transfers also succeed over delayed links.
	maxTicksPerRoundTrip = 3
	// The interval between log writes grows by batchIntervalPerRate for each
	// entry or KiB per second, since one entry may hold many commands. Every sync
	// starts a round of messages in each busy group, so at high rates fewer syncs
	// save much CPU, and at low rates nothing waits.
	batchIntervalPerRate = 20 * time.Nanosecond
	// Entries that are spread over many groups are not batched otherwise, so the
	// interval also grows for each group, beyond unbatchedGroupCount, that appends
	// during one tick. A single client rarely reaches that many.
	batchIntervalPerGroup = 200 * time.Microsecond
	unbatchedGroupCount   = 16
	maxBatchInterval      = 3 * time.Millisecond
)

// hostClock produces ticks at one of two rates.
type hostClock struct {
	isRequested atomic.Bool
	requests    chan struct{}
	congestion  peerhealth.CongestionEstimator
	// minInterval follows the round-trip time to the peers.
	minInterval time.Duration
}

func (c *hostClock) requestFastTicks() {
	if !c.isRequested.Swap(true) {
		select {
		case c.requests <- struct{}{}:
		default:
		}
	}
}

// run calls tick, which reports whether it needs the fast rate, until ctx ends.
func (c *hostClock) run(ctx context.Context, tick func(elapsed time.Duration) bool) {
	interval := core.TickInterval
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.requests:
			if interval == core.TickInterval {
				continue
			}
			interval = core.TickInterval
		case <-timer.C:
			c.isRequested.Store(false)
			c.congestion.Tick(interval)
			if tick(interval) {
				interval = core.TickInterval
			} else {
				interval = idleTickInterval
			}
		}
		timer.Reset(max(c.congestion.ScaleInterval(interval), c.minInterval))
	}
}

// tick reports whether a group or a peer needs the fast rate.
func (h *Host) tick(elapsed time.Duration) bool {
	isBusy, appendingGroupCount := h.detector.Tick(elapsed), 0
	h.visitGroups(func(group *Group) {
		if group.hasAppended.Swap(false) {
			appendingGroupCount++
		}
		if group.needsTicks.Load() {
			isBusy = true
			group.enqueueTick()
		}
	})
	if h.sinceLeaderCheck += elapsed; h.sinceLeaderCheck >= core.LeaderCheckInterval {
		h.sinceLeaderCheck = 0
		h.checkLeadersAndPeers()
	}
	appendRate := float64(max(h.appendedEntryCount.Swap(0), h.syncedBytes.Swap(0)>>10)) / elapsed.Seconds()
	batchInterval := max(time.Duration(appendRate)*batchIntervalPerRate, time.Duration(appendingGroupCount-unbatchedGroupCount)*batchIntervalPerGroup)
	batchInterval = min(batchInterval, maxBatchInterval)
	requestRate := appendRate + float64(h.rounds.readCount.Swap(0))/elapsed.Seconds()
	roundInterval := h.rounds.updateInterval(requestRate)
	// The end of a round starts the next write early (EndBatchInterval), so only a node that leads no group waits for
	// the whole interval.
	h.log.SetBatchInterval(max(batchInterval, roundInterval*3/2))
	h.pacer.updateRate(time.Now())
	h.requestRetention()
	monitor := h.config.Endpoint.GetMonitor()
	h.clock.minInterval = monitor.GetTypicalRoundTripTime(h.config.Endpoint.Role()) / maxTicksPerRoundTrip
	if isBusy = h.confirmer.expireRounds(1) || isBusy; isBusy {
		monitor.NoteActivity()
	}
	return h.handOverIfSlow() || isBusy
}

// observeSync runs on the log's writer.
func (h *Host) observeSync(batchBytes int, duration time.Duration) {
	h.syncedBytes.Add(uint64(batchBytes))
	h.config.Endpoint.GetMonitor().RecordSync(duration)
	h.metrics.observeSync(batchBytes, duration)
}

func (h *Host) checkLeadersAndPeers() {
	members := map[wire.NodeID]bool{}
	h.visitGroups(func(group *Group) {
		status := group.GetStatus()
		for _, member := range status.Membership.ListMembers() {
			members[member.Node()] = true
		}
		members[status.Leader] = true
		if !status.IsLeader {
			group.enqueueTask((*core.Replica).SendPeriodicProbe)
		}
	})
	h.detector.RetainPeers(members)
}
