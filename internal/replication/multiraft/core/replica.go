package core

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// TickInterval is the unit of every constant that is named in ticks.
	TickInterval = peerhealth.TickInterval
	// LeaderCheckInterval is how often a quiescent follower verifies its leader,
	// in case the message that announced the leader's end was lost.
	LeaderCheckInterval = 30 * time.Second

	maxMessageBytes  = 1 << 20
	maxInflightCount = 256
	maxInflightBytes = 4 << 20
	maxApplyBytes    = 1 << 20
	// maxReadyCount bounds one call of Advance, so that a replica with a backlog shares its worker.
	maxReadyCount = 4
)

// Environment is everything outside a replica except its log and its state
// machine. No method blocks.
type Environment interface {
	// SendMessage may lose the message. It does not retain it.
	SendMessage(m *Message)
	// IsCurrent is Link.IsCurrent for the link to node, which has observed stamp.
	IsCurrent(node wire.NodeID, stamp Stamp) bool
	// IsReachable is the failure detector's result. Each change leads to a call of Replica.ObservePeerChange.
	IsReachable(node wire.NodeID) bool
	// IsStopped reports whether node's host refuses connections.
	IsStopped(node wire.NodeID) bool
	// GetSlowness returns the latest known verdict on node, which may be this one.
	GetSlowness(node wire.NodeID) peerhealth.Slowness
	// GetUptime is monotonic. It spaces read rounds and ends resignations, and no answer depends on it.
	GetUptime() time.Duration
	// GetWallTime only selects terms, so a wrong clock is harmless unless a disk goes back in time.
	GetWallTime() time.Time
	// StartFetch runs raftlog.LoadEntries in the background and then calls Replica.FinishFetch.
	StartFetch(firstIndex uint64, slots []raftlog.EntrySlot)
	// StartSnapshot leads to a call of Replica.OpenSnapshot, a transfer, and a call of Replica.FinishSnapshot.
	StartSnapshot(recipient wire.ReplicaID, term uint64)
	PublishStatus(status Status)
	PublishTermState(state TermState)
}

// Replica is the deterministic logic of one member of one group. It has no clock, goroutine or lock. Its driver
// passes it events and then calls Advance, all inside RunGuarded.
type Replica struct {
	id              wire.ReplicaID
	preferredLeader wire.NodeID
	machine         statemachine.StateMachine
	environment     Environment
	logger          raftLogger
	log             *raftlog.Log
	cache           entryCache
	node            *raft.RawNode

	// raftStatus is refreshed after every step of node.
	raftStatus   raft.BasicStatus
	appliedIndex uint64
	// membership is as of appliedIndex.
	membership raftlog.Membership
	// membershipSequence is the batch of the log that stores membership's commit.
	membershipSequence uint64
	// barrierSequence must be synced before any later entry is applied. It holds the replica's start, or an entry that needs its sync.
	barrierSequence uint64
	// restoreSinceIndex is the applied index on which an accepted snapshot builds.
	restoreSinceIndex uint64
	// leadership is what the state machine has last observed.
	leadership statemachine.Leadership
	// retainIndex is the last index that every member is known to have.
	retainIndex  uint64
	pendingSyncs []pendingSync
	requests     requestQueues
	election     electionState
	following    followingState
	// leading is nil unless Raft's state is leader.
	leading *leadingState
	// recovery is nil once the replica has caught up with a leader.
	recovery *recoveryState
	// isDiverged implements Status.IsDiverged.
	isDiverged bool
	// declinesUntil is the uptime until which the replica avoids leadership.
	declinesUntil time.Duration
	stalls        stallHistory

	// outgoing and applyBatch are scratch space.
	outgoing   Message
	applyBatch []statemachine.Entry
}

// NewReplica starts a replica from log. It fails with wire.ErrCorrupt if the state machine's durable index is outside the log.
func NewReplica(config GroupConfig, log *raftlog.Log, environment Environment, logger *slog.Logger) (*Replica, error) {
	r := &Replica{
		id:              config.Replica,
		preferredLeader: config.PreferredLeader,
		machine:         config.StateMachine,
		environment:     environment,
		logger:          raftLogger{logger},
		log:             log,
		appliedIndex:    log.HardState.Commit,
		recovery: &recoveryState{
			reports: map[wire.ReplicaID]peerReport{}, firstTerms: map[wire.ReplicaID]uint64{},
			isFirstStart: config.IsFirstStart, isVerified: config.IsFirstStart,
			followsCrash: !config.IsFirstStart && !log.IsClosed && log.HardState.Term > raftlog.BootstrapPosition.Term,
			startedAt:    environment.GetUptime(), absentVoters: slices.Clone(config.SilentVoters), assignedReplicas: config.AssignedReplicas,
			absentNodes: config.AbsentNodes,
		},
	}
	if !r.needsRestore() {
		r.appliedIndex = max(r.machine.GetDurableIndex(), raftlog.BootstrapPosition.Index)
		if r.appliedIndex < log.Base.Index || r.appliedIndex > log.GetLastIndex() {
			return nil, fmt.Errorf("group %d: durable index %d is outside the log's range %d to %d: %w",
				log.Group, r.appliedIndex, log.Base.Index, log.GetLastIndex(), wire.ErrCorrupt)
		}
	}
	log.HardState.Commit = max(log.HardState.Commit, r.appliedIndex)
	if log.IsClosed {
		log.WriteTailStatus(raftlog.TailUnchanged)
	}
	r.barrierSequence = log.LastSequence
	return r, r.RunGuarded(r.startRaft)
}

// startRaft builds the Raft node from the log and appliedIndex.
func (r *Replica) startRaft() {
	r.membership = r.log.GetMembership(r.appliedIndex)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             quorumCheckTicks / 2,
		Storage:                   raftStorage{r},
		Applied:                   r.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    r.logger,
	})
	if err != nil {
		r.Abort(err)
	}
	r.node, r.raftStatus = node, node.BasicStatus()
	r.resetElection()
}

// replicaFailure unwinds to RunGuarded. etcd/raft has no other way to abandon a
// step whose log read has failed.
type replicaFailure struct{ err error }

// Abort makes the enclosing RunGuarded return err. It does not return.
func (r *Replica) Abort(err error) {
	panic(replicaFailure{fmt.Errorf("group %d, replica %s: %w", r.log.Group, r.id, err)})
}

// RunGuarded runs work, and returns the error that work passes to Abort. After an error, only Stop may be called.
func (r *Replica) RunGuarded(work func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case replicaFailure:
			err = recovered.err
		default:
			panic(recovered)
		}
	}()
	work()
	return nil
}

// needsRestore reports whether the state machine is unusable without a snapshot.
func (r *Replica) needsRestore() bool { return r.log.IsRestoring || r.log.IsEmpty() }

func (r *Replica) getLeader() wire.ReplicaID { return wire.ReplicaID(r.raftStatus.Lead) }

func (r *Replica) isReachable(member wire.ReplicaID) bool {
	return member == r.id || member.Node() != r.id.Node() && r.environment.IsReachable(member.Node())
}

// Receive handles a message from a peer.
func (r *Replica) Receive(m *Message) {
	switch {
	case r.isDiverged:
	case !r.environment.IsCurrent(m.getSender().Node(), m.Stamp):
		// The first probe of a start cannot be current. The answer is, and saves a round trip.
		if m.Kind == KindProbe {
			r.answerProbe(m)
		}
	case r.isFromDivergedFollower(m):
		r.excludeFollower(m)
	case m.Kind != KindRaft:
		r.receiveReport(m)
	case m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat || m.Type == raftpb.MsgTimeoutNow:
		r.receiveFromLeader(m)
	case m.Type == raftpb.MsgPreVote || m.Type == raftpb.MsgVote:
		r.receiveVoteRequest(m)
	case m.Type == raftpb.MsgAppResp && m.Index == 0 && !m.Reject && m.Term == r.raftStatus.Term:
		// This answers a message of an earlier term, and only tells the sender the current one. etcd/raft would take it
		// for the acknowledgment of an empty log. Every log starts after index 0, so the follower would then need a snapshot.
	default:
		r.step(m.Message)
		if r.raftStatus.RaftState == raft.StateCandidate {
			r.skipUnknownTerms(r.raftStatus.Term, r.log.GetLastPosition())
		}
		if r.leading != nil && m.Term == r.raftStatus.Term {
			r.receiveFromFollower(m)
		}
	}
}

func (r *Replica) step(m raftpb.Message) {
	_ = r.node.Step(m) // It fails only for a response from a former member.
	r.refreshRaftStatus()
}

func (r *Replica) refreshRaftStatus() {
	previousLeader := r.getLeader()
	r.raftStatus = r.node.BasicStatus()
	defer r.publishTermState()
	if r.getLeader() == previousLeader {
		return
	}
	r.leading, r.following = nil, followingState{}
	switch r.getLeader() {
	case 0:
		r.resetElection()
	case r.id:
		r.startLeading()
	}
}

// NeedsTicks reports whether any timer runs. A replica without one is quiescent
// and costs nothing until its next event.
func (r *Replica) NeedsTicks() bool {
	switch {
	case len(r.cache.fetched) > 0:
		return true
	case r.leading != nil:
		return r.leaderNeedsTicks()
	case r.getLeader() != 0:
		return r.following.probeTicks > 0 || !r.isLogVerified()
	}
	return !r.log.IsEmpty() || r.recovery.isVoteRequested
}

// Tick advances the replica's timers by TickInterval.
func (r *Replica) Tick() {
	r.cache.tick()
	switch {
	case r.leading != nil:
		r.tickLeader()
	case r.getLeader() != 0:
		r.tickFollower()
	default:
		r.tickElection()
	}
}

// ObservePeerChange reacts to a node that failed, returned or restarted.
func (r *Replica) ObservePeerChange(node wire.NodeID) {
	switch {
	case r.leading != nil:
		r.recheckFollowers(node)
	case r.getLeader().Node() == node:
		r.verifyLeader()
	case r.getLeader() == 0 && r.environment.IsReachable(node):
		r.shortenElectionDelay(node)
	}
}

func (r *Replica) send(m Message) {
	m.Group, m.From = r.log.Group, uint64(r.id)
	r.outgoing = m // A pointer to m would escape to the heap.
	r.environment.SendMessage(&r.outgoing)
	r.outgoing.Entries = nil
}

func (r *Replica) reportLeadership() {
	term := r.raftStatus.Term
	current := statemachine.Leadership{
		Term:     term,
		Leader:   r.getLeader().Node(),
		IsLeader: r.leading != nil && r.log.GetPosition(r.appliedIndex).Term == term,
	}
	if current != r.leadership {
		r.leadership = current
		r.PublishStatus()
		r.machine.ObserveLeadership(current)
	}
}

// PublishStatus passes the current Status and TermState to the Environment.
func (r *Replica) PublishStatus() {
	status := Status{
		Leadership:   r.leadership,
		Replica:      r.id,
		Membership:   r.membership,
		LastTerm:     r.log.GetLastPosition().Term,
		LastIndex:    r.log.GetLastIndex(),
		CommitIndex:  r.log.HardState.Commit,
		AppliedIndex: r.appliedIndex,
		IsRecovering: r.recovery != nil || r.needsRestore() || r.isDiverged,
		IsDiverged:   r.isDiverged,
		Stored:       raftlog.Describe(r.log),
	}
	if r.leading != nil {
		status.Lagging, status.IsMembershipDurable = r.leading.lagging, r.isMembershipDurable()
	}
	r.publishTermState()
	r.environment.PublishStatus(status)
}

// Stop fails all requests. A leader tells its followers, which then elect
// another without a timeout.
func (r *Replica) Stop() {
	if r.leading != nil {
		r.broadcast(Message{Kind: kindAbsent})
	}
	r.leading, r.raftStatus.Lead, r.raftStatus.Vote = nil, 0, 0
	r.reportLeadership()
	r.failRequests()
}

func (r *Replica) broadcast(m Message) {
	members := r.membership.ListMembers()
	if r.log.IsEmpty() && r.recovery.isVoteRequested {
		members = r.recovery.assignedReplicas
	}
	for _, member := range members {
		if member.Node() != r.id.Node() {
			m.To = uint64(member)
			r.send(m)
		}
	}
}
