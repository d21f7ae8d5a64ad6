package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

const (
	// A paced read of the log holds the bytes of pacedFetchInterval, since they are sent in one burst.
	pacedFetchInterval = 25 * time.Millisecond
	minPacedFetchBytes = 1 << 20
	// maxPacingCredit makes up for timers that fire late.
	maxPacingCredit = 10 * time.Millisecond
)

// catchUpPacer spaces the log reads and snapshot chunks of all partitions that a host leads.
type catchUpPacer struct {
	// slot holds an element while a transfer waits for nextStartTime. The others queue for it.
	slot          chan struct{}
	nextStartTime time.Time

	mutex           sync.Mutex
	rate            catchUpRate
	window          trafficWindow
	windowStartTime time.Time
	lastFetchTime   time.Time

	// queuedFetchCount counts the log reads that wait for slot.
	queuedFetchCount atomic.Int64
}

func newCatchUpPacer() *catchUpPacer {
	return &catchUpPacer{slot: make(chan struct{}, 1), rate: catchUpRate{bytesPerSecond: maxCatchUpRate}, windowStartTime: time.Now()}
}

func (p *catchUpPacer) updateRate(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.window.duration = now.Sub(p.windowStartTime); p.window.duration >= catchUpWindow {
		p.rate.recordWindow(p.window)
		p.window, p.windowStartTime = trafficWindow{}, now
	}
}

func (p *catchUpPacer) recordProposals(sizeBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.proposedBytes += int64(sizeBytes)
}

func (p *catchUpPacer) recordCommit(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.commitTime += duration
	p.window.commitCount++
}

// recordTransfer returns the time that sizeBytes take at the current rate.
func (p *catchUpPacer) recordTransfer(sizeBytes int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.catchUpBytes += int64(sizeBytes)
	return time.Duration(float64(sizeBytes) / p.rate.bytesPerSecond * float64(time.Second))
}

// planFetch returns the first of slots that one read should load, and their size.
func (p *catchUpPacer) planFetch(slots []raftlog.EntrySlot) (_ []raftlog.EntrySlot, sizeBytes int) {
	p.mutex.Lock()
	p.lastFetchTime = time.Now()
	limitBytes := max(int(p.rate.bytesPerSecond*pacedFetchInterval.Seconds()), minPacedFetchBytes)
	p.mutex.Unlock()
	count := 0
	for ; count < len(slots) && sizeBytes < limitBytes; count++ {
		sizeBytes += int(slots[count].Location.Length)
	}
	return slots[:count], sizeBytes
}

// isCatchUpPaced is false while commits depend on a lagging member, and for the groups of
// key nodes, whose full snapshots must arrive before their short logs are truncated.
func (g *Group) isCatchUpPaced() bool {
	return core.IsPartition(g.id) && !g.GetStatus().LacksCurrentMajority()
}

// waitForCatchUpSlot returns when the group may send sizeBytes to a lagging member, or stops.
func (g *Group) waitForCatchUpSlot(sizeBytes int) {
	select {
	case <-g.majorityLost:
	default:
	}
	if !g.isCatchUpPaced() {
		return
	}
	pacer := g.host.pacer
	select {
	case pacer.slot <- struct{}{}:
	case <-g.majorityLost:
		return
	case <-g.ctx.Done():
		return
	}
	time.Sleep(time.Until(pacer.nextStartTime))
	credit := min(time.Since(pacer.nextStartTime), maxPacingCredit)
	pacer.nextStartTime = time.Now().Add(pacer.recordTransfer(sizeBytes) - credit)
	<-pacer.slot
}

// commitSample times one entry at a time. index is zero between samples.
type commitSample struct {
	index      uint64
	appendTime time.Time
}

// reportToPacer runs on the worker after status is published.
func (g *Group) reportToPacer(status *Status) {
	if status.LacksCurrentMajority() {
		select {
		case g.majorityLost <- struct{}{}:
		default:
		}
	}
	sample := &g.commitSample
	if !status.IsLeader {
		sample.index = 0
		return
	}
	if sample.index != 0 && status.CommitIndex >= sample.index {
		g.host.pacer.recordCommit(time.Since(sample.appendTime))
		sample.index = 0
	}
	if sample.index == 0 && status.LastIndex > status.CommitIndex {
		*sample = commitSample{index: status.LastIndex, appendTime: time.Now()}
	}
}

// ListCatchingUpNodes returns the nodes with a lagging voter in a partition that this host
// leads. It returns none unless the host has just read its log for a follower or waits to do so,
// so a replica that makes no progress does not count.
func (h *Host) ListCatchingUpNodes() (nodes []wire.NodeID) {
	h.pacer.mutex.Lock()
	isIdle := time.Since(h.pacer.lastFetchTime) >= catchUpIdleTimeout
	h.pacer.mutex.Unlock()
	if isIdle && h.pacer.queuedFetchCount.Load() == 0 {
		return nil
	}
	h.visitGroups(func(group *Group) {
		status := group.GetStatus()
		for _, member := range status.Lagging {
			if slices.Contains(status.Membership.Voters, member) && !slices.Contains(nodes, member.Node()) {
				nodes = append(nodes, member.Node())
			}
		}
	})
	return nodes
}
