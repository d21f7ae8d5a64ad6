package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
)

// getIncarnationOrder returns the order of the incarnation to which the replica belongs.
func (r *replica) getIncarnationOrder() uint64 { return r.partition.GetGroupState().IncarnationOrder }

// isIncomplete reports whether the replica may still lack records, fences or holds.
func (r *replica) isIncomplete() bool {
	return r.isRestoring.Load() || r.isRecovering.Load() || r.partition.GetGroupState().IsFilling
}

// hasEarlierReplicas reports whether replicas of an earlier incarnation have returned, or still may.
func (r *replica) hasEarlierReplicas() bool {
	return r.hasReturnedReplicas.Load() || r.partition.GetGroupState().HasMissingReplicas
}

// isSharedWithEarlierReplicas reports whether such replicas may refer to the chunks of the entry that was written at revision.
func (r *replica) isSharedWithEarlierReplicas(revision storageapi.Revision) bool {
	return r.hasEarlierReplicas() && revision < r.partition.GetFill().EndRevision
}

// isPartOfEarlierReplicas reports whether upload has the chunks of a deleted record that the incarnation began with. An earlier
// replica may have completed the multipart upload of a part, or have renamed an object. A deletion here undoes neither.
func (r *replica) isPartOfEarlierReplicas(upload engine.UserUpload) bool {
	fill := r.partition.GetFill()
	return upload.WasInherited(&fill) && (fill.IsActive || r.hasEarlierReplicas()) && !r.partition.GetUser(upload.User).IsFenced()
}

// isNeededByRestore reports whether an expired or retained record must not be freed yet. An earlier
// replica may have completed the upload of a part, or have given a version a later expiry.
func (r *replica) isNeededByRestore(item *engine.Item) bool {
	if item.Kind == engine.KindRetained {
		_, isStaging := r.stagingPrefixes.Load(string(item.Key[:storageapi.ObjectIDBytes]))
		if !item.Expiry.IsRetainedByExpiry {
			return isStaging
		}
	}
	if r.hasEarlierReplicas() {
		// The merge of a replica that had replaced the rules undoes the expiry.
		if config, _, err := r.partition.GetConfig(item.User); err == nil && state.HadGracePeriod(&item.Expiry, config) {
			return true
		}
	}
	record := storageapi.Record{Revision: item.Revision, Expiry: item.Expiry}
	return len(item.Blobs) > 0 && r.isSharedWithEarlierReplicas(record.GetChangeRevision())
}

func (r *replica) refreshRecovering() { r.isRecovering.Store(r.partition.GetGroupState().IsRecovering) }

// GetGroupState returns the state of a running replica.
func (s *Server) GetGroupState(partition wire.PartitionID) (state placement.GroupState) {
	if r := s.getReplica(partition); r != nil {
		state = r.partition.GetGroupState()
	}
	return state
}

// UseRestoreTarget calls use with a partition that this node leads. The context of use
// also ends when the replica stops.
func (s *Server) UseRestoreTarget(ctx context.Context, partition wire.PartitionID, use func(context.Context, export.Target) error) error {
	r, err := s.beginCall(partition, wire.RoleStorage)
	if err != nil {
		return err
	}
	defer s.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	return use(ctx, restoreTarget{r})
}

// restoreTarget implements export.Target.
type restoreTarget struct{ *replica }

func (t restoreTarget) RequestedUsers() <-chan wire.StorageID { return t.partition.RequestedUsers() }

func (t restoreTarget) GetIncarnationOrder() uint64 { return t.getIncarnationOrder() }

func (t restoreTarget) GetCoverage() storageapi.Coverage { return t.partition.GetCoverage() }

func (t restoreTarget) GetConfigStamps(user wire.StorageID, revision storageapi.Revision) (storageapi.Stamps, error) {
	return t.partition.GetConfigStamps(user, revision)
}

func (t restoreTarget) IsHeld(user wire.StorageID) bool { return t.partition.GetUser(user).IsHeld() }

func (t restoreTarget) GetRetainedKey(record *storageapi.Record) []byte {
	return state.NewRetainedKey(record.Key, &engine.Entry{Pointer: values.NewPointer(0, record.Meta, record.Value)})
}

func (t restoreTarget) GetFill(ctx context.Context) (storageapi.RecoveryState, error) {
	_, err := t.group.ReadIndexAndWait(ctx)
	return t.partition.GetFill(), err
}

func (t restoreTarget) ChangeFill(ctx context.Context, kind storageapi.CommandKind, user wire.StorageID, change storageapi.RecoveryState) error {
	return t.runCommand(ctx, &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: user}, Fill: &change})
}

func (t restoreTarget) RecordDeletions(ctx context.Context, users wire.Range) (uint64, error) {
	err := t.runCommand(ctx, t.newPartitionCommand(storageapi.CommandRecordDeletions, 0))
	index := t.partition.GetAppliedIndex()
	if descriptor, _ := t.partition.GetDescriptor(); err == nil && !descriptor.Range.Covers(users) {
		err = fmt.Errorf("partition %d has range %s, which does not cover %s: %w", t.partition.ID(), descriptor.Range, users, wire.ErrStale)
	}
	return index, err
}

func (t restoreTarget) runCommand(ctx context.Context, command *storageapi.Command) error {
	for {
		var result any
		err := storageclient.RetryOverload(ctx, func() (err error) {
			result, err = t.group.ProposeAndWait(ctx, command.Append(storageapi.BatchHeader{Partition: t.partition.ID()}.Append(nil)))
			return err
		})
		reply, _ := result.([]byte)
		if err != nil || len(reply) == 0 {
			return cmp.Or(err, wire.ErrUnavailable)
		}
		if status := storageapi.Status(reply[len(reply)-1]); status == storageapi.StatusOK {
			return nil
		} else if status != storageapi.StatusDeferred {
			return fmt.Errorf("partition %d refused command %d of its restore with status %d: %w", t.partition.ID(), command.Kind, status, wire.ErrConflict)
		}
	}
}

func (t restoreTarget) GetPreRecoveryState() (leftovers export.PreRecoveryState, _ error) {
	view, err := t.partition.OpenCurrentView()
	if err != nil {
		return leftovers, err
	}
	defer view.Close()
	leftovers.Writers = map[wire.StorageID]string{}
	fillRevision, isLeft := view.GetFill().Revision, map[wire.StorageID]bool{}
	addUser := func(user wire.StorageID, revision uint64) error {
		if revision < fillRevision {
			isLeft[user] = true
		}
		return nil
	}
	addItem := func(item *engine.Item) error { return addUser(item.User, item.Revision) }
	err = errors.Join(
		view.VisitFirstWrites(func(user wire.StorageID, _ uint64, backupID string) { leftovers.Writers[user] = backupID }),
		view.VisitUsers(wire.StorageID{}, 0, func(user wire.StorageID, state engine.UserState, _ []byte) error {
			return addUser(user, state.GetRevision())
		}),
		view.VisitRecords(addItem),
	)
	leftovers.Users = slices.Collect(maps.Keys(isLeft))
	return leftovers, err
}

func (t restoreTarget) GetFilledIndex(user wire.StorageID) (uint64, error) {
	return t.partition.GetFilledIndex(user)
}

func (t restoreTarget) ReadObjectState(user wire.StorageID, objectID []byte) (export.ObjectState, error) {
	return t.partition.ReadObjectState(user, objectID)
}

func (t restoreTarget) ListExpiredVersions(user wire.StorageID) ([]storageapi.Record, error) {
	return t.partition.ListExpiredVersions(user)
}

func (t restoreTarget) VisitEntries(visit func(wire.StorageID, storageapi.Record) error) error {
	view, err := t.partition.OpenCurrentView()
	if err != nil {
		return err
	}
	defer view.Close()
	resolver, err := view.NewStampResolver()
	if err != nil {
		return err
	}
	return view.VisitChanges(0, true, func(item *engine.Item) error {
		record := storageapi.Record{Key: item.Key, Revision: item.Revision, Deleted: item.Deleted, Expiry: item.Expiry, Attributes: item.Attributes}
		resolver.SetStamps(item.User, &record)
		return visit(item.User, record)
	})
}

func (t restoreTarget) KeepStaged(prefix []byte) (release func()) {
	t.stagingPrefixes.Store(string(prefix), nil)
	return func() { t.stagingPrefixes.Delete(string(prefix)) }
}
