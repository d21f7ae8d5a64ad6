package partition

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// ListIncarnations omits a replica that is empty or is receiving a snapshot, because its index does not name its group's incarnation.
func (s *Server) ListIncarnations() placement.StoredIncarnations {
	incarnations := placement.StoredIncarnations{}
	for id := range s.ListReplicas() {
		partition, stored := s.engine.OpenPartition(id), s.host.DescribeStoredGroup(id.Group())
		descriptor, hasData := partition.GetDescriptor()
		if !hasData && stored.LastIndex > 0 {
			// The index is empty, and bootstrapRange will apply the log of the first incarnation from its start.
			descriptor, hasData = s.engine.GetInitialDescriptor(id), true
		}
		if hasData && !stored.IsRestoring {
			incarnations[id] = placement.RangeIncarnation{Range: descriptor.Range, Order: partition.GetGroupState().IncarnationOrder}
		}
	}
	return incarnations
}

// StopReturnedReplica stops a stored replica that the controller does not assign, and
// describes it unless it is empty.
func (s *Server) StopReturnedReplica(id wire.PartitionID) (returned placement.ReturnedReplica, hasData bool, _ error) {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	partition := s.engine.OpenPartition(id)
	if err := errors.Join(s.stopReplica(id), s.bootstrapRange(partition, ReplicaConfig{Partition: id})); err != nil {
		return returned, false, err
	}
	stored := s.host.DescribeStoredGroup(id.Group())
	returned = placement.ReturnedReplica{
		Partition: id, IncarnationOrder: partition.GetGroupState().IncarnationOrder,
		LastTerm: stored.LastTerm, LastIndex: max(stored.LastIndex, partition.GetAppliedIndex()),
	}
	returned.Descriptor, hasData = partition.GetDescriptor()
	return returned, hasData, nil
}

// ExportReturnedReplica writes the configs, records and deletions of a result of
// StopReturnedReplica, without chunks, and returns their number. It first applies the
// whole log, so the replica must never run again.
func (s *Server) ExportReturnedReplica(returned placement.ReturnedReplica, beginStream export.BeginReplicaFunc) (itemCount int, _ error) {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	partition := s.engine.OpenPartition(returned.Partition)
	if err := s.applyStoredEntries(partition); errors.Is(err, wire.ErrCorrupt) {
		s.config.Logger.Error("the end of a returned replica's log is damaged", "partition", returned.Partition, "error", err)
	} else if err != nil {
		return 0, err
	}
	view, err := partition.OpenCurrentView()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	fill, firstWrites := view.GetFill(), map[wire.StorageID]storageapi.Revision{}
	if err := view.VisitFirstWrites(func(user wire.StorageID, revision uint64, _ string) { firstWrites[user] = revision }); err != nil {
		return 0, err
	}
	resolver, err := view.NewStampResolver()
	if err != nil {
		return 0, err
	}
	var coverage storageapi.Coverage
	if view.HasStamps() {
		coverage = view.GetCoverage(returned.LastTerm, false)
	}
	writer, err := beginStream(&fill, view.GetTombstoneHorizon(), coverage)
	if err != nil {
		return 0, err
	}
	writeItem := func(item *export.Item) error {
		if item.Record.Expiry.IsStaged() {
			return nil
		}
		if view.HasStamps() && item.Kind == export.KindRetained {
			item.Record.Attributes.Stamps = storageapi.Stamps{Write: view.GetStamp(item.Record.Revision)}
		} else if view.HasStamps() {
			resolver.SetStamps(item.User, &item.Record)
		}
		markOrigin(item, &fill, firstWrites[item.User])
		itemCount++
		return writer.WriteItem(item)
	}
	err = view.VisitUsers(wire.StorageID{}, 0, func(user wire.StorageID, state engine.UserState, config []byte) error {
		if len(config) == 0 {
			return nil
		}
		return writeItem(&export.Item{Kind: export.KindConfig, User: user, Record: storageapi.Record{Revision: state.GetRevision(), Value: config}})
	})
	var payload []byte
	for kind := engine.KindRecord; kind <= engine.KindRetained && err == nil; kind++ {
		err = view.VisitEntries(kind, wire.StorageID{}, 0, kind == engine.KindRecord, func(stored *engine.Item) (err error) {
			item := export.Item{Kind: engine.ExportKinds[kind], User: stored.User}
			item.Record, err = s.engine.ReadRecord(stored, true, &payload)
			if item.IsDamaged = errors.Is(err, wire.ErrCorrupt); item.IsDamaged {
				item.Record = storageapi.Record{Key: stored.Key, Revision: stored.Revision, Expiry: stored.Expiry, Attributes: stored.Attributes}
			} else if err != nil {
				return err
			}
			return writeItem(&item)
		})
	}
	return itemCount, err
}

// markOrigin gives item storageapi.InitialRevision if fill has copied it from a backup.
func markOrigin(item *export.Item, fill *storageapi.RecoveryState, firstWrite storageapi.Revision) {
	record := &item.Record
	if item.Kind == export.KindRetained {
		record.Expiry.PayloadRevision = 0 // It dates from before the record was retained.
	}
	if fill.BackupID != "" && !record.IsChangedAfter(fill.GetFilledIndex(firstWrite)) && record.GetChangeRevision() != storageapi.RestoredRevision {
		record.Expiry.PayloadRevision = storageapi.InitialRevision
	}
}
