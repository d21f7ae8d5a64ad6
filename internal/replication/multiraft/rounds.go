package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// The interval between rounds is the host's rate of reads and of entries or KiB, times
	// intervalPerRate, times the square of the number of gateways up to maxGatewayCount.
	// A few gateways batch well by themselves, and may serve a few clients that each
	// wait for a reply. Many gateways send one request at a time.
	intervalPerRate = 5 * time.Nanosecond
	maxGatewayCount = 9
	// Go's timers are too coarse for an interval below minRoundInterval.
	minRoundInterval      = 500 * time.Microsecond
	maxIntervalPerGateway = time.Millisecond
	maxRoundInterval      = 4 * time.Millisecond
)

// chooseRoundInterval returns zero if requests should not wait.
func chooseRoundInterval(requestsPerSecond float64, gatewayCount int) time.Duration {
	count := min(gatewayCount, maxGatewayCount)
	interval := time.Duration(requestsPerSecond*float64(count*count)) * intervalPerRate
	interval = min(interval, time.Duration(count)*maxIntervalPerGateway, maxRoundInterval)
	if interval < minRoundInterval {
		return 0
	}
	return interval
}

// roundScheduler makes the partitions of a busy host act at the same moments. A round
// appends all waiting proposals, starts one confirmation for all waiting reads, and ends
// with one write to each peer's socket and one sync. See journal/many-nodes.md.
type roundScheduler struct {
	host *Host
	// intervalNanos is the least time between rounds. While it is zero, nothing waits for one.
	intervalNanos atomic.Int64
	// readCount counts since the host's last tick.
	readCount atomic.Uint64
	// needsSync means that the log should be written once the workers have appended a round's proposals.
	needsSync atomic.Bool

	mutex           sync.Mutex
	proposingGroups []*Group
	reads           map[*Group][]pendingRead
	// isRunning means that a goroutine will start another round.
	isRunning bool
}

// updateInterval leaves key nodes without rounds, because their protocols commit several times in sequence.
func (s *roundScheduler) updateInterval(requestsPerSecond float64) (interval time.Duration) {
	if endpoint := s.host.config.Endpoint; endpoint.Role() == wire.RoleStorage && chooseRoundInterval(requestsPerSecond, maxGatewayCount) > 0 {
		interval = chooseRoundInterval(requestsPerSecond, endpoint.CountCallers(wire.RoleGateway, maxGatewayCount))
	}
	s.intervalNanos.Store(int64(interval))
	return interval
}

func (s *roundScheduler) isBatching() bool { return s.intervalNanos.Load() > 0 }

// addProposingGroup has the next round call group.releaseProposals.
func (s *roundScheduler) addProposingGroup(group *Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.proposingGroups = append(s.proposingGroups, group)
	s.ensureRunningLocked()
}

func (s *roundScheduler) addRead(group *Group, read pendingRead) {
	s.readCount.Add(1)
	if !s.isBatching() {
		s.host.confirmer.startRound(map[*Group][]pendingRead{group: {read}})
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reads == nil {
		s.reads = map[*Group][]pendingRead{}
	}
	s.reads[group] = append(s.reads[group], read)
	s.ensureRunningLocked()
}

func (s *roundScheduler) ensureRunningLocked() {
	if !s.isRunning {
		s.isRunning = true
		go s.runRounds()
	}
}

// runRounds returns after an interval in which no request arrived.
func (s *roundScheduler) runRounds() {
	for {
		s.mutex.Lock()
		groups, reads := s.proposingGroups, s.reads
		isRunning := len(groups)+len(reads) > 0
		s.proposingGroups, s.reads, s.isRunning = nil, nil, isRunning
		s.mutex.Unlock()
		if !isRunning {
			return
		}
		startTime := time.Now()
		s.host.burst.addTask()
		for _, group := range groups {
			group.releaseProposals()
		}
		if len(groups) > 0 {
			s.needsSync.Store(true)
		}
		s.host.confirmer.startRound(reads)
		s.host.burst.finishTask()
		time.Sleep(time.Duration(s.intervalNanos.Load()) - time.Since(startTime))
	}
}

// maxBurstDuration bounds the delay that a slow task causes for the messages of others.
const maxBurstDuration = time.Millisecond

// burstTracker holds back a batching host's socket writes while it has scheduled groups,
// so that the messages and replies of all those groups share one packet for each peer.
type burstTracker struct {
	host *Host

	mutex     sync.Mutex
	taskCount int
	isHolding bool
	timeout   *time.Timer
}

func (b *burstTracker) addTask() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.taskCount++
	if b.isHolding || !b.host.rounds.isBatching() {
		return
	}
	b.isHolding = true
	b.host.config.Endpoint.HoldWrites()
	if b.timeout != nil {
		b.timeout.Reset(maxBurstDuration)
		return
	}
	b.timeout = time.AfterFunc(maxBurstDuration, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.endBurstLocked()
	})
}

func (b *burstTracker) finishTask() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.taskCount--; b.taskCount == 0 {
		b.endBurstLocked()
	}
}

func (b *burstTracker) endBurstLocked() {
	if !b.isHolding {
		return
	}
	b.isHolding = false
	b.timeout.Stop()
	if b.host.rounds.needsSync.Swap(false) {
		b.host.log.EndBatchInterval()
	}
	b.host.config.Endpoint.ReleaseWrites()
}
