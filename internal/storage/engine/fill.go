package engine

import (
	"bytes"
	"math"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// firstWriteKey is the key of the entry of KindHold that records a user's first write
// during a fill. The entry's Inline is the ID of the backup that the user came from.
var firstWriteKey = []byte{'w'}

// newLastDeletionKey returns the key of the entry of KindHold whose revision is that of a user's last deletion
// of a key with the same first four bits as recordKey. Tombstones cannot serve for that, because each replica
// purges its own. With a single entry, a user who keeps deleting would fail every condition on it.
func newLastDeletionKey(recordKey []byte) []byte { return []byte{'d', recordKey[0] >> 4} }

// RecordDeletion notes that the commit at revision deletes key, which must not be empty.
func (t Transaction) RecordDeletion(user wire.StorageID, key []byte, revision uint64) {
	t.PutEntry(KindHold, user, newLastDeletionKey(key), &Entry{Revision: revision, Inline: []byte{0}})
}

// MayHaveDeletedAfter is true if RecordDeletion was called for key in an entry after index.
func (t Transaction) MayHaveDeletedAfter(user wire.StorageID, key []byte, index uint64) (bool, error) {
	entry, err := t.GetEntry(KindHold, user, newLastDeletionKey(key))
	return storageapi.GetEntryIndex(entry.Revision) > index, err
}

// GetUser returns the state of user.
func (p *Partition) GetUser(user wire.StorageID) UserState {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.users[user]
}

// GetFill returns State.Fill.
func (p *Partition) GetFill() storageapi.RecoveryState {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.Fill
}

// GetLostSpans returns the LostSpans of State.Fill. It fails unless the partition serves user.
func (p *Partition) GetLostSpans(user wire.StorageID) (storageapi.SpanSet, error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	_, err := p.checkUser(user)
	return p.state.Fill.LostSpans, err
}

// GetGroupState returns what the controller must know of the replica's state.
func (p *Partition) GetGroupState() placement.GroupState {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	incarnation, fill := p.state.Incarnation, &p.state.Fill
	return placement.GroupState{
		IncarnationOrder: incarnation, IsFilling: fill.IsActive, IsRecovering: fill.IsRecovering,
		HasMissingReplicas: p.state.hasMissingReplicas(),
	}
}

func (s *State) hasMissingReplicas() bool { return s.Incarnation != 0 && !s.Fill.AreReplicasAbandoned }

// ListExpiredVersions implements export.Target.
func (p *Partition) ListExpiredVersions(user wire.StorageID) (records []storageapi.Record, _ error) {
	_, entries, err := p.startScan(&storageapi.Scan{User: user, IsRetained: true, IsForRestore: true})
	if err != nil {
		return nil, err
	}
	err = entries.visitAndClose(func(item *Item) bool {
		if item.Expiry.IsRetainedByExpiry && !storageapi.IsUploadKey(storageapi.GetOriginalKey(item.Key)) {
			records = append(records, storageapi.Record{Key: bytes.Clone(item.Key), Revision: item.Revision, Expiry: item.Expiry, Attributes: item.Attributes})
		}
		return true
	})
	if err == nil {
		err = p.resolveStamps(user, records)
	}
	return records, err
}

// ReadObjectState returns the entries and tombstones of an object. It fails with wire.ErrErased if the user is fenced.
func (p *Partition) ReadObjectState(user wire.StorageID, objectID []byte) (export.ObjectState, error) {
	var entries *cursor
	p.mutex.RLock()
	state := export.ObjectState{Index: p.state.AppliedIndex, TombstoneHorizon: p.state.TombstoneHorizon}
	_, err := p.checkUserIsLive(user)
	if err == nil {
		entries, err = p.openCursor(&storageapi.Scan{User: user, Prefix: objectID})
	}
	p.mutex.RUnlock()
	if err != nil {
		return state, err
	}
	entries.minRevision = 1 // Any bound includes the tombstones.
	err = entries.visitAndClose(func(item *Item) bool {
		state.Records = append(state.Records, storageapi.Record{
			Key: bytes.Clone(item.Key), Revision: item.Revision, Deleted: item.Deleted, Expiry: item.Expiry, Attributes: item.Attributes,
		})
		return true
	})
	if err == nil {
		err = p.resolveStamps(user, state.Records)
	}
	return state, err
}

// RequestedUsers receives the users that were refused with storageapi.ErrAwaitingRestore.
func (p *Partition) RequestedUsers() chan wire.StorageID {
	const maxRequestedUserCount = 1024
	p.requestedUsersOnce.Do(func() { p.requestedUsers = make(chan wire.StorageID, maxRequestedUserCount) })
	return p.requestedUsers
}

// checkRestored requires the partition's lock. A fenced user needs no restore.
func (p *Partition) checkRestored(user wire.StorageID) error {
	if !p.state.Fill.IsAwaited(user) || !p.holds(user) || p.users[user].IsFenced() {
		return nil
	}
	select {
	case p.RequestedUsers() <- user:
	default: // The client repeats its request.
	}
	return storageapi.ErrAwaitingRestore
}

// CheckRestored fails with storageapi.ErrAwaitingRestore unless user may be served.
func (t Transaction) CheckRestored(user wire.StorageID) error { return t.partition.checkRestored(user) }

// HasWritten reports whether user has changed anything during the partition's fill.
func (t Transaction) HasWritten(user wire.StorageID) (bool, error) {
	entry, err := t.GetEntry(KindHold, user, firstWriteKey)
	return entry.Revision != 0, err
}

// RecordWrite notes a change by a user whom the active fill has completed.
func (t Transaction) RecordWrite(user wire.StorageID, revision uint64) error {
	hasWritten, err := t.HasWritten(user)
	if err == nil && !hasWritten {
		t.PutEntry(KindHold, user, firstWriteKey, &Entry{Revision: revision, Inline: []byte(t.GetState().Fill.BackupID)})
	}
	return err
}

// ListEntries returns the first records of user up to limit, or with isRetained the first retained records.
func (t Transaction) ListEntries(user wire.StorageID, isRetained bool, limit int, isSelected func(*Item) bool) ([]Item, error) {
	return t.listEntries(&storageapi.Scan{User: user, IsRetained: isRetained}, limit, isSelected)
}

// ListStaged returns the results of storageapi.OperationStage whose keys start with prefix.
func (t Transaction) ListStaged(user wire.StorageID, prefix []byte) ([]Item, error) {
	return t.listEntries(&storageapi.Scan{User: user, IsRetained: true, Prefix: prefix}, math.MaxInt, func(item *Item) bool { return item.Expiry.IsStaged() })
}

func (t Transaction) listEntries(scan *storageapi.Scan, limit int, isSelected func(*Item) bool) (items []Item, _ error) {
	cursor, err := t.partition.openCursor(scan)
	if err != nil {
		return nil, err
	}
	err = cursor.visitAndClose(func(item *Item) bool {
		if isSelected(item) {
			items = append(items, item.Clone())
		}
		return len(items) < limit
	})
	return items, err
}

// GetFill returns State.Fill.
func (v *View) GetFill() storageapi.RecoveryState { return v.state.Fill }

// VisitFirstWrites passes visit each user who changed something during the partition's
// fill, with the revision of the first change and the backup that the user came from.
func (v *View) VisitFirstWrites(visit func(user wire.StorageID, revision uint64, backupID string)) error {
	return v.VisitEntries(KindHold, wire.StorageID{}, 0, false, func(item *Item) error {
		if bytes.Equal(item.Key, firstWriteKey) && item.Revision > v.state.Fill.StartRevision {
			visit(item.User, item.Revision, string(item.Inline))
		}
		return nil
	})
}

// beginIncarnation makes the state that of a new incarnation, which continues at index.
func (s *State) beginIncarnation(incarnation, appliedTerm, index uint64) {
	source := storageapi.FillSource{Range: s.Range, Position: storageapi.PartitionPosition{Incarnation: s.Incarnation, Index: s.AppliedIndex}, Term: appliedTerm}
	s.inheritCoverage(&source)
	if !s.Fill.IsActive {
		revision := storageapi.NewRevision(index, 0)
		s.Fill = storageapi.RecoveryState{Sources: []storageapi.FillSource{source}, StartRevision: revision, EndRevision: revision, LostSpans: s.Fill.LostSpans}
	}
	s.Incarnation, s.Fill.IsRecovering, s.Fill.AreReplicasAbandoned = incarnation, true, false
}

// GetFilledIndex returns an index at which user had exactly the contents of State.Fill.
func (p *Partition) GetFilledIndex(user wire.StorageID) (uint64, error) {
	firstWrite, _, err := p.GetEntry(KindHold, user, firstWriteKey)
	return new(p.GetFill()).GetFilledIndex(firstWrite.Revision), err
}
