package driver

import (
	"context"
	"iter"
	"log/slog"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
	"github.com/harbornote/shredstore/receipt"
)

// Scheduler runs a node's tasks.
type Scheduler interface {
	timing.Clock
	// Go runs task concurrently.
	Go(task func())
	// Wait returns after timeout, or once one of at most MaxEventCount events is closed.
	// A nil event never is. It returns false if ctx has ended.
	Wait(ctx context.Context, timeout time.Duration, events ...<-chan struct{}) bool
}

// MaxEventCount bounds the events of one Scheduler.Wait.
const MaxEventCount = 4

// Environment is what every part of the driver needs.
type Environment struct {
	Scheduler
	Network Network
	Record  RecordFile
	Logger  *slog.Logger
	// ReportProblem logs why activity cannot proceed. It ignores a nil err.
	ReportProblem func(ctx context.Context, activity string, err error)
}

// RecordFile keeps a node's record in its data directory.
type RecordFile interface {
	// Get returns the last durable record, which must not be modified.
	Get() *membership.NodeRecord
	// Update returns nil once the record as modified by edit is durable.
	Update(edit func(*membership.NodeRecord)) error
}

// Network makes a node's calls, each with a timeout. A call may be delivered late, twice
// or never. Its comment names the method that answers it.
type Network interface {
	// ProbePeers returns Node.DescribeSelf of each key node that answers.
	ProbePeers(ctx context.Context) []membership.PeerStatus
	// FetchShare calls Node.ReleaseShare on member.
	FetchShare(ctx context.Context, member wire.NodeID, term, epoch uint64) (seal.Share, error)
	// QueryTerm calls Replica.ConfirmTerm on the node of voter, and returns false after an error.
	QueryTerm(ctx context.Context, voter wire.ReplicaID, term uint64) bool
	// QueryVerifiedMark calls Replica.GetVerifiedMark on the node of voter, and returns zero after an error.
	QueryVerifiedMark(ctx context.Context, voter wire.ReplicaID) state.HistoryPosition
	// SendReport calls Term.AcceptReport on the leader.
	SendReport(ctx context.Context, report erasure.Report) (ReportReply, error)
	// RequestJoin calls Term.AdmitCandidate on the leader.
	RequestJoin(ctx context.Context, candidate membership.Candidate) (membership.JoinDecision, error)
	// ReportDestruction calls Term.RecordDestruction on the leader.
	ReportDestruction(ctx context.Context, signingKey receipt.PublicKey) error
	// ListPartitions yields the known partitions with the starts of their ranges, in order.
	ListPartitions() iter.Seq2[wire.PartitionID, wire.StorageID]
	// CommitFences returns nil once the partition of batch has committed every fence.
	CommitFences(ctx context.Context, batch pending.FenceBatch) error
	// SetHolds returns one error per user, which is nil once the partition has committed the change.
	SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error
	// GetSeenPosition is that of storageclient.Client.
	GetSeenPosition(user wire.StorageID) storageapi.PartitionPosition
	// AddPeers makes peers reachable.
	AddPeers(peers []wire.NamedAddress)
}

// RaftStatus is a replica's own view of its Raft group.
type RaftStatus struct {
	Replica wire.ReplicaID
	// Term changes before any vote of the new term is sent.
	Term   uint64
	Leader wire.NodeID
	// Lagging is set only on the leader.
	Voters, Lagging []wire.ReplicaID
	// IsRecovering means that the replica has not caught up since it started.
	IsRecovering bool
	// IsLoading means that the replica is still reading its keys into memory.
	IsLoading bool
}

// Group is one replica of the key service's Raft group.
type Group interface {
	// GetState returns the state of the entries that are committed, synced and applied.
	// A snapshot replaces it.
	GetState() *state.State
	GetStatus() RaftStatus
	// ListControllerVoters returns the voters of the controller's group.
	ListControllerVoters() []wire.ReplicaID
	// Propose appends command in term, after the earlier proposals, and calls done with
	// its result. done must not block. After a transient rejection the outcome is unknown.
	Propose(term uint64, command state.Command, done func(state.Result))
	// ConfirmLeadership returns nil once a majority has confirmed that this replica
	// leads, and it has applied every entry that was committed before the call.
	ConfirmLeadership(ctx context.Context) error
	// NoteActivity tells the group that clients are active, which speeds up a failover.
	NoteActivity()
	// Resign makes one attempt to hand over to a voter that is caught up and has not resigned, and
	// keeps leading if there is none. For duration the replica then leads only if no other voter can.
	Resign(duration time.Duration)
	// SetTarget moves the membership toward voters and learners, one change at a time.
	SetTarget(voters, learners []wire.ReplicaID)
}

// Services is the work of a term that lies outside the protocol.
type Services interface {
	// Start runs once the root is open. It starts the writer of the key archive and any
	// other task with Term.Go, and calls Term.SetServing. It returns false if the term ends first.
	Start() bool
	// WaitForArchive fails with wire.ErrUnavailable unless the archived sequence reaches
	// sequence within timeout.
	WaitForArchive(ctx context.Context, sequence uint64, timeout time.Duration) error
	// Finish runs once the keys that Start could use are destroyed.
	Finish()
}

// EpochSchedule paces the epochs of a term, as pacing.EpochSchedule does. Any answers are safe.
type EpochSchedule interface {
	GetDelay(work erasure.EpochWork, userCount uint64) time.Duration
	GetRemovalLimit(work erasure.EpochWork, userCount uint64) uint64
	// GetSplitLimit returns the most leaves that a deepening may split, or zero if none is needed.
	GetSplitLimit(userCount uint64) int
	RecordEpoch(removalCount int)
	RecordCommit(latency time.Duration)
	// RecordRoundTrip is called concurrently with the other methods.
	RecordRoundTrip(roundTrip time.Duration)
}
