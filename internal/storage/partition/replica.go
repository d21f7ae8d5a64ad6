package partition

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/maintenance"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
)

// replica connects a partition of the engine to its Raft group. It implements
// multiraft.StateMachine, statemachine.PromotionGate and statemachine.ObservedMachine.
type replica struct {
	server    *Server
	id        wire.ReplicaID
	partition *engine.Partition
	// group is set before the replica serves calls. The state machine methods run
	// earlier, so they must not use it.
	group *multiraft.Group
	// hasStartedFromOrigin means that the group was started with a multiraft.Origin.
	hasStartedFromOrigin bool
	// ctx ends when the replica is removed or the server closes.
	ctx      context.Context
	cancel   context.CancelFunc
	isLeader atomic.Bool
	// leader is the wire.NodeID of the presumed leader.
	leader           atomic.Uint64
	isProposingSplit atomic.Bool
	// isRestoring is the value of Server.SetRestoring.
	isRestoring atomic.Bool
	// isRecovering is a copy of storageapi.RecoveryState.IsRecovering that calls read without the partition's lock.
	isRecovering atomic.Bool
	// hasReturnedReplicas is the value of Server.SetReturned.
	hasReturnedReplicas atomic.Bool
	// stagingPrefixes holds, as strings, the prefixes of export.Target.KeepStaged.
	stagingPrefixes sync.Map

	applier state.Applier
	// voters is the voter set of the last applied entry.
	voters         []wire.ReplicaID
	fetcher        chunkFetcher
	idle, idlePins maintenance.IdleTracker
	deletions      maintenance.DeletionQueue
	usage          usageMeter
	repairs        repairQueue
	observer       observerState
	watches        watchTable
	userStates     userStateGate
}

func newReplica(server *Server, config ReplicaConfig) *replica {
	r := &replica{server: server, id: config.Replica, partition: server.engine.OpenPartition(config.Partition)}
	r.ctx, r.cancel = context.WithCancel(server.ctx)
	context.AfterFunc(r.ctx, r.watches.notifyAll)
	r.isRestoring.Store(config.IsRestoring)
	r.observer.assignedIncarnation = config.IncarnationOrder
	r.refreshRecovering()
	r.fetcher.requestInventory()
	return r
}

func (r *replica) Apply(entries []multiraft.Entry) error {
	for len(entries) > 0 {
		var err error
		count := slices.IndexFunc(entries, isSplitEntry)
		switch count {
		case 0:
			count, err = 1, r.applySplit(&entries[0])
			r.watches.notifyAll()
		case -1:
			count, err = len(entries), r.applyBatches(entries)
		default:
			err = r.applyBatches(entries[:count])
		}
		if err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}

func (r *replica) applyBatches(entries []multiraft.Entry) error {
	last := &entries[len(entries)-1]
	applied := &storageapi.CommittedEntry{Term: last.Term, Index: last.Index}
	err := r.partition.Update(last.Index, func(transaction engine.Transaction) error {
		applied.Incarnation = transaction.GetState().Incarnation
		return r.applier.ApplyEntries(transaction, entries)
	})
	if err != nil {
		return fmt.Errorf("apply to partition %d up to index %d: %w", r.partition.ID(), last.Index, err)
	}
	r.observer.applied.Store(applied)
	r.watches.notifyUsers(r.applier.ChangedUsers)
	if r.isRecovering.Load() {
		r.refreshRecovering()
	}
	r.server.metrics.appliedCommands.Add(float64(r.applier.CommandCount))
	r.fetcher.expectBlobs(r.applier.CommittedBlobs)
	if !slices.Equal(r.voters, last.Voters) {
		r.voters = last.Voters
		r.fetcher.requestInventory()
	}
	return nil
}

// CanApplyBeforeSync implements statemachine.EarlyApplier. A split waits for the disk, so on a stalled one it
// would block the worker that must hand over the leadership.
func (r *replica) CanApplyBeforeSync(data []byte) bool {
	return !isSplitEntry(multiraft.Entry{Data: data})
}

func (r *replica) GetDurableIndex() uint64 { return r.partition.GetDurableIndex() }

func (r *replica) RequestFlush() { r.server.engine.RequestFlush() }

// FlushForSnapshot implements statemachine.SnapshotFlusher.
func (r *replica) FlushForSnapshot(index uint64) error {
	if r.partition.GetDurableIndex() >= index {
		return nil
	}
	return r.server.engine.Flush()
}

func (r *replica) ObserveLeadership(leadership multiraft.Leadership) {
	r.isLeader.Store(leadership.IsLeader)
	r.deletions.Reset()
	r.watches.notifyAll()
	r.leader.Store(uint64(leadership.Leader))
	if r.userStates.observeLeadership(leadership, time.Now()) {
		r.server.requestUserStateComparisons()
	}
}

// IsReadyToVote reports whether the replica holds every chunk that was committed
// before the last snapshot or change of voters. Apply has checked the later ones
// against the current voters.
func (r *replica) IsReadyToVote() bool { return r.fetcher.isComplete() }

func (r *replica) OpenSnapshot() (multiraft.Snapshot, uint64, error) {
	view, err := r.partition.OpenView()
	if err != nil {
		return nil, 0, err
	}
	return snapshot{View: view, replica: r}, view.GetIndex(), nil
}

// SetSnapshotUrgent implements statemachine.UrgentRestorer.
func (r *replica) SetSnapshotUrgent(isUrgent bool) { r.partition.SetRestoreUrgent(isUrgent) }

func (r *replica) RestoreSnapshot(ctx context.Context, index uint64, input io.Reader) error {
	reader, err := export.NewReader(input)
	if err != nil {
		return err
	}
	if streamIndex := reader.Header().Index; streamIndex != index {
		return fmt.Errorf("snapshot stream is at index %d, expected %d: %w", streamIndex, index, wire.ErrInvalid)
	}
	if err := r.partition.Restore(ctx, reader); err != nil {
		return err
	}
	r.refreshRecovering()
	r.fetcher.requestInventory()
	return nil
}

type snapshot struct {
	*engine.View
	replica *replica
}

func (s snapshot) Write(ctx context.Context, sinceIndex uint64, output io.Writer) error {
	return s.replica.exportView(ctx, s.View, export.Header{SinceIndex: sinceIndex, ReplicaState: s.EncodeState()}, output)
}
