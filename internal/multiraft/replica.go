package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/wire"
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
	// startFetch runs readEntries in the background and then calls finishFetch.
	startFetch(firstIndex uint64, slots []entrySlot)
	// startSnapshot leads to a call of openSnapshot, a transfer, and a call of
	// finishSnapshot.
	startSnapshot(recipient wire.ReplicaID, term uint64)
	publishStatus(status Status)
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

	// outgoing and applyBatch are scratch space.
	outgoing   message
	applyBatch []Entry
}

// pendingSync is what may happen only once a batch of the log is durable.
type pendingSync struct {
	sequence  uint64
	responses []raftpb.Message
	callback  func()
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
		recovery:        &recoveryState{},
	}
	if !r.needsRestore() {
		r.appliedIndex = max(r.machine.GetDurableIndex(), bootstrapPosition.Index)
		if r.appliedIndex < log.base.Index || r.appliedIndex > log.getLastIndex() {
			return nil, fmt.Errorf("group %d: durable index %d is outside the log's range %d to %d: %w",
				log.group, r.appliedIndex, log.base.Index, log.getLastIndex(), wire.ErrCorrupt)
		}
	}
	log.hardState.Commit = max(log.hardState.Commit, r.appliedIndex)
	return r, r.runGuarded(r.startRaft)
}

// startRaft builds the Raft node from the log and appliedIndex.
func (r *replica) startRaft() {
	r.membership = r.log.getMembership(r.appliedIndex)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             1,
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
	case m.kind != kindRaft:
		r.receiveReport(m)
	case m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat || m.Type == raftpb.MsgTimeoutNow:
		r.receiveFromLeader(m)
	case m.Type == raftpb.MsgPreVote || m.Type == raftpb.MsgVote:
		r.receiveVoteRequest(m)
	default:
		r.step(m.Message)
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

// advance carries out what the preceding events require, and reports whether it
// must be called again.
func (r *replica) advance() (hasMoreWork bool) {
	r.completeSyncs()
	r.runElection()
	r.reportLeadership()
	for range maxReadyCount {
		if r.leading != nil {
			r.refreshFollowers()
			r.startReadRound()
			r.reconcileMembership()
		}
		if !r.node.HasReady() {
			break
		}
		r.handleReady()
		r.reportLeadership()
		r.completeReads()
	}
	replicatedIndex := r.appliedIndex
	if r.leading != nil {
		replicatedIndex = r.leading.replicatedIndex
	}
	r.cache.evictTail(r.appliedIndex, replicatedIndex)
	r.publishStatus()
	if !r.leadership.IsLeader {
		r.failRequests()
	}
	return r.node.HasReady() || r.canStartReadRound()
}

func (r *replica) handleReady() {
	ready := r.node.Ready()
	for _, state := range ready.ReadStates {
		r.confirmReads(state)
	}
	for index := range ready.Messages {
		switch m := &ready.Messages[index]; m.Type {
		case raftpb.MsgStorageAppend:
			r.persist(m)
		case raftpb.MsgStorageApply:
			r.applyEntries(m.Entries)
			r.deliverResponses(m.Responses)
		case raftpb.MsgSnap:
			r.requestSnapshot(wire.ReplicaID(m.To))
		default:
			r.sendRaftMessage(m)
		}
	}
}

// persist does not write a change of the commit index alone. The next record
// carries it, and after a crash the leader repeats it.
func (r *replica) persist(m *raftpb.Message) {
	previous := r.log.hardState
	if m.Term != 0 {
		r.log.hardState = raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if raft.MustSync(r.log.hardState, previous, len(m.Entries)) {
		r.log.writeEntries(m.Entries)
	}
	if len(m.Entries) > 0 {
		r.cache.appendTail(m.Entries)
	}
	r.deferUntilSynced(pendingSync{responses: m.Responses})
}

// deferUntilSynced postpones pending until all records so far are durable.
func (r *replica) deferUntilSynced(pending pendingSync) {
	pending.sequence = r.log.lastSequence
	r.pendingSyncs = append(r.pendingSyncs, pending)
	r.completeSyncs()
}

func (r *replica) completeSyncs() {
	count := 0
	for ; count < len(r.pendingSyncs) && r.log.isSynced(r.pendingSyncs[count].sequence); count++ {
		r.deliverResponses(r.pendingSyncs[count].responses)
		if callback := r.pendingSyncs[count].callback; callback != nil {
			callback()
		}
	}
	r.pendingSyncs = slices.Delete(r.pendingSyncs, 0, count)
}

func (r *replica) deliverResponses(responses []raftpb.Message) {
	for index := range responses {
		if response := &responses[index]; response.To == uint64(r.id) {
			r.step(*response)
		} else {
			r.sendRaftMessage(response)
		}
	}
}

func (r *replica) sendRaftMessage(raftMessage *raftpb.Message) {
	if raftMessage.Type == raftpb.MsgApp && len(raftMessage.Entries) == 0 && !r.allowEmptyAppend(wire.ReplicaID(raftMessage.To)) {
		return
	}
	m := message{Message: *raftMessage}
	switch m.Type {
	case raftpb.MsgHeartbeat:
		r.completeHeartbeat(&m)
	case raftpb.MsgHeartbeatResp:
		r.completeHeartbeatResponse(&m)
	}
	r.send(m)
}

func (r *replica) send(m message) {
	m.group, m.From = r.log.group, uint64(r.id)
	r.outgoing = m // A pointer to m would escape to the heap.
	r.environment.sendMessage(&r.outgoing)
	r.outgoing.Entries = nil
}

func (r *replica) applyEntries(entries []raftpb.Entry) {
	lastIndex := entries[len(entries)-1].Index
	if r.log.isRestoring {
		// The snapshot will cover these entries.
		r.appliedIndex = lastIndex
		return
	}
	batch := r.applyBatch[:0]
	for index := range entries {
		entry := &entries[index]
		applied := Entry{Index: entry.Index, Term: entry.Term}
		if entry.Type == raftpb.EntryConfChange {
			r.applyMembershipChange(entry)
		} else if len(entry.Data) > 0 {
			applied.Data, applied.Location = entry.Data, r.log.getSlot(entry.Index).location
		}
		applied.Voters = r.membership.Voters
		batch = append(batch, applied)
	}
	r.attachProposals(batch)
	if err := r.machine.Apply(batch); err != nil {
		r.abort(fmt.Errorf("apply entries %d to %d: %w", entries[0].Index, lastIndex, err))
	}
	r.appliedIndex = lastIndex
	r.checkRecovery()
	r.publishStatus()
	r.completeProposals(batch)
	clear(batch)
	r.applyBatch = batch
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
		LastIndex:    r.log.getLastIndex(),
		CommitIndex:  r.log.hardState.Commit,
		AppliedIndex: r.appliedIndex,
		IsRecovering: r.recovery != nil || r.needsRestore(),
	}
	if r.leading != nil {
		status.Lagging, status.IsMembershipDurable = r.leading.lagging, r.isMembershipDurable()
	}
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
