package sim

import (
	"context"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	heartbeatTicks   = 10
	electionTicks    = 40
	flushProbability = 0.05
)

// replica is a running Raft member with its state.
type replica struct {
	*process
	logic      *driver.Replica
	replicaID  wire.ReplicaID
	raft       *raft.RawNode
	log        *raft.MemoryStorage
	membership raftpb.ConfState
	records    memoryStore
	state      *state.State
	isLoading  bool
	// unmirrored is never trimmed.
	unarchived, unmirrored archive.Buffer

	controlChanged, requestsChanged driver.Signal
	// ledTerm is zero unless the replica leads and has applied the entries of earlier terms.
	ledTerm uint64
	// declinesUntil is the end of the duration of the last Resign.
	declinesUntil time.Duration
	// isRaftClockStopped keeps a leader from noticing that it has no quorum.
	isRaftClockStopped bool
	reads              []*pendingRead
	// callbacks has one element for each proposal that is not applied, in log order.
	callbacks []func(state.Result)
}

func (s *simulator) newStateConfig(records memoryStore) state.Config {
	return state.Config{Cluster: clusterID, Store: records, Tree: keytree.Config{Shape: treeShape, ReplaceKey: s.bug.replaceKey}}
}

func (p *process) openReplica() *replica {
	disk := &p.disk
	if voters := disk.record.ListInitialVoters(); disk.snapshot.Metadata.Index == 0 && voters != nil {
		disk.snapshot.Metadata, disk.hardState = raftpb.SnapshotMetadata{Index: 1, Term: 1}, raftpb.HardState{Term: 1}
		for _, voter := range voters {
			disk.snapshot.Metadata.ConfState.Voters = append(disk.snapshot.Metadata.ConfState.Voters, uint64(voter))
		}
	}
	r := &replica{process: p, replicaID: disk.record.Replica, log: raft.NewMemoryStorage()}
	r.logic = &driver.Replica{
		Environment: p.logic.Environment, Group: r, ControlChanged: &r.controlChanged, RequestsChanged: &r.requestsChanged,
		PartitionCount: partitionCount, GetClusterVersion: func() wire.ClusterVersion { return p.clusterVersion }, PrepareTerm: r.prepareTerm,
		RoundInterval: p.roundInterval,
	}
	r.loadSnapshot(disk.snapshot)
	disk.hardState.Commit = max(disk.hardState.Commit, disk.snapshot.Metadata.Index)
	requireNoError(r.log.SetHardState(disk.hardState))
	requireNoError(r.log.Append(disk.entries))
	r.raft = requireValue(raft.NewRawNode(&raft.Config{
		ID: uint64(disk.record.Replica), Storage: r.log, HeartbeatTick: heartbeatTicks, ElectionTick: electionTicks,
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true, MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 64,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	}))
	return r
}

func (r *replica) loadSnapshot(snapshot raftpb.Snapshot) {
	if !raft.IsEmptySnap(snapshot) {
		requireNoError(r.log.ApplySnapshot(snapshot))
	}
	r.records, r.membership = memoryStore{}, snapshot.Metadata.ConfState
	requireNoError(state.Import(context.Background(), r.records, func(yield func([]byte, error) bool) { yield(snapshot.Data, nil) }))
	r.state = requireValue(state.Open(r.newStateConfig(r.records)))
	r.unarchived.Reset(r.state.View().Mark)
	r.unmirrored.Reset(r.state.View().Mark)
	r.controlChanged.Broadcast()
}

func (r *replica) processReady() {
	for r.raft.HasReady() {
		if r.ledTerm != 0 && !r.isLeading() {
			r.stopLeading()
		}
		ready := r.raft.Ready()
		r.persistReady(&ready)
		for _, outgoing := range ready.Messages {
			r.sendRaftMessage(outgoing)
		}
		for _, entry := range ready.CommittedEntries {
			r.applyEntry(entry)
		}
		r.raft.Advance(ready)
		r.finishReads(ready.ReadStates)
	}
}

func (r *replica) persistReady(ready *raft.Ready) {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if !ready.MustSync && !hasSnapshot {
		return // A crash loses a change of the commit index alone.
	}
	r.passCrashPoint()
	synced := r.raft.BasicStatus().HardState
	r.disk.hardState.Term, r.disk.hardState.Vote = synced.Term, synced.Vote
	if hasSnapshot {
		r.disk.snapshot, r.disk.entries = ready.Snapshot, nil
		r.loadSnapshot(ready.Snapshot)
	}
	if r.countDiskOperation() {
		r.disk.appendEntries(ready.Entries[:r.random.IntN(len(ready.Entries)+1)])
		panic(crashSignal{})
	}
	r.disk.appendEntries(ready.Entries)
	r.disk.hardState = synced
	requireNoError(r.log.Append(ready.Entries))
}

func (r *replica) sendRaftMessage(outgoing raftpb.Message) {
	r.sendToReplica(r.findNode(wire.ReplicaID(outgoing.To).Node()), func(receiver *replica) {
		if uint64(receiver.replicaID) == outgoing.To {
			_ = receiver.raft.Step(outgoing) // It refuses messages of removed replicas.
		}
	})
	if outgoing.Type == raftpb.MsgSnap {
		r.sendMessage(r.host, func() { r.raft.ReportSnapshot(outgoing.To, raft.SnapshotFinish) })
	}
}

func (r *replica) applyEntry(entry raftpb.Entry) {
	if entry.Type == raftpb.EntryConfChange {
		var change raftpb.ConfChange
		requireNoError(change.Unmarshal(entry.Data))
		r.membership, entry.Data = *r.raft.ApplyConfChange(change), nil
	}
	before := r.state.View()
	result := requireValue(r.state.Apply(entry.Index, entry.Data))
	if r.state.View().Control != before.Control {
		r.controlChanged.Broadcast()
	}
	if r.state.View().RequestCount != before.RequestCount {
		r.requestsChanged.Broadcast()
	}
	if status := r.raft.BasicStatus(); r.ledTerm == 0 && status.RaftState == raft.StateLeader && status.Term == entry.Term {
		r.startLeading(entry.Term)
	}
	if len(entry.Data) > 0 {
		r.unarchived.Append(entry.Data, r.state.View().Mark)
		r.unmirrored.Append(entry.Data, r.state.View().Mark)
		r.oracle.observeApply(r, entry.Data, result)
		if r.ledTerm != 0 {
			r.callbacks[0](result)
			r.callbacks = r.callbacks[1:]
		}
	}
	// A snapshot must include a new learner.
	if entry.Type == raftpb.EntryConfChange || r.drawChance(flushProbability) {
		r.flushState(entry.Index)
	}
}

// flushState makes the state durable and truncates the log.
func (r *replica) flushState(index uint64) {
	r.passCrashPoint()
	r.disk.entries = r.disk.entries[index-r.disk.snapshot.Metadata.Index:]
	r.disk.snapshot = requireValue(r.log.CreateSnapshot(index, &r.membership, r.records.exportRecords()))
	requireNoError(r.log.Compact(index))
}

func (r *replica) listVoters() (voters []wire.ReplicaID) {
	for _, voter := range r.membership.Voters {
		voters = append(voters, wire.ReplicaID(voter))
	}
	return voters
}
