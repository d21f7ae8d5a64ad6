package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/cpus"
)

const (
	// The interval between short rounds is the host's rate of reads and of entries or KiB, times
	// intervalPerRate, times the square of the number of gateways up to maxGatewayCount.
	// A few gateways batch well by themselves, and may serve a few clients that each
	// wait for a reply. Many gateways send one request at a time.
	intervalPerRate = 5 * time.Nanosecond
	maxGatewayCount = 9
	// Go's timers are too coarse for an interval below minRoundInterval.
	minRoundInterval      = 500 * time.Microsecond
	maxIntervalPerGateway = time.Millisecond
	maxRoundInterval      = 4 * time.Millisecond

	// Long rounds need minLongRoundRate requests per second for each core, divided by the number of gateways.
	minLongRoundRate = 10_000
	maxCoreCount     = 8
	// Each gateway costs a round two packets, so it adds longIntervalPerGateway to baseLongInterval.
	baseLongInterval       = 3 * time.Millisecond
	longIntervalPerGateway = 375 * time.Microsecond

	// Rounds have their full length only if each gateway then sends fullPacketRequests requests in one. With fewer,
	// waiting merges few of the gateways' packets, so rounds shrink in proportion, down to minSparseInterval.
	fullPacketRequests = 5
	minSparseInterval  = 2 * time.Millisecond
	// From densePacketRequests requests in each gateway's packet, another packet in each round costs little for each request.
	densePacketRequests = 16
	// A gateway sends at least once in maxRoundsPerGatewayTick rounds. Its wait merges more packets than a round's.
	maxRoundsPerGatewayTick = 2
	// maxCountedGateways bounds the work of each tick. With so many, rounds have their least length at any rate.
	maxCountedGateways = 256
)

// roundPlan is the pace of a host until its next tick.
type roundPlan struct {
	// interval is zero if requests should not wait.
	interval time.Duration
	// gatewayInterval is the least time between a gateway's packets. It is zero unless rounds are long.
	gatewayInterval time.Duration
	// isDense means that rounds are long, and that reads get a packet of replies of their own.
	isDense bool
}

// planRounds takes the rate of clients' requests, and workPerSecond as in updateInterval.
func planRounds(isLong bool, requestsPerSecond, workPerSecond float64, gatewayCount int) roundPlan {
	fullInterval := baseLongInterval + time.Duration(min(gatewayCount, maxGatewayCount))*longIntervalPerGateway
	requestsPerPacket := requestsPerSecond * fullInterval.Seconds() / float64(gatewayCount)
	interval := max(time.Duration(float64(fullInterval)*min(requestsPerPacket/fullPacketRequests, 1)), minSparseInterval)
	if !isLong {
		return roundPlan{interval: min(interval, chooseRoundInterval(workPerSecond, gatewayCount))}
	}
	gatewayInterval := min(maxRoundsPerGatewayTick*interval, fullInterval)
	return roundPlan{interval: interval, gatewayInterval: gatewayInterval, isDense: requestsPerPacket >= densePacketRequests}
}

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
// with one write to each peer's socket and one sync. See journal/rounds.md.
type roundScheduler struct {
	host *Host
	// intervalNanos is the least time between rounds. While it is zero, nothing waits for one.
	intervalNanos atomic.Int64
	// isLong means that replies wait for their round too, and that gateways send once in each interval.
	isLong atomic.Bool
	// isDense is that of the current roundPlan.
	isDense atomic.Bool
	// readCount and requestCount count since the host's last tick.
	readCount, requestCount atomic.Uint64
	// tuner belongs to the clock's goroutine.
	tuner roundTuner

	// messages and replies are open while isRunning is set. Each round flushes
	// them, which bounds the delay that a slow worker causes for other groups.
	messages, replies transport.FlushGroup
	// isStarting means that a round is still scheduling its groups.
	isStarting atomic.Bool
	// needsSync means that the log should be written once the workers have appended a round's proposals.
	needsSync atomic.Bool
	// hasWriteReply means that replies holds the outcome of a proposal, and hasReplied that it was flushed in this round.
	hasWriteReply, hasReplied atomic.Bool

	mutex           sync.Mutex
	proposingGroups []*Group
	reads           []pendingRead
	// isRunning means that a goroutine will start another round.
	isRunning bool
}

// updateInterval runs at each tick of the host's clock. workPerSecond counts reads, and entries or KiB. It leaves key nodes
// without rounds, because their protocols commit several times in sequence.
func (s *roundScheduler) updateInterval(workPerSecond float64) time.Duration {
	endpoint, requestCount := s.host.config.Endpoint, s.requestCount.Swap(0)
	if endpoint.Role() != wire.RoleStorage {
		return 0
	}
	gatewayCount := 1
	if requestCount > 0 || workPerSecond > 0 {
		gatewayCount = max(endpoint.CountCallers(wire.RoleGateway, maxCountedGateways), 1)
	}
	minRate := float64(minLongRoundRate*min(cpus.GetCount(), maxCoreCount)) / float64(min(gatewayCount, maxGatewayCount))
	isLong := s.tuner.recordTick(time.Now(), requestCount, minRate)
	plan := planRounds(isLong, s.tuner.latestRate, workPerSecond, gatewayCount)
	if isLong {
		s.replies.AnnounceInterval(plan.gatewayInterval)
	}
	s.intervalNanos.Store(int64(plan.interval))
	s.isLong.Store(isLong)
	s.isDense.Store(plan.isDense)
	return plan.interval
}

// HasLongRounds reports whether replies currently wait for their round.
func (h *Host) HasLongRounds() bool { return h.rounds.isLong.Load() }

// CountRequests tells the host how many requests of clients a call holds.
func (h *Host) CountRequests(count int) { h.rounds.requestCount.Add(uint64(count)) }

func (s *roundScheduler) isBatching() bool { return s.intervalNanos.Load() > 0 }

// DeferReply makes the reply to a gateway's small request share one packet with all others of its round, if
// rounds are long. Those leave once the round's proposals are applied, or else when the next round starts. In dense
// rounds they also leave once its reads are confirmed.
func (h *Host) DeferReply(request *transport.Request) {
	if request.Peer.Role == wire.RoleGateway {
		request.DeferReply(h.rounds.getReplyGroup())
	}
}

// getReplyGroup returns nil unless replies wait for their round.
func (s *roundScheduler) getReplyGroup() *transport.FlushGroup {
	if !s.isLong.Load() {
		return nil
	}
	return &s.replies
}

// getConfirmationGroup returns nil unless the answers to other leaders' confirmation queries wait for this host's round.
func (s *roundScheduler) getConfirmationGroup() *transport.FlushGroup {
	if s.isDense.Load() {
		return nil
	}
	return s.getReplyGroup()
}

// flushConfirmedReads sends the replies of dense rounds without waiting for the round's proposals.
func (s *roundScheduler) flushConfirmedReads() {
	if s.isDense.Load() {
		s.replies.Flush()
	}
}

// addProposingGroup has the next round call group.releaseProposals.
func (s *roundScheduler) addProposingGroup(group *Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.proposingGroups = append(s.proposingGroups, group)
	s.ensureRunningLocked()
}

// addRead has read confirmed. If isApplied, it also calls ObserveApplied: with the round if the reply would wait
// anyway, so that a packet of requests wakes no further thread.
func (s *roundScheduler) addRead(read pendingRead, isApplied bool) {
	s.readCount.Add(1)
	isBatching := s.isBatching()
	read.startsWithRound = isApplied && isBatching && s.getConfirmationGroup() != nil
	if isApplied && !read.startsWithRound {
		defer read.ObserveApplied(true)
	}
	if !isBatching {
		s.host.confirmer.startRound(nil, []pendingRead{read})
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reads = append(s.reads, read)
	s.ensureRunningLocked()
}

func (s *roundScheduler) ensureRunningLocked() {
	if !s.isRunning {
		s.isRunning = true
		s.messages.Open()
		s.replies.Open()
		go s.runRounds()
	}
}

// runRounds returns after an interval in which no request arrived.
func (s *roundScheduler) runRounds() {
	for {
		groups, reads := s.takeRequests()
		if len(groups)+len(reads) == 0 {
			return
		}
		startTime := time.Now()
		s.startRound(groups, reads)
		time.Sleep(time.Duration(s.intervalNanos.Load()) - time.Since(startTime))
	}
}

func (s *roundScheduler) takeRequests() (groups []*Group, reads []pendingRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	groups, reads = s.proposingGroups, s.reads
	if len(groups)+len(reads) == 0 {
		s.isRunning = false
		s.messages.Close()
		s.replies.Close()
		return nil, nil
	}
	s.proposingGroups, s.reads = make([]*Group, 0, len(groups)), make([]pendingRead, 0, len(reads)+len(reads)/4)
	return groups, reads
}

func (s *roundScheduler) startRound(groups []*Group, reads []pendingRead) {
	s.messages.Flush()
	s.isStarting.Store(true)
	s.host.workers.startPass()
	for _, read := range reads {
		if read.startsWithRound {
			read.ObserveApplied(true)
		}
	}
	s.host.confirmer.startRound(&s.messages, reads)
	for _, group := range groups {
		group.releaseProposals()
	}
	s.needsSync.Store(len(groups) > 0)
	s.isStarting.Store(false)
	if s.host.workers.isIdle() {
		s.finishPass()
	}
	if !s.hasReplied.Swap(false) {
		s.hasWriteReply.Store(false)
		s.replies.Flush()
	}
}

// finishPass writes what the workers have produced. It runs whenever they have no more groups to run.
func (s *roundScheduler) finishPass() {
	if s.isStarting.Load() {
		return
	}
	if s.needsSync.Load() && s.needsSync.Swap(false) {
		s.host.log.EndBatchInterval()
	}
	s.messages.Flush()
	if s.hasWriteReply.Load() && !s.hasReplied.Swap(true) {
		s.hasWriteReply.Store(false)
		s.replies.Flush()
	}
}
