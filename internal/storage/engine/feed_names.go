package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// A record key is a keyed hash, so a change feed could not name a deleted object. The tombstone of a current version
// therefore keeps that version's encrypted meta, its "name", in Entry.Inline after the time of the deletion. Each replica removes
// its old names by itself, and then raises the user's name horizon. After that horizon, a tombstone without a name
// hides no change. Only such tombstones are purged.
const (
	// DeletedNameLifetime is how long a name is kept. It is removed within nameSweepInterval after that.
	DeletedNameLifetime = 30 * 24 * time.Hour
	nameSweepInterval   = 24 * time.Hour
	// MaxDeletedNames is how many names a user keeps. A tenth more are tolerated, so that they are removed in batches.
	MaxDeletedNames = 10_000
)

// nameHorizonKey is the key of the entry of KindHold whose revision is that of a user's last deletion with a lost name.
var nameHorizonKey = []byte{'n'}

func (e *Entry) hasDeletedName() bool { return e.Deleted && len(e.Inline) > 0 }

// splitDeletedName returns the parts of the name in a tombstone. deletedSeconds is a Unix time.
func (e *Entry) splitDeletedName() (deletedSeconds int64, meta []byte) {
	seconds, length := binary.Uvarint(e.Inline)
	return int64(seconds), e.Inline[max(length, 0):]
}

// GetDeletedMeta returns the meta of the version that a tombstone has replaced, or nothing.
func (e *Entry) GetDeletedMeta() []byte {
	_, meta := e.splitDeletedName()
	return meta
}

// AddDeletedName gives its name to tombstone, which is about to be stored at key. isDated is
// false for a batch without a time, in which only a leader's expiries delete current versions.
func (t Transaction) AddDeletedName(user wire.StorageID, key []byte, tombstone *Entry, isDated bool) error {
	state := t.GetState()
	if len(key) != storageapi.ObjectIDBytes || !state.HasStamps() {
		return nil
	}
	value, err := t.getValue(KindRecord, user, key)
	if err != nil || len(value) == 0 {
		return err
	}
	var replaced Entry
	if err := replaced.decode(value); err != nil {
		return err
	}
	if replaced.Deleted {
		tombstone.Inline = bytes.Clone(replaced.Inline) // A repeated deletion keeps the time of the first.
		return nil
	}
	meta, deletedSeconds := replaced.Meta, state.TimeMillis/secondMillis
	if len(meta) == 0 {
		return t.raiseNameHorizon(user, tombstone.Revision) // The record is damaged, or has not been migrated.
	}
	if !isDated {
		deletedSeconds = max(deletedSeconds, replaced.Expiry.At)
	}
	tombstone.Inline = append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+len(meta)), uint64(deletedSeconds)), meta...)
	return nil
}

func (t Transaction) raiseNameHorizon(user wire.StorageID, revision uint64) error {
	horizon, err := t.GetEntry(KindHold, user, nameHorizonKey)
	if err == nil && horizon.Revision < revision {
		t.PutEntry(KindHold, user, nameHorizonKey, &Entry{Revision: revision, Inline: []byte{0}})
	}
	return err
}

// VisitSnapshotEntries passes visit the entries of kind that a snapshot since sinceIndex has, with the tombstones.
// It has every name horizon, however old: a repeated deletion makes a newer tombstone without a name, which
// replaces one whose name the receiver still has.
func (v *View) VisitSnapshotEntries(kind EntryKind, sinceIndex uint64, visit func(*Item) error) error {
	if kind != KindHold {
		return v.VisitEntries(kind, wire.StorageID{}, sinceIndex, true, visit)
	}
	return v.VisitEntries(kind, wire.StorageID{}, 0, true, func(item *Item) error {
		isChanged := sinceIndex == 0 || storageapi.GetEntryIndex(item.Revision) > sinceIndex
		if isChanged || bytes.Equal(item.Key, nameHorizonKey) {
			return visit(item)
		}
		return nil
	})
}

// wouldLowerNameHorizon reports whether item, of an incremental snapshot, is a name horizon that precedes the replica's own.
func (p *Partition) wouldLowerNameHorizon(item *export.Item) (bool, error) {
	if item.Kind != export.KindHold || !bytes.Equal(item.Record.Key, nameHorizonKey) {
		return false, nil
	}
	horizon, _, err := p.GetEntry(KindHold, item.User, nameHorizonKey)
	return horizon.Revision > item.Record.Revision, err
}

// isNamedTombstone is Entry.hasDeletedName for an encoded entry.
func isNamedTombstone(value []byte) bool {
	_, length := binary.Uvarint(value)
	return length > 0 && length < len(value) && value[length]&(flagDeleted|flagInline) == flagDeleted|flagInline
}

// getNameSweepTime returns the Unix time at which a sweep must remove the name in tombstone.
func getNameSweepTime(tombstone *Entry) int64 {
	deletedSeconds, _ := tombstone.splitDeletedName()
	return deletedSeconds + int64((DeletedNameLifetime+nameSweepInterval)/time.Second)
}

// isNameSweepDue reports whether sweepAt, a result of getNameSweepTime or zero, has passed.
func (e *Engine) isNameSweepDue(sweepAt int64, now time.Time) bool {
	return sweepAt != 0 && sweepAt <= e.config.Clock.ToWallTime(now).Unix()
}

// addName notes the name in tombstone, so that it is swept in time.
func (t *partitionTotals) addName(tombstone *Entry) {
	t.nameSweepAt = min(cmp.Or(t.nameSweepAt, math.MaxInt64), getNameSweepTime(tombstone))
}

// hasDueNames reports whether a pass would remove old names. It requires the reclaimer's mutex.
func (e *Engine) hasDueNames(now time.Time) bool {
	for _, totals := range e.reclaimer.live.totals {
		if e.isNameSweepDue(totals.nameSweepAt, now) {
			return true
		}
	}
	return false
}

// removeOldNames reads the whole partition if that is due, which is at most once in each nameSweepInterval.
func (p *partitionMarking) removeOldNames(ctx context.Context) error {
	e := p.pass.engine
	if !e.isNameSweepDue(p.totals.nameSweepAt, p.pass.now) {
		return nil
	}
	var kept partitionTotals
	var expired []Item
	err := p.view.VisitChanges(0, true, func(item *Item) (err error) {
		switch {
		case !item.hasDeletedName():
		case !e.isNameSweepDue(getNameSweepTime(&item.Entry), p.pass.now.Add(nameSweepInterval)):
			kept.addName(&item.Entry)
		default:
			if expired = append(expired, item.Clone()); len(expired) == purgeBatchSize {
				err, expired = p.removeNames(expired), expired[:0]
			}
		}
		return errors.Join(err, p.pass.scannedCount.countEntry(ctx))
	})
	if err = errors.Join(err, p.removeNames(expired)); err == nil {
		p.totals.nameSweepAt = kept.nameSweepAt
	}
	return err
}

// removeExcessNames leaves the newest MaxDeletedNames names of user.
func (p *partitionMarking) removeExcessNames(user wire.StorageID) error {
	var named []Item
	err := p.view.visitEntries(KindRecord, user, 0, func(item *Item, _ bool) error {
		if item.User != user {
			return errEndOfRange
		}
		if item.hasDeletedName() {
			named = append(named, Item{User: user, Key: slices.Clone(item.Key), Entry: Entry{Revision: item.Revision}})
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEndOfRange) {
		return err
	}
	slices.SortFunc(named, func(a, b Item) int { return cmp.Compare(a.Revision, b.Revision) })
	return p.removeNames(named[:max(len(named)-MaxDeletedNames, 0)])
}

// removeNames removes the names from those of tombstones that are still at their revisions.
// It leaves them to the next pass while an incremental snapshot is restored, which could lower the horizon again.
func (p *partitionMarking) removeNames(tombstones []Item) error {
	partition := p.view.partition
	for batch := range slices.Chunk(tombstones, purgeBatchSize) {
		isSuspended := false
		err := partition.modify(func(transaction Transaction) (err error) {
			if isSuspended = partition.isPurgingSuspended.Load(); isSuspended {
				return nil
			}
			for index := 0; index < len(batch) && err == nil; index++ {
				err = transaction.removeName(&batch[index])
			}
			return err
		})
		if isSuspended {
			p.purge.hasSkippedItems = true
			p.pass.engine.reclaimer.requestPass()
			return err
		}
		if errors.Is(err, errRemoved) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (t Transaction) removeName(item *Item) error {
	if !t.Holds(item.User) || t.GetUser(item.User).IsFenced() {
		return nil
	}
	tombstone, err := t.GetTombstone(item.User, item.Key)
	if err != nil || tombstone.Revision != item.Revision || !tombstone.hasDeletedName() {
		return err
	}
	if err := t.raiseNameHorizon(item.User, tombstone.Revision); err != nil {
		return err
	}
	tombstone.Inline = nil
	t.Put(item.User, item.Key, &tombstone)
	return nil
}
