// Package statemachine defines what a service implements to be replicated by package multiraft.
package statemachine

import (
	"context"
	"io"
	"iter"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// Entry is a committed log entry that is also synced on this node, unless an EarlyApplier has waived that.
type Entry struct {
	Index uint64
	Term  uint64
	// Data is the proposed command. It is empty in Raft's own entries, which
	// only advance the applied index. It must not be modified. It may be
	// retained, but it shares its allocation with other entries.
	Data []byte
	// Location addresses Data in this node's log.
	Location wal.Location
	// Voters is the voter set as of this entry, in ascending order. It is the
	// same on every replica and in every replay, and must not be modified.
	Voters []wire.ReplicaID
	// IsCatchingUp means that the replica has not caught up with a leader since it
	// started, so a rolled-back disk may be applying the entry for the second time.
	IsCatchingUp bool
	// SilentVoters are the voters that such a replica has awaited in vain since its start.
	SilentVoters []wire.ReplicaID
	// IsLocal means that a Proposal on this node waits for the entry.
	IsLocal bool
	// Context is that Proposal's Context.
	Context any
	// Result is set by Apply and passed to that Proposal's Done.
	Result any
}

// Leadership is a replica's view of who leads its group.
type Leadership struct {
	Term uint64
	// Leader is zero while no leader is known.
	Leader wire.NodeID
	// IsLeader means that this replica leads and has applied every entry of
	// earlier terms. Only ReadIndex proves that it still does.
	IsLeader bool
}

// HasSkippedTermsSince reports whether the group may have lost entries after previous; see raftlog.SkippedTermCount.
func (l Leadership) HasSkippedTermsSince(previous Leadership) bool {
	return previous.Term != 0 && l.Term >= previous.Term+raftlog.SkippedTermCount
}

// StateMachine is the replicated state of one group.
//
// Apply, OpenSnapshot and ObserveLeadership run on the group's worker, one at
// a time; they may call the Group's non-blocking methods. Apply and
// OpenSnapshot never overlap with RestoreSnapshot. GetDurableIndex and
// RequestFlush may be called at any time and must not block.
type StateMachine interface {
	// Apply applies consecutive entries, starting after the durable index that
	// the state machine reported at StartGroup or after a restored snapshot.
	// The first index of a new group is 2. Apply need not sync anything and
	// must not retain the slice. An error fails the host.
	Apply(entries []Entry) error
	// GetDurableIndex returns the applied index, empty entries included, that
	// would survive a crash, or 0. The log is truncated no further.
	GetDurableIndex() uint64
	// RequestFlush asks that the durable index soon reach the applied index.
	// It is repeated until then, for many groups at once.
	RequestFlush()
	// OpenSnapshot quickly captures the state as of an index between the
	// durable and the applied index. If that precedes the latest membership
	// change, the host closes the snapshot, calls RequestFlush and retries.
	OpenSnapshot() (snapshot Snapshot, index uint64, err error)
	// RestoreSnapshot replaces all state with the output of Snapshot.Write and
	// returns once the durable index equals index. The reader returns io.EOF
	// only after a complete stream. The restore need not be atomic: after an
	// error or a crash, nothing is applied until another restore has succeeded.
	RestoreSnapshot(ctx context.Context, index uint64, reader io.Reader) error
	// ObserveLeadership reports each change of leadership.
	ObserveLeadership(leadership Leadership)
}

// Snapshot is a point-in-time view of a state machine.
type Snapshot interface {
	// Write streams the state. It runs on its own goroutine, concurrently with
	// Apply. The writer is buffered and rate-limited. The receiver's state is
	// intact as of sinceIndex (0 if it is empty, or after an interrupted
	// restore), so Write may send only the later changes, or ignore sinceIndex.
	Write(ctx context.Context, sinceIndex uint64, writer io.Writer) error
	// Close releases the view.
	Close()
}

// RangeSnapshot is an optional extension of Snapshot, for a group that splits.
type RangeSnapshot interface {
	// GetRange is passed to the recipient's SnapshotGate.
	GetRange() wire.Range
	// ListSplits yields the term and index of the group's splits, oldest first. A
	// recipient applies those that its log holds before it accepts the snapshot, so
	// every replica that acknowledged a split has the data of its child.
	ListSplits() iter.Seq2[uint64, uint64]
}

// SnapshotFlusher is an optional extension of a StateMachine whose RequestFlush may wait for more changes.
type SnapshotFlusher interface {
	// FlushForSnapshot returns once a snapshot includes the entry at index, if that has been applied.
	// It runs on the goroutine of a transfer.
	FlushForSnapshot(index uint64) error
}

// SnapshotGate is an optional extension of StateMachine.
type SnapshotGate interface {
	// CheckSnapshot returns why the replica cannot take a snapshot of users now, or
	// nil. users is nil if the sender runs a release without splits.
	CheckSnapshot(users *wire.Range) error
}

// CampaignGate is an optional extension of StateMachine.
type CampaignGate interface {
	// ShouldDeferCampaign reports whether the replica would be a poor leader for now. It then
	// lets the other voters campaign first. It must not block.
	ShouldDeferCampaign() bool
}

// Prefetcher is an optional extension of StateMachine.
type Prefetcher interface {
	// PrefetchEntry receives the data of an entry when it is appended to the log, so it may
	// never commit. It must not block or retain data.
	PrefetchEntry(data []byte)
}

// EarlyApplier is an optional extension of a partition's StateMachine, with which a leader need not wait for its own log.
type EarlyApplier interface {
	// CanApplyBeforeSync reports whether the entry may be applied once other replicas have committed it. Its Location is
	// readable at once. The state machine must make no effect of it durable before wal.Log.WaitForSync has succeeded.
	CanApplyBeforeSync(data []byte) bool
}

// PromotionGate is an optional extension of StateMachine.
type PromotionGate interface {
	// IsReadyToVote is polled on every replica's worker while a membership
	// change is pending, and must not block. A learner is promoted only after it
	// has returned true; a voter is removed only after a majority of the
	// remaining voters have returned true since they applied the last change.
	IsReadyToVote() bool
}

// ObservedMachine is an optional extension of a StateMachine whose clients remember the entries that they have seen
// committed. They are the only evidence of a rollback while the other holders of those entries are unreachable.
// Its methods run on the group's worker, and must not block.
type ObservedMachine interface {
	// GetObservedEntry returns the latest entry that the clients knew at some time after the replica's start, or
	// zeros. The first call starts the query, and isKnown is false until that has ended.
	// If only term is zero, logs are compared by index.
	GetObservedEntry() (term, index uint64, isKnown bool)
	// IsNodeRemoved reports whether node has left the cluster for good.
	IsNodeRemoved(node wire.NodeID) bool
}

// ObservationExpirer is an optional extension of an ObservedMachine that can repeat its query.
type ObservationExpirer interface {
	// ExpireObservedEntry makes GetObservedEntry wait for a query that starts after this call. Its result still
	// includes the earlier answers, since a client may have restarted.
	ExpireObservedEntry()
}

// UrgentRestorer is a StateMachine that restores snapshots at a low priority unless they are urgent.
type UrgentRestorer interface {
	// SetSnapshotUrgent precedes each chunk of a snapshot. isUrgent means that the group cannot commit without
	// a lagging voter. It may be called from any goroutine.
	SetSnapshotUrgent(isUrgent bool)
}
