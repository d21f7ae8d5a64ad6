package multiraft

import (
	"errors"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// minWorkerCount leaves workers for other groups while some wait in Apply.
const minWorkerCount = 8

// workerPool runs scheduled groups in order of arrival. A group is in the queue
// or on a worker at most once. Workers start on demand.
type workerPool struct {
	maxWorkerCount int
	workers        sync.WaitGroup

	mutex       sync.Mutex
	nonEmpty    sync.Cond
	queue       []*Group
	queueStart  int
	workerCount int
	idleCount   int
	// runningCount is the number of groups that workers have taken in the current pass, and not finished.
	runningCount int
	pass         uint64
	isClosed     bool
}

func newWorkerPool() *workerPool {
	pool := &workerPool{maxWorkerCount: max(runtime.GOMAXPROCS(0), minWorkerCount)}
	pool.nonEmpty.L = &pool.mutex
	return pool
}

func (p *workerPool) schedule(group *Group) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queueStart > len(p.queue)/2 {
		length := copy(p.queue, p.queue[p.queueStart:])
		clear(p.queue[length:])
		p.queue, p.queueStart = p.queue[:length], 0
	}
	p.queue = append(p.queue, group)
	switch {
	case p.idleCount > 0:
		p.idleCount--
		p.nonEmpty.Signal()
	case p.workerCount < p.maxWorkerCount:
		p.workerCount++
		p.workers.Go(func() {
			for next, pass := p.takeGroup(); next != nil; next, pass = p.takeGroup() {
				next.run()
				if p.finishGroup(pass) {
					next.host.rounds.finishPass()
				}
			}
		})
	}
}

// takeGroup waits for a scheduled group. It returns nil once the pool is closed.
func (p *workerPool) takeGroup() (group *Group, pass uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.queueStart == len(p.queue) {
		if p.isClosed {
			return nil, 0
		}
		p.idleCount++
		p.nonEmpty.Wait()
	}
	p.queueStart++
	p.runningCount++
	return p.queue[p.queueStart-1], p.pass
}

// startPass makes isIdle ignore the groups that are running now, so a blocked one delays no later round.
func (p *workerPool) startPass() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pass, p.runningCount = p.pass+1, 0
}

// finishGroup takes the pass that takeGroup returned.
func (p *workerPool) finishGroup(pass uint64) (isIdle bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pass == p.pass {
		p.runningCount--
	}
	return p.isIdleLocked()
}

// isIdle reports whether no group is scheduled, and none of the current pass is running.
func (p *workerPool) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isIdleLocked()
}

func (p *workerPool) isIdleLocked() bool { return p.runningCount == 0 && p.queueStart == len(p.queue) }

// close requires that every group has stopped.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.nonEmpty.Broadcast()
	p.mutex.Unlock()
	p.workers.Wait()
}

// run passes the waiting events to the replica.
func (g *Group) run() {
	g.mutex.Lock()
	g.events, g.spareEvents, g.hasEvents = g.spareEvents, g.events, false
	isStopping := g.isStopping
	g.mutex.Unlock()

	var hasMoreWork bool
	if !isStopping {
		err := g.replica.RunGuarded(func() {
			g.deliverEvents(&g.spareEvents)
			g.deliverProposals()
			hasMoreWork = g.replica.Advance()
		})
		if err == nil {
			g.finishRun(hasMoreWork)
			return
		}
		g.host.fail(err)
	} else {
		g.replica.RecordCleanStop()
	}
	g.shutDown()
}

func (g *Group) deliverEvents(events *groupEvents) {
	for index := range events.messages {
		g.replica.Receive(&events.messages[index])
	}
	for _, task := range events.tasks {
		task(g.replica)
	}
	if events.hasTick {
		g.replica.Tick()
	}
	if len(events.reads) > 0 {
		g.replica.Read(events.reads)
	}
	clear(events.messages)
	clear(events.reads)
	*events = groupEvents{messages: events.messages[:0], reads: events.reads[:0]}
}

func (g *Group) deliverProposals() {
	g.mutex.Lock()
	if !g.hasDueProposalsLocked(1) || !g.canAcceptProposals(g.proposalBytes >= fullBatchBytes) {
		g.mutex.Unlock()
		return
	}
	proposals, dataBytes := g.proposals, g.proposalBytes-len(g.proposals)*proposalOverheadBytes
	g.proposals, g.proposalBytes = g.spareProposals, 0
	g.mutex.Unlock()
	g.host.pacer.recordProposals(dataBytes)
	if !g.replica.CanAcceptProposals(false) {
		g.host.metrics.appendsDuringSync.Inc()
	}
	g.replica.Propose(proposals)
	clear(proposals)
	g.spareProposals = proposals[:0]
}

// canAcceptProposals treats the proposals of a round like a full batch. If they waited for the previous sync,
// they would miss the sync of their own round, and so would those of every later round.
func (g *Group) canAcceptProposals(hasFullBatch bool) bool {
	return g.replica.CanAcceptProposals(hasFullBatch || g.host.rounds.isBatching())
}

func (g *Group) finishRun(hasMoreWork bool) {
	if needsTicks := g.replica.NeedsTicks(); needsTicks != g.needsTicks.Load() {
		g.needsTicks.Store(needsTicks)
		if needsTicks {
			g.host.clock.requestFastTicks()
		}
	}
	wakeBytes := math.MaxInt
	if g.canAcceptProposals(false) {
		wakeBytes = 1
	} else if g.replica.CanAcceptProposals(true) {
		wakeBytes = fullBatchBytes
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isScheduled, g.wakeBytes, g.heldReadCount = false, wakeBytes, g.replica.GetQueuedReadCount()
	if hasMoreWork || g.hasEvents || g.isStopping || g.hasDueProposalsLocked(wakeBytes) {
		g.scheduleLocked()
	}
}

// shutDown answers every request. isScheduled stays set, so it runs only once.
func (g *Group) shutDown() {
	g.startStopping()
	g.needsTicks.Store(false)
	g.replica.Stop()
	for _, proposal := range g.proposals {
		proposal.Finish(nil, errStopped)
	}
	for _, done := range append(g.spareEvents.reads, g.events.reads...) {
		done(0, errStopped)
	}
	close(g.stopped)
}

// groupEnvironment implements core.Environment with the host's network and disk.
type groupEnvironment struct{ *Group }

func (e groupEnvironment) SendMessage(m *core.Message) {
	e.host.sendMessage(&e.host.rounds.messages, m)
}

func (e groupEnvironment) IsReachable(node wire.NodeID) bool {
	return e.host.detector.IsReachable(node)
}

func (e groupEnvironment) IsStopped(node wire.NodeID) bool {
	return e.host.config.Endpoint.GetHealth(node).IsStopped(time.Now())
}

func (e groupEnvironment) GetUptime() time.Duration { return time.Since(e.host.openedAt) }

func (e groupEnvironment) GetWallTime() time.Time { return e.host.config.Endpoint.GetClock().Now() }

func (e groupEnvironment) StartFetch(firstIndex uint64, slots []raftlog.EntrySlot) {
	e.background.Go(func() {
		if e.isCatchUpPaced() {
			var sizeBytes int
			slots, sizeBytes = e.host.pacer.planFetch(slots)
			e.host.pacer.queuedFetchCount.Add(1)
			e.waitForCatchUpSlot(sizeBytes)
			e.host.pacer.queuedFetchCount.Add(-1)
		}
		entries, err := raftlog.LoadEntries(e.host.log, firstIndex, slots)
		e.enqueueTask(func(r *core.Replica) {
			if err != nil && !errors.Is(err, wal.ErrSegmentFreed) {
				r.Abort(err)
			}
			r.FinishFetch(entries)
		})
	})
}

func (e groupEnvironment) StartSnapshot(recipient wire.ReplicaID, term uint64) {
	e.background.Go(func() { e.runSnapshotTransfer(recipient, term) })
}

func (e groupEnvironment) PublishStatus(status Status) {
	e.statusMutex.Lock()
	wasLeader, previousLastIndex, previousAppliedIndex := e.status.IsLeader, e.status.LastIndex, e.status.AppliedIndex
	e.status = status
	hasUnappliedReads := len(e.unappliedReads) > 0
	e.statusMutex.Unlock()
	e.reportToPacer(&status)
	if hasUnappliedReads {
		e.releaseUnappliedReads(&status)
	}
	if status.LastIndex > previousLastIndex && !status.IsRecovering {
		e.host.appendedEntryCount.Add(status.LastIndex - previousLastIndex)
		e.hasAppended.Store(true)
	}
	if status.IsLeader && status.AppliedIndex > previousAppliedIndex {
		e.host.rounds.hasWriteReply.Store(true)
	}
	if status.Leader != 0 && status.Leader != e.latestLeader {
		if e.latestLeader != 0 {
			roundTripTime := e.host.config.Endpoint.GetHealth(e.latestLeader).GetLongestRoundTripTime(time.Now())
			e.host.backoffs.recordDeparture(e.id, e.latestLeader, roundTripTime, time.Now())
		}
		e.latestLeader = status.Leader
	}
	if status.IsLeader && !wasLeader {
		e.host.metrics.electionsWon.Inc()
		e.host.config.Logger.Debug("became leader", "group", e.id, "term", status.Term)
	}
}
