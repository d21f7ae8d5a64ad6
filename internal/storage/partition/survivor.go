package partition

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
)

// recoveryIndexGap separates the log of a recovered partition from that of its
// survivor. The lost replicas cannot have been this far ahead. The merge of returned replicas relies on the value.
const recoveryIndexGap = placement.IncarnationIndexGap

// DescribeReplica returns the state of a running replica, unless that is empty.
func (s *Server) DescribeReplica(partition wire.PartitionID) (state placement.ReplicaState, hasData bool) {
	r := s.getReplica(partition)
	if r == nil {
		return state, false
	}
	descriptor, hasData := r.partition.GetDescriptor()
	if origin := r.partition.GetOrigin(); origin != nil && origin.Replica != r.id {
		return state, false // A late split has left the data of this replica's predecessor.
	}
	status := r.group.GetStatus()
	return placement.ReplicaState{
		StoredReplica: placement.StoredReplica{Partition: partition, Replica: r.id, Descriptor: descriptor},
		LastTerm:      status.LastTerm, LastIndex: status.LastIndex, Voters: status.Membership.Voters,
		MayHaveLostValues: r.repairs.hasSentLostValue.Load() || s.CountDamagedRecords() > 0,
	}, hasData
}

// RecoverReplica starts config.Replica as the only voter of a new group, with the users
// of config.Descriptor from the replica that holds them on this node. That is an earlier
// replica of the partition, or one of an ancestor that has not applied the split and
// must be recovered afterwards. It may be repeated after a crash.
func (s *Server) RecoverReplica(config ReplicaConfig) error {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if err := errors.Join(s.ctx.Err(), s.stopReplica(config.Partition)); err != nil {
		return err
	}
	partition := s.engine.OpenPartition(config.Partition)
	if origin := partition.GetOrigin(); origin == nil || origin.Replica != config.Replica {
		if err := s.rebaseSurvivor(partition, config); err != nil {
			return err
		}
	}
	if err := s.startReplica(config); err != nil {
		return err
	}
	// The lost replicas may have had the only copy of a chunk, or deleted one that
	// this replica still refers to.
	s.RequestScrub()
	return nil
}

func (s *Server) rebaseSurvivor(partition *engine.Partition, config ReplicaConfig) error {
	partitions := s.engine.ListPartitions()
	index := slices.IndexFunc(partitions, func(candidate *engine.Partition) bool {
		descriptor, exists := candidate.GetDescriptor()
		return exists && descriptor.Range.Covers(config.Descriptor.Range)
	})
	if index < 0 {
		return fmt.Errorf("no replica on this node holds range %s: %w", config.Descriptor.Range, wire.ErrNotFound)
	}
	source := partitions[index]
	if err := s.stopReplica(source.ID()); err != nil {
		return err
	}
	if err := s.applyStoredEntries(source); errors.Is(err, wire.ErrCorrupt) {
		// The caller would give up the whole store.
		s.config.Logger.Error("the end of the survivor's log is damaged, and its writes are lost", "partition", source.ID(), "error", err)
	} else if err != nil {
		return err
	}
	stored := s.host.DescribeStoredGroup(source.ID().Group())
	last := engine.EntryID{Term: stored.Term, Index: source.GetAppliedIndex()}
	var appliedTerm uint64
	if stored.LastIndex == last.Index {
		appliedTerm = stored.LastTerm
	}
	if source != partition {
		// The replica ID keeps a restart from taking the half for an orphan.
		split := engine.Split{Entry: last, Key: config.Descriptor.Range.Start, Child: partition.ID(), Replica: s.host.ListStoredGroups()[source.ID().Group()]}
		if err := source.Split(split); err != nil {
			return err
		}
	}
	origin := engine.Origin{Term: last.Term + 1, Replica: config.Replica, Voters: []wire.ReplicaID{config.Replica}}
	s.config.Logger.Warn("recovering a partition from this node's replica", "partition", partition.ID(), "last_index", last.Index)
	return partition.Rebase(config.Descriptor, config.IncarnationOrder, appliedTerm, last.Index+recoveryIndexGap, origin)
}

// applyStoredEntries applies the whole log of a stopped replica. An entry that the
// replica does not know to be committed may have been acknowledged all the same.
// A split is left to the controller's ranges; only the commands that it refused
// are refused here too.
func (s *Server) applyStoredEntries(partition *engine.Partition) error {
	var applier state.Applier
	descriptor, _ := partition.GetDescriptor()
	return s.host.VisitStoredEntries(partition.ID().Group(), partition.GetAppliedIndex(), func(entries []multiraft.Entry) error {
		return partition.Update(entries[len(entries)-1].Index, func(transaction engine.Transaction) error {
			for index, entry := range entries {
				if !isSplitEntry(entry) {
					if err := applier.ApplyEntries(transaction, entries[index:index+1]); err != nil {
						return err
					}
				} else if split, err := decodeSplitEntry(entry.Data); err == nil && split.appliesTo(descriptor) {
					transaction.GetState().RecordDeparture(wire.Range{Start: split.key, End: descriptor.Range.End}, entry.Index)
					descriptor.Range.End, descriptor.Generation = split.key, descriptor.Generation+1
					applier.AcceptedUsers = descriptor.Range
				}
			}
			return nil
		})
	})
}
