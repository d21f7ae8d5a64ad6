package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// Restore applies a snapshot, full or incremental, atomically and durably. It
// must not overlap with Update. Chunks are not part of a snapshot. If the
// replica has missed a split, it drops the users that the snapshot no longer holds.
// It fails with ErrOverlap if another replica holds some of the snapshot's users.
func (p *Partition) Restore(ctx context.Context, snapshot *export.Reader) error {
	e, header := p.engine, snapshot.Header()
	state, err := decodeState(header.ReplicaState, e.GetInitialDescriptor(p.id))
	if err != nil {
		return err
	}
	appliedIndex := p.GetAppliedIndex()
	continuesReplica := header.SinceIndex == 0 || (header.SinceIndex <= appliedIndex && appliedIndex <= header.Index)
	if header.Partition != p.id || state.AppliedIndex != header.Index || !continuesReplica {
		return fmt.Errorf("snapshot of partition %d from index %d to %d does not fit partition %d at index %d: %w",
			header.Partition, header.SinceIndex, header.Index, p.id, appliedIndex, wire.ErrInvalid)
	}
	previous, hadRange := p.GetDescriptor()
	var dropped []wire.Range
	if hadRange {
		dropped = []wire.Range{previous.Range}
	}
	state.Origin = nil
	payloads := e.values.NewImporter(p.selectRestoreClass)
	defer payloads.Release()
	written, err := e.writeTable(p.selectRestoreClass, nil, func(table *tableWriter) error {
		if header.SinceIndex != 0 {
			dropped = previous.Range.ListGaps([]wire.Range{state.Range})
			state.TombstoneHorizon = max(state.TombstoneHorizon, p.suspendPurging())
		}
		if err := errors.Join(deleteRanges(table, dropped...), table.Set(appendStateKey(nil, p.id), state.encode(nil))); err != nil {
			return err
		}
		err := export.VisitItems(snapshot, func(item *export.Item) error {
			if !state.Range.Contains(item.User) {
				return fmt.Errorf("the snapshot of range %s holds another user: %w", state.Range, wire.ErrCorrupt)
			}
			if header.SinceIndex != 0 {
				if isOutdated, err := p.wouldLowerNameHorizon(item); isOutdated || err != nil {
					return err
				}
			}
			return errors.Join(ctx.Err(), p.restoreItem(table, payloads, item))
		})
		if err == nil {
			err = payloads.Finish()
		}
		if err != nil || header.SinceIndex == 0 {
			return err
		}
		return e.Flush() // An incremental snapshot builds on the buffered changes.
	})
	defer p.isPurgingSuspended.Store(false)
	if err != nil {
		return err
	}
	return p.installTable(written, state.Range, hadRange)
}

// SetRestoreUrgent sets whether commits wait for Restore, which then must not queue behind the device's repairs.
func (p *Partition) SetRestoreUrgent(isUrgent bool) { p.isRestoreUrgent.Store(isUrgent) }

func (p *Partition) selectRestoreClass() iosched.Class {
	if p.isRestoreUrgent.Load() {
		return iosched.Foreground
	}
	return iosched.Repair
}

// suspendPurging fixes the tombstone horizon, and returns it.
func (p *Partition) suspendPurging() uint64 {
	p.isPurgingSuspended.Store(true)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.TombstoneHorizon
}

func (p *Partition) restoreItem(table *tableWriter, payloads *values.Importer, item *export.Item) error {
	record := &item.Record
	switch item.Kind {
	case export.KindFence:
		return table.Set(appendUserKey(nil, item.User), encodeUser(nil, UserState(record.Revision)|userFencedBit, nil))
	case export.KindConfig:
		return table.Set(appendUserKey(nil, item.User), encodeUser(nil, UserState(record.Revision), record.Value))
	default:
		kind, err := EntryKind(slices.Index(ExportKinds[:], item.Kind)), error(nil)
		entry := Entry{Revision: record.Revision, Deleted: record.Deleted, Expiry: record.Expiry, Attributes: record.Attributes, Blobs: record.Blobs}
		switch {
		case kind >= KindUpload || record.Deleted:
			entry.Inline = record.Value
		case item.IsDamaged:
			entry.Pointer, err = decodeLostPointer(record.Meta)
		default:
			entry.Meta = record.Meta
			entry.Pointer, err = payloads.Add(record.Meta, record.Value)
		}
		if err != nil {
			return err
		}
		return table.Set(appendEntryKey(nil, kind, item.User, record.Key), entry.encode(nil))
	}
}

// ExportKinds holds the kind of the snapshot items for each EntryKind.
var ExportKinds = [...]export.Kind{export.KindRecord, export.KindRetained, export.KindUpload, export.KindHold}

// decodeLostPointer returns a pointer to address zero, which no file holds.
func decodeLostPointer(encoded []byte) (values.Pointer, error) {
	decoder := wire.NewDecoder(encoded)
	pointer := values.Pointer{MetaLength: decoder.Uint32(), ValueLength: decoder.Uint32(), MetaChecksum: decoder.Uint32(), ValueChecksum: decoder.Uint32()}
	return pointer, finishDecoding(decoder, "damaged record")
}

// installTable ingests a snapshot of users. hadRange describes the replica when the
// table was begun; the split of its parent may have created it since.
func (p *Partition) installTable(table *tableWriter, users wire.Range, hadRange bool) error {
	e := p.engine
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	err := p.CheckOverlap(users)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRemoved {
		err = errRemoved
	} else if p.hasRange != hadRange {
		err = fmt.Errorf("a split created partition %d during its restore: %w", p.id, wire.ErrStale)
	}
	if err != nil {
		return errors.Join(err, e.config.FS.Remove(table.path))
	}
	return p.reloadOrFail(e.ingestWrittenTable(table))
}

// Replacement is an intact copy of a record whose local payload is damaged.
type Replacement struct {
	Kind   EntryKind
	User   wire.StorageID
	Record storageapi.Record
}

// Repair stores the payloads of replacements, and points each record that is
// still at the same revision to its new copy.
func (p *Partition) Repair(replacements []Replacement) error {
	payloads := p.engine.values.NewImporter(fileio.FixClass(iosched.Repair))
	defer payloads.Release()
	pointers := make([]values.Pointer, len(replacements))
	for index, replacement := range replacements {
		var err error
		if pointers[index], err = payloads.Add(replacement.Record.Meta, replacement.Record.Value); err != nil {
			return err
		}
	}
	if err := payloads.Finish(); err != nil {
		return err
	}
	err := p.modify(func(transaction Transaction) error {
		for index, replacement := range replacements {
			if !transaction.Holds(replacement.User) {
				continue
			}
			entry, err := transaction.GetEntry(replacement.Kind, replacement.User, replacement.Record.Key)
			if err != nil {
				return err
			}
			if entry.Revision == replacement.Record.Revision {
				entry.Pointer, entry.Meta = pointers[index], replacement.Record.Meta
				transaction.PutEntry(replacement.Kind, replacement.User, replacement.Record.Key, &entry)
			}
		}
		return nil
	})
	// Reclamation must find the new pointers once the pack is released.
	return errors.Join(err, p.engine.Flush())
}
