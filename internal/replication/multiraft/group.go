package multiraft

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

const (
	maxQueuedMessageCount = 4096
	maxQueuedReadCount    = 65536
	// maxQueuedProposalBytes counts proposalOverheadBytes for each proposal.
	maxQueuedProposalBytes = 32 << 20
	proposalOverheadBytes  = 256
	// fullBatchBytes of proposals do not wait for the previous batch's sync.
	fullBatchBytes = 256 << 10
)

// errStopped redirects the requests that reach a stopped replica.
var errStopped = &wire.NotLeaderError{}

// Group is a running replica. It is safe for concurrent use, and only its
// methods that take a context block.
type Group struct {
	host      *Host
	id        wire.GroupID
	replicaID wire.ReplicaID
	machine   StateMachine
	// ctx ends, and then stopped is closed, when the replica stops.
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}
	// background counts the goroutines of log fetches and snapshots.
	background sync.WaitGroup
	needsTicks atomic.Bool
	// hasAppended means that the log has grown since the host's last tick.
	hasAppended atomic.Bool
	restore     atomic.Pointer[snapshotRestore]
	// majorityLost ends a wait for the pacer once commits need a lagging voter.
	majorityLost chan struct{}

	// These fields belong to the worker that runs the group.
	replica        *core.Replica
	spareEvents    groupEvents
	spareProposals []Proposal
	commitSample   commitSample
	// latestLeader is the last Status.Leader that was not zero.
	latestLeader wire.NodeID

	mutex         sync.Mutex
	events        groupEvents
	hasEvents     bool
	proposals     []Proposal
	proposalBytes int
	// wakeBytes is the least proposalBytes that the replica would accept now.
	wakeBytes int
	// awaitsRound means that proposals wait for the host's next round, unless they fill a batch.
	awaitsRound bool
	// heldReadCount is the number of reads that wait inside the replica.
	heldReadCount int
	isScheduled   bool
	isStopping    bool

	statusMutex sync.Mutex
	status      Status
	termState   core.TermState
	// unappliedReads is in the order of the terms and commit indexes.
	unappliedReads []pendingRead
}

// groupEvents is the input that waits for a group's worker.
type groupEvents struct {
	messages []core.Message
	reads    []core.ReadCallback
	tasks    []func(*core.Replica)
	hasTick  bool
}

// Propose replicates a command. Proposals are appended in the order of the
// calls, batched, and never forwarded to another node.
func (g *Group) Propose(proposal Proposal) {
	if proposal.Timing != nil {
		proposal.Timing.QueuedAt = groupEnvironment{g}.GetUptime()
	}
	if err := g.enqueueProposal(proposal); err != nil {
		proposal.Finish(nil, err)
	}
}

func (g *Group) enqueueProposal(proposal Proposal) error {
	if length := len(proposal.Data); length == 0 || length > MaxEntryBytes {
		return fmt.Errorf("proposal of %d bytes is outside the range 1 to %d: %w", length, MaxEntryBytes, wire.ErrInvalid)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopping {
		return errStopped
	}
	if g.proposalBytes >= maxQueuedProposalBytes {
		return fmt.Errorf("proposal queue of group %d at limit of %d bytes: %w", g.id, maxQueuedProposalBytes, wire.ErrOverloaded)
	}
	if len(g.proposals) == 0 && !g.awaitsRound && g.host.rounds.isBatching() {
		g.awaitsRound = true
		g.host.rounds.addProposingGroup(g)
	}
	g.proposals = append(g.proposals, proposal)
	g.proposalBytes += proposalOverheadBytes + len(proposal.Data)
	if g.hasDueProposalsLocked(g.wakeBytes) {
		g.scheduleLocked()
	}
	return nil
}

// hasDueProposalsLocked reports whether minBytes of proposals need not wait for a round.
func (g *Group) hasDueProposalsLocked(minBytes int) bool {
	return g.proposalBytes >= minBytes && (!g.awaitsRound || g.proposalBytes >= fullBatchBytes)
}

func (g *Group) releaseProposals() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.awaitsRound = false
	if g.hasDueProposalsLocked(g.wakeBytes) {
		g.scheduleLocked()
	}
}

// ProposeAndWait is the blocking form of Propose. If ctx ends first, the error
// also matches wire.ErrUnavailable.
func (g *Group) ProposeAndWait(ctx context.Context, data []byte) (any, error) {
	return waitForCallback(ctx, func(done func(any, error)) { g.Propose(Proposal{Data: data, Done: done}) })
}

// ReadIndex calls done once a majority has confirmed, after this call, that the
// replica leads, and the replica has applied index. Concurrent calls share one
// round trip. done is called exactly once and must not block.
func (g *Group) ReadIndex(done func(index uint64, err error)) {
	var err error = errStopped
	g.enqueue(func(events *groupEvents) {
		if g.heldReadCount+len(events.reads) >= maxQueuedReadCount {
			err = fmt.Errorf("read queue of group %d at limit %d: %w", g.id, maxQueuedReadCount, wire.ErrOverloaded)
			return
		}
		events.reads, err = append(events.reads, done), nil
	})
	if err != nil {
		done(0, err)
	}
}

// ReadIndexAndWait is the blocking form of ReadIndex.
func (g *Group) ReadIndexAndWait(ctx context.Context) (uint64, error) {
	return waitForCallback(ctx, g.ReadIndex)
}

// TransferLeadership makes one attempt to hand leadership to the voter on node.
// It does nothing unless this replica leads and that voter is caught up and has not resigned.
func (g *Group) TransferLeadership(node wire.NodeID) {
	g.enqueueTask(func(r *core.Replica) { r.TransferLeadershipTo(node) })
}

// TransferLeadershipWhenReady is TransferLeadership for a change that is not urgent. A transfer blocks proposals until the
// voter has synced every entry. So while that lacks one, the attempt waits up to 250 ms for its next acknowledgment.
func (g *Group) TransferLeadershipWhenReady(node wire.NodeID) {
	g.enqueueTask(func(r *core.Replica) { r.TransferLeadershipWhenReady(node) })
}

// Resign makes the replica avoid leadership for duration: no leader hands over to it, and it
// campaigns only if no other voter has won for 3 s. If it leads, it makes one attempt to hand over.
// It keeps leading while every other voter lags or has resigned, so a fault that all
// voters share moves leadership to each of them only once for each duration.
func (g *Group) Resign(duration time.Duration) {
	g.enqueueTask(func(r *core.Replica) { r.Resign(duration) })
}

// ForceLeadershipTransfer is TransferLeadership, but also to a voter that has resigned.
func (g *Group) ForceLeadershipTransfer(node wire.NodeID) {
	g.enqueueTask(func(r *core.Replica) { r.ForceLeadershipTransfer(node) })
}

// SetTarget makes the leader change the membership, one replica at a time,
// until it equals voters and learners: it adds new replicas as learners,
// promotes each once it is caught up and passes its PromotionGate, and then
// removes the others, after handing over leadership if it is one of them. An
// older generation of a node is removed just before the newer one is promoted.
// The call does nothing on a follower, and the target is forgotten when
// leadership is lost, so callers repeat it; that is cheap.
func (g *Group) SetTarget(voters, learners []wire.ReplicaID) {
	target := raftlog.NewMembership(voters, learners)
	g.enqueueTask(func(r *core.Replica) { r.SetTarget(target) })
}

// RequestTakeover makes a following voter replace a leader that does not carry out a
// pending membership change. A leader that has a recent target keeps leading, one
// without hands over, and one whose replica does not answer loses this follower's support.
func (g *Group) RequestTakeover() { g.enqueueTask((*core.Replica).RequestTakeover) }

// GetStatus returns the replica's status without waiting for its worker.
func (g *Group) GetStatus() Status {
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	return g.status
}

// enqueue calls add and schedules the group, unless that is stopping.
func (g *Group) enqueue(add func(*groupEvents)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isStopping {
		add(&g.events)
		g.hasEvents = true
		g.scheduleLocked()
	}
}

// enqueueTask runs task on the worker, unless the group stops first.
func (g *Group) enqueueTask(task func(*core.Replica)) {
	g.enqueue(func(events *groupEvents) { events.tasks = append(events.tasks, task) })
}

// enqueueMessage drops the message if the queue is full, as a network may.
func (g *Group) enqueueMessage(m *core.Message) {
	g.enqueue(func(events *groupEvents) {
		if len(events.messages) < maxQueuedMessageCount {
			events.messages = append(events.messages, *m)
		}
	})
}

func (g *Group) enqueueTick() { g.enqueue(func(events *groupEvents) { events.hasTick = true }) }

func (g *Group) wake() { g.enqueue(func(*groupEvents) {}) }

func (g *Group) scheduleLocked() {
	if !g.isScheduled {
		g.isScheduled = true
		g.host.workers.schedule(g)
	}
}

func (g *Group) startStopping() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isStopping = true
	g.cancel()
	g.scheduleLocked()
}

func (g *Group) waitUntilStopped() {
	<-g.stopped
	g.background.Wait()
}

// waitForCallback returns what start passes to done, unless ctx ends first.
func waitForCallback[Value any](ctx context.Context, start func(done func(Value, error))) (value Value, err error) {
	type outcome struct {
		value Value
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(func(value Value, err error) { outcomes <- outcome{value, err} })
	select {
	case received := <-outcomes:
		return received.value, received.err
	case <-ctx.Done():
		return value, fmt.Errorf("replica is %w: %w", wire.ErrUnavailable, context.Cause(ctx))
	}
}

// ExcludesEntry reports whether the replica's log proves that its history lacks the entry of term at index.
// The replica must have applied an entry of a later term.
func (g *Group) ExcludesEntry(ctx context.Context, term, index uint64) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	return waitForCallback(ctx, func(done func(bool, error)) {
		g.enqueueTask(func(r *core.Replica) { done(r.ExcludesEntry(raftlog.EntryID{Term: term, Index: index}), nil) })
	})
}
