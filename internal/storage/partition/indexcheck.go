package partition

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// initialGeneration is that of the replicas which create the first incarnation of a partition.
const initialGeneration = 1

// checkIndex fails with wire.ErrCorrupt if the index lacks the state that a stored log
// continues. Pebble opens an older or an empty index if its manifest is truncated or missing.
// It also fails if a gap in the log may have held all records of a partition, whose data would count as orphaned.
func (s *Server) checkIndex() error {
	replicas := s.ListReplicas()
	for _, partition := range s.engine.ListPartitions() {
		if id := partition.ID(); s.host.HasGap() && replicas[id] == 0 && !s.host.DescribeStoredGroup(id.Group()).IsRemoved {
			return fmt.Errorf("the damaged log has no record of partition %d: %w", id, wire.ErrCorrupt)
		}
	}
	for id, replica := range replicas {
		partition, stored := s.engine.OpenPartition(id), s.host.DescribeStoredGroup(id.Group())
		if durableIndex := partition.GetDurableIndex(); durableIndex < stored.MinDurableIndex {
			return fmt.Errorf("the index holds partition %d up to entry %d, but its log starts after entry %d: %w",
				id, durableIndex, stored.MinDurableIndex, wire.ErrCorrupt)
		}
		if _, hasState := partition.GetDescriptor(); !hasState && !stored.IsRestoring && replica.Generation() > initialGeneration {
			if err := s.host.VisitStoredEntries(id.Group(), 0, refuseFillEntries); err != nil {
				return fmt.Errorf("the index holds no state of partition %d: %w", id, err)
			}
		}
	}
	return nil
}

// refuseFillEntries recognizes the log of a partition that was re-created without an origin index.
// It starts at the same index as that of a first incarnation, but not with the empty state.
func refuseFillEntries(entries []multiraft.Entry) error {
	var decoder storageapi.BatchDecoder
	for _, entry := range entries {
		for decoder.Reset(entry.Data); decoder.Next(); {
			if decoder.Command.Kind == storageapi.CommandBeginFill {
				return fmt.Errorf("entry %d begins a restore: %w", entry.Index, wire.ErrCorrupt)
			}
		}
	}
	return nil
}

// checkIncarnation fails with wire.ErrCorrupt if a member's log would be applied to the state of another incarnation.
func (s *Server) checkIncarnation(partition *engine.Partition, config ReplicaConfig) error {
	stored, order := s.host.DescribeStoredGroup(config.Partition.Group()), partition.GetGroupState().IncarnationOrder
	if !config.IsTarget || config.IncarnationOrder == 0 || order == config.IncarnationOrder ||
		stored.Replica != config.Replica || stored.LastIndex == 0 || stored.IsRestoring {
		return nil
	}
	return fmt.Errorf("the index holds incarnation %x of partition %d, expected %x: %w", order, config.Partition, config.IncarnationOrder, wire.ErrCorrupt)
}
