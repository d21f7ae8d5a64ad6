package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

// liveness describes one snapshot of the index. Each pass moves it to a newer snapshot by
// comparing the two for the users that have changed in between.
type liveness struct {
	// snapshot is nil before the first pass, which therefore reads the whole index.
	snapshot      *pebble.Snapshot
	nextIngestion *ingestion
	references    *values.ReferenceTable
	totals        map[*Partition]*partitionTotals
}

// replaceSnapshot closes the previous snapshot.
func (l *liveness) replaceSnapshot(snapshot *pebble.Snapshot, nextIngestion *ingestion) {
	if l.snapshot != nil {
		_ = l.snapshot.Close() // Closing an open snapshot cannot fail.
	}
	l.snapshot, l.nextIngestion = snapshot, nextIngestion
}

func (l *liveness) reset() {
	l.replaceSnapshot(nil, nil)
	l.references.Reset()
	l.totals = nil
}

// marking is the state of one reclamation pass.
type marking struct {
	*liveness
	engine *Engine
	now    time.Time
	// partitions are the replicas as of the pass's snapshot. Those that have entries are
	// also in ordered, by range.
	partitions, ordered []*partitionMarking
	// exportViews are the views that others hold. compaction keeps their payloads too.
	exportViews  []*View
	compaction   *values.Compaction
	scannedCount entryCounter
	// lastPartition caches findPartition(lastUser).
	lastUser      wire.StorageID
	lastPartition *partitionMarking

	report ReclaimReport
}

func (m *marking) closeViews() {
	for _, partition := range m.partitions {
		partition.view.Close()
	}
	for _, view := range m.exportViews {
		view.Close()
	}
}

// openViews excludes ingestions, so that the snapshot and the view of each partition show the same
// index. A view that opens later is no older than those.
func (m *marking) openViews() (*pebble.Snapshot, *ingestion, error) {
	m.engine.ingestMutex.lockInBackground()
	defer m.engine.ingestMutex.Unlock()
	m.exportViews = m.engine.retainViews()
	for _, partition := range m.engine.ListPartitions() {
		view, err := partition.OpenView()
		if err != nil {
			return nil, nil, err
		}
		m.partitions = append(m.partitions, &partitionMarking{pass: m, view: view, purge: purger{partition: partition}})
	}
	return m.engine.database.NewSnapshot(), m.engine.nextIngestion.Load(), nil
}

func (m *marking) markLiveData(ctx context.Context) error {
	snapshot, nextIngestion, err := m.openViews()
	if err != nil {
		return err
	}
	changed := []userInterval{allUsers}
	if m.snapshot != nil {
		changed = m.nextIngestion.listChangesUntil(nextIngestion, allUsers)
	}
	census := userCensus{pass: m}
	err = comparison{
		older: m.snapshot, newer: snapshot, intervals: mergeIntervals(append(changed, m.assignTotals()...)),
		visit: func(older, newer *snapshotCursor) error {
			census.addEntry(older, newer)
			return cmp.Or(m.markEntry(older, newer), m.scannedCount.countEntry(ctx))
		},
	}.visitKinds(KindHold)
	m.replaceSnapshot(snapshot, nextIngestion)
	if err != nil {
		m.reset() // The references describe neither snapshot.
		return err
	}
	m.report.Partitions = make(map[wire.PartitionID]PartitionSize)
	for _, partition := range m.partitions {
		err = errors.Join(err, partition.finishMarking(ctx))
	}
	for _, view := range m.exportViews {
		err = errors.Join(err, m.markExport(ctx, view))
	}
	return errors.Join(err, census.finishCensus(ctx))
}

// assignTotals gives each partition the totals of the previous pass. It returns the ranges of those
// that are new or have split, which must be counted again.
func (m *marking) assignTotals() (uncounted []userInterval) {
	previous := m.totals
	m.totals = make(map[*Partition]*partitionTotals)
	for _, p := range m.partitions {
		users := p.view.GetRange()
		if p.totals = previous[p.view.partition]; p.totals == nil || p.totals.users != users {
			p.totals, p.isUncounted = &partitionTotals{users: users}, true
		}
		if p.view.GetIndex() == 0 {
			continue // Whatever the index holds in its range belongs to other replicas.
		}
		m.totals[p.view.partition], m.ordered = p.totals, append(m.ordered, p)
		if p.isUncounted {
			uncounted = append(uncounted, newUserInterval(users))
		}
	}
	slices.SortFunc(m.ordered, func(a, b *partitionMarking) int { return a.totals.users.Start.Compare(b.totals.users.Start) })
	return uncounted
}

// findPartition returns nil if no replica holds user.
func (m *marking) findPartition(user wire.StorageID) *partitionMarking {
	index, isStart := slices.BinarySearchFunc(m.ordered, user, func(p *partitionMarking, user wire.StorageID) int {
		return p.totals.users.Start.Compare(user)
	})
	if !isStart {
		index--
	}
	if index < 0 || !m.ordered[index].totals.users.Contains(user) {
		return nil
	}
	return m.ordered[index]
}

// markEntry accounts for one key, which older or newer may lack.
func (m *marking) markEntry(older, newer *snapshotCursor) error {
	if user := cmp.Or(newer, older).item.User; m.lastPartition == nil || user != m.lastUser {
		m.lastUser, m.lastPartition = user, m.findPartition(user)
	}
	partition, hasChanged := m.lastPartition, !isUnchanged(older, newer)
	isUncounted := partition != nil && partition.isUncounted
	if older != nil && hasChanged && !older.isFenced {
		item, err := older.decodeItem()
		if err != nil {
			return err
		}
		m.references.AddReference(newReference(item, -1))
		if partition != nil && !isUncounted {
			partition.totals.addEntry(item, -1)
		}
	}
	if newer == nil || !hasChanged && !isUncounted {
		return nil
	}
	item, err := newer.decodeItem()
	if err != nil {
		return err
	}
	if hasChanged && !newer.isFenced {
		m.references.AddReference(newReference(item, 1))
	}
	if partition != nil && newer.isFenced {
		partition.purge.add(item)
	} else if partition != nil {
		partition.totals.addEntry(item, 1)
	}
	return nil
}

// markExport keeps the payloads that view has and the pass's snapshot lacks.
func (m *marking) markExport(ctx context.Context, view *View) error {
	changed := view.nextIngestion.listChangesUntil(m.nextIngestion, newUserInterval(view.GetRange()))
	return comparison{older: view.snapshot, newer: m.snapshot, intervals: mergeIntervals(changed), visit: func(older, newer *snapshotCursor) error {
		if older != nil && !older.isFenced && !isUnchanged(older, newer) {
			item, err := older.decodeItem()
			if err != nil {
				return err
			}
			m.compaction.Keep(newReference(item, 1))
		}
		return m.scannedCount.countEntry(ctx)
	}}.visitKinds(KindRetained)
}

// newReference returns the reference of item. sign is 1 for an added entry and -1 for a removed one.
func newReference(item *Item, sign int64) values.Reference {
	var prefix [8]byte
	copy(prefix[:4], item.User[:])
	copy(prefix[4:], item.Key)
	return values.Reference{
		Address: item.Pointer.Address, Rank: uint64(item.Kind)<<63 | binary.BigEndian.Uint64(prefix[:])>>1,
		Length: int32(sign) * int32(item.Pointer.GetLength(true)),
	}
}
