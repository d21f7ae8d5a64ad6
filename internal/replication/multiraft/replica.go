package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightCount = 256
	maxInflightBytes = 4 << 20
	maxApplyBytes    = 1 << 20
	// maxReadyCount bounds one call of advance, so that a replica with a
	// backlog shares its worker.
	maxReadyCount = 4
)

// environment is everything outside a replica except its log and its state
// machine. No method blocks.
type environment interface {
	// sendMessage may lose the message. It does not retain it.
	sendMessage(m *message)
	// isReachable is the failure detector's verdict. Each change leads to a
	// call of observePeerChange.
	isReachable(node wire.NodeID) bool
	// isStopped reports whether node's host refuses connections.
	isStopped(node wire.NodeID) bool
	// getUptime is monotonic. It spaces read rounds and ends resignations, and no answer depends on it.
	getUptime() time.Duration
	// getWallTime only selects terms, so a wrong clock is harmless unless a disk goes back in time.
	getWallTime() time.Time
	// startFetch runs readEntries in the background and then calls finishFetch.
	startFetch(firstIndex uint64, slots []entrySlot)
	// startSnapshot leads to a call of openSnapshot, a transfer, and a call of
	// finishSnapshot.
	startSnapshot(recipient wire.ReplicaID, term uint64)
	publishStatus(status Status)
	publishTermState(state termState)
}

// replica is the deterministic logic of one member of one group. It has no
// clock, goroutine or lock. Its driver passes it events and then calls advance,
// all inside runGuarded.
type replica struct {
	id              wire.ReplicaID
	preferredLeader wire.NodeID
	machine         StateMachine
	environment     environment
	logger          raftLogger
	log             *groupLog
	cache           entryCache
	node            *raft.RawNode

	// raftStatus is refreshed after every step of node.
	raftStatus   raft.BasicStatus
	appliedIndex uint64
	// membership is as of appliedIndex.
	membership Membership
	// membershipSequence is the batch of the log that stores membership's commit.
	membershipSequence uint64
	// restoreSinceIndex is the applied index on which an accepted snapshot builds.
	restoreSinceIndex uint64
	// leadership is what the state machine has last observed.
	leadership Leadership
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
	// urgentTakeoverIndex is membership.Index as of the last requestUrgentTakeover, or nil.
	urgentTakeoverIndex *uint64

	// outgoing and applyBatch are scratch space.
	outgoing   message
	applyBatch []Entry
}

func newReplica(config GroupConfig, log *groupLog, environment environment, logger raftLogger) (*replica, error) {
	r := &replica{
		id:              config.Replica,
		preferredLeader: config.PreferredLeader,
		machine:         config.StateMachine,
		environment:     environment,
		logger:          logger,
		log:             log,
		appliedIndex:    log.hardState.Commit,
		recovery:        &recoveryState{isFirstStart: config.IsFirstStart, followsCrash: !config.IsFirstStart && !log.isClosed && log.hardState.Term > bootstrapPosition.Term},
	}
	r.recovery.startedAt, r.recovery.absentVoters = environment.getUptime(), slices.Clone(config.SilentVoters)
	if !r.needsRestore() {
		r.appliedIndex = max(r.machine.GetDurableIndex(), bootstrapPosition.Index)
		if r.appliedIndex < log.base.Index || r.appliedIndex > log.getLastIndex() {
			return nil, fmt.Errorf("group %d: durable index %d is outside the log's range %d to %d: %w",
				log.group, r.appliedIndex, log.base.Index, log.getLastIndex(), wire.ErrCorrupt)
		}
	}
	log.hardState.Commit = max(log.hardState.Commit, r.appliedIndex)
	if log.isClosed {
		log.writeTailStatus(tailUnchanged)
	}
	return r, r.runGuarded(r.startRaft)
}

// startRaft builds the Raft node from the log and appliedIndex.
func (r *replica) startRaft() {
	r.membership = r.log.getMembership(r.appliedIndex)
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
		r.abort(err)
	}
	r.node, r.raftStatus = node, node.BasicStatus()
	r.resetElection()
}

// replicaFailure unwinds to runGuarded. etcd/raft has no other way to abandon a
// step whose log read has failed.
type replicaFailure struct{ err error }

func (r *replica) abort(err error) {
	panic(replicaFailure{fmt.Errorf("group %d, replica %s: %w", r.log.group, r.id, err)})
}

// runGuarded runs work. After an error, only stop may be called.
func (r *replica) runGuarded(work func()) (err error) {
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
func (r *replica) needsRestore() bool { return r.log.isRestoring || r.log.isEmpty() }

func (r *replica) getLeader() wire.ReplicaID { return wire.ReplicaID(r.raftStatus.Lead) }

func (r *replica) isReachable(member wire.ReplicaID) bool {
	return member == r.id || member.Node() != r.id.Node() && r.environment.isReachable(member.Node())
}

// receive handles a message from a peer.
func (r *replica) receive(m *message) {
	switch {
	case r.isDiverged:
	case r.isFromDivergedFollower(m):
		r.excludeFollower(m)
	case m.kind != kindRaft:
		r.receiveReport(m)
	case m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat || m.Type == raftpb.MsgTimeoutNow:
		r.receiveFromLeader(m)
	case m.Type == raftpb.MsgPreVote || m.Type == raftpb.MsgVote:
		r.receiveVoteRequest(m)
	default:
		if r.step(m.Message); r.raftStatus.RaftState == raft.StateCandidate {
			r.skipUnknownTerms(r.raftStatus.Term)
		}
		if r.leading != nil && m.Term == r.raftStatus.Term {
			r.receiveFromFollower(m)
		}
	}
}

func (r *replica) step(m raftpb.Message) {
	_ = r.node.Step(m) // It fails only for a response from a former member.
	r.refreshRaftStatus()
}

func (r *replica) refreshRaftStatus() {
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

// needsTicks reports whether any timer runs. A replica without one is quiescent
// and costs nothing until its next event.
func (r *replica) needsTicks() bool {
	switch {
	case len(r.cache.fetched) > 0:
		return true
	case r.leading != nil:
		return r.leaderNeedsTicks()
	case r.getLeader() != 0:
		return r.following.probeTicks > 0
	}
	return !r.log.isEmpty()
}

// tick advances the replica's timers by tickInterval.
func (r *replica) tick() {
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

// observePeerChange reacts to a node that failed, returned or restarted.
func (r *replica) observePeerChange(node wire.NodeID) {
	switch {
	case r.leading != nil:
		r.recheckFollowers(node)
	case r.getLeader().Node() == node:
		r.verifyLeader()
	case r.getLeader() == 0 && r.environment.isReachable(node):
		r.shortenElectionDelay(node)
	}
}

func (r *replica) send(m message) {
	m.group, m.From = r.log.group, uint64(r.id)
	r.outgoing = m // A pointer to m would escape to the heap.
	r.environment.sendMessage(&r.outgoing)
	r.outgoing.Entries = nil
}

func (r *replica) reportLeadership() {
	term := r.raftStatus.Term
	current := Leadership{
		Term:     term,
		Leader:   r.getLeader().Node(),
		IsLeader: r.leading != nil && r.log.getPosition(r.appliedIndex).Term == term,
	}
	if current != r.leadership {
		r.leadership = current
		r.publishStatus()
		r.machine.ObserveLeadership(current)
	}
}

func (r *replica) publishStatus() {
	status := Status{
		Leadership:   r.leadership,
		Replica:      r.id,
		Membership:   r.membership,
		LastTerm:     r.log.getLastPosition().Term,
		LastIndex:    r.log.getLastIndex(),
		CommitIndex:  r.log.hardState.Commit,
		AppliedIndex: r.appliedIndex,
		IsRecovering: r.recovery != nil || r.needsRestore() || r.isDiverged,
		IsDiverged:   r.isDiverged,
		stored:       describeLog(r.log),
	}
	if r.leading != nil {
		status.Lagging, status.IsMembershipDurable = r.leading.lagging, r.isMembershipDurable()
	}
	r.publishTermState()
	r.environment.publishStatus(status)
}

// stop fails all requests. A leader tells its followers, which then elect
// another without a timeout.
func (r *replica) stop() {
	if r.leading != nil {
		r.broadcast(message{kind: kindAbsent})
	}
	r.leading, r.raftStatus.Lead, r.raftStatus.Vote = nil, 0, 0
	r.reportLeadership()
	r.failRequests()
}

func (r *replica) broadcast(m message) {
	for _, member := range r.membership.listMembers() {
		if member.Node() != r.id.Node() {
			m.To = uint64(member)
			r.send(m)
		}
	}
}
