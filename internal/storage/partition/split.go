package partition

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// splitEntryTag starts a log entry that splits the partition. It is no valid version
// of a batch, so no client can propose one.
const splitEntryTag = 0x80

// splitEntry takes effect only at its generation, so it may be proposed repeatedly.
type splitEntry struct {
	child      wire.PartitionID
	generation uint32
	key        wire.StorageID
	// recordsAncestry is engine.Split.RecordsAncestry. It is encoded only if set, since it needs wire.ClusterVersion5.
	recordsAncestry bool
}

func (e splitEntry) encode() []byte {
	data := append(wire.AppendUint32(wire.AppendUint32([]byte{splitEntryTag}, uint32(e.child)), e.generation), e.key[:]...)
	if e.recordsAncestry {
		data = wire.AppendBool(data, true)
	}
	return data
}

func isSplitEntry(entry multiraft.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[0] == splitEntryTag
}

func decodeSplitEntry(data []byte) (splitEntry, error) {
	decoder := wire.NewDecoder(data[1:])
	entry := splitEntry{child: wire.PartitionID(decoder.Uint32()), generation: decoder.Uint32()}
	decoder.Fill(entry.key[:])
	entry.recordsAncestry = decoder.Remaining() > 0 && decoder.Bool()
	return entry, decoder.Finish()
}

func (e splitEntry) appliesTo(descriptor placement.Descriptor) bool {
	return e.generation == descriptor.Generation && descriptor.Range.Contains(e.key) && e.key != descriptor.Range.Start
}

// ProposeSplit has a partition that this node leads split, unless it is past
// generation. It does not wait, and callers repeat it until ListSplitReplicas shows the result.
func (s *Server) ProposeSplit(partition wire.PartitionID, generation uint32, split placement.Split) {
	r := s.getReplica(partition)
	if r == nil {
		return
	}
	entry := splitEntry{child: split.Child, generation: generation, key: split.Range.Start}
	entry.recordsAncestry = s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion5
	if descriptor, _ := r.partition.GetDescriptor(); entry.appliesTo(descriptor) && !r.isProposingSplit.Swap(true) {
		r.group.Propose(multiraft.Proposal{Data: entry.encode(), Done: func(any, error) {
			r.isProposingSplit.Store(false)
			// Followers learn from the next entry that the split is committed, and the
			// child has no majority until then.
			r.group.Propose(multiraft.Proposal{Data: storageapi.BatchHeader{Partition: partition}.Append(nil)})
		}})
	}
}

// applySplit returns once both halves are durable. The child's log is created
// afterwards, so a child that has a log always has its data.
func (r *replica) applySplit(entry *multiraft.Entry) error {
	split, err := decodeSplitEntry(entry.Data)
	if err != nil {
		return fmt.Errorf("decode entry %d: %w", entry.Index, err)
	}
	if descriptor, _ := r.partition.GetDescriptor(); !split.appliesTo(descriptor) {
		return r.partition.Update(entry.Index, func(engine.Transaction) error { return nil })
	}
	s, startedAt := r.server, time.Now()
	child := ReplicaConfig{
		Partition: split.child, Replica: r.id, PreferredLeader: wire.NodeID(r.leader.Load()),
		isFirstStart: !entry.IsCatchingUp, silentVoters: entry.SilentVoters, userStates: r.userStates.getProgress(),
	}
	// StartReplica may start the child before startChild does.
	s.pendingChildren.Store(split.child, child)
	err = r.partition.Split(engine.Split{
		Entry: engine.EntryID{Term: entry.Term, Index: entry.Index}, Key: split.key, Child: split.child, Replica: r.id, Voters: entry.Voters,
		RecordsAncestry: split.recordsAncestry,
	})
	if err != nil {
		return fmt.Errorf("split partition %d at index %d: %w", r.partition.ID(), entry.Index, err)
	}
	s.config.Logger.Info("split a partition", "partition", r.partition.ID(), "child", split.child, "duration", time.Since(startedAt))
	s.metrics.splits.Inc()
	// Stopping this replica waits for Apply while it holds lifecycleMutex.
	go s.startChild(child)
	return nil
}

// startChild starts the replica that a split has created, without waiting for the
// controller. If the node fails first, ListReplicas includes the child after the restart.
func (s *Server) startChild(config ReplicaConfig) {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	s.pendingChildren.Delete(config.Partition)
	if s.ctx.Err() != nil {
		return
	}
	var err error
	switch stored := s.ListReplicas()[config.Partition]; stored {
	case 0:
		// The child left this node before the parent caught up.
		err = s.engine.RemovePartition(config.Partition)
	case config.Replica:
		// The controller may have had the replica started empty.
		if r := s.getReplica(config.Partition); r == nil || r.group.GetStatus().LastIndex == 0 {
			if err = s.stopReplica(config.Partition); err == nil {
				err = s.startReplica(config)
			}
		}
	}
	if err != nil && !errors.Is(err, multiraft.ErrRepairPending) {
		s.fail(fmt.Errorf("start partition %d after its split: %w", config.Partition, err))
	}
	select {
	case s.splitEvents <- struct{}{}:
	default:
	}
}

// Splits receives a value after a split has been applied.
func (s *Server) Splits() <-chan struct{} { return s.splitEvents }

// ListSplitReplicas returns the stored replicas whose ranges result from a split, in
// the order of the ranges.
func (s *Server) ListSplitReplicas() (replicas []placement.StoredReplica) {
	stored := s.ListReplicas()
	for _, partition := range s.engine.ListPartitions() {
		if descriptor, _ := partition.GetDescriptor(); descriptor.Generation > 0 && stored[partition.ID()] != 0 {
			replicas = append(replicas, placement.StoredReplica{Partition: partition.ID(), Replica: stored[partition.ID()], Descriptor: descriptor})
		}
	}
	slices.SortFunc(replicas, func(a, b placement.StoredReplica) int { return a.Range.Start.Compare(b.Range.Start) })
	return replicas
}

// CheckSnapshot implements statemachine.SnapshotGate.
func (r *replica) CheckSnapshot(users *wire.Range) error {
	if users == nil {
		users = new(r.server.engine.GetInitialDescriptor(r.partition.ID()).Range)
	}
	if err := r.partition.CheckOverlap(*users); err != nil {
		return err
	}
	// A split ends the overlap and sets the origin at once, so the origin is read second. An accepted
	// snapshot would invalidate the child's data, although only the sender may have a log of it.
	if !r.hasStartedFromOrigin && r.getOrigin() != nil {
		return fmt.Errorf("the replica of partition %d is about to restart with the data of its split: %w", r.partition.ID(), wire.ErrUnavailable)
	}
	return nil
}

// ListSplits implements statemachine.RangeSnapshot.
func (s snapshot) ListSplits() iter.Seq2[uint64, uint64] {
	return func(yield func(term, index uint64) bool) {
		for _, split := range s.View.ListSplits() {
			if !yield(split.Term, split.Index) {
				return
			}
		}
	}
}
