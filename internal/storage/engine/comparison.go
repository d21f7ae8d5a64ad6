package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// cancellationCheckInterval is the number of entries between context checks.
const cancellationCheckInterval = 4096

// entryCounter counts the index entries that a pass has read.
type entryCounter struct {
	count int64
	pacer *iosched.Pacer
}

// countEntry counts one entry, may pause, and checks ctx once per cancellationCheckInterval entries.
func (c *entryCounter) countEntry(ctx context.Context) error {
	c.pacer.CountItem()
	if c.count++; c.count%cancellationCheckInterval != 0 {
		return nil
	}
	return ctx.Err()
}

// snapshotCursor reads the entries of one kind in a snapshot of the index.
type snapshotCursor struct {
	// entries and users are nil for an empty index.
	entries, users *pebble.Iterator
	lastPrefix     uint64
	seekKey        []byte

	// key is nil at the end of the interval. item lacks its Entry until decodeItem.
	key, value []byte
	item       Item
	// isFenced means that a fence hides the entry. Fences never hide uploads.
	isFenced bool
}

func (c *snapshotCursor) open(snapshot *pebble.Snapshot, kind EntryKind) (err error) {
	c.item.Kind = kind
	if snapshot == nil {
		return nil
	}
	openSection := func(section section) (*pebble.Iterator, error) {
		return snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(section)}, UpperBound: []byte{byte(section + 1)}})
	}
	if c.entries, err = openSection(kind.getSection()); err == nil {
		c.users, err = openSection(sectionUsers)
	}
	if err == nil && !c.users.First() {
		err = c.users.Error()
	}
	return err
}

func (c *snapshotCursor) close() (err error) {
	for _, iterator := range []*pebble.Iterator{c.entries, c.users} {
		if iterator != nil {
			err = errors.Join(err, iterator.Close())
		}
	}
	return err
}

// seekInterval moves to the first entry of interval, which must follow the previous one.
func (c *snapshotCursor) seekInterval(interval userInterval) error {
	if c.entries == nil {
		return nil
	}
	if c.seekKey == nil || c.entries.Valid() && decodeUserPrefix(c.entries.Key()) < interval.first {
		c.seekKey = binary.BigEndian.AppendUint64(append(c.seekKey[:0], byte(c.item.Kind.getSection())), interval.first)
		c.entries.SeekGE(c.seekKey)
	}
	c.lastPrefix = interval.last
	return c.loadEntry()
}

func (c *snapshotCursor) advance() error {
	c.entries.Next()
	return c.loadEntry()
}

// loadEntry reports a failed read at once, since it would otherwise look like a deletion.
func (c *snapshotCursor) loadEntry() (err error) {
	c.key = nil
	if !c.entries.Valid() || decodeUserPrefix(c.entries.Key()) > c.lastPrefix {
		return c.entries.Error()
	}
	c.key = c.entries.Key()
	if user := decodeKeyUser(c.key); user != c.item.User || c.item.Key == nil {
		c.item.User = user
		if c.isFenced, err = seekFence(c.users, user); err != nil {
			return err
		}
		c.isFenced = c.isFenced && c.item.Kind != KindUpload
	}
	c.item.Key = c.key[userKeyBytes:]
	c.value, err = c.entries.ValueAndErr()
	return err
}

func (c *snapshotCursor) decodeItem() (*Item, error) { return &c.item, c.item.decode(c.value) }

// isUnchanged reports whether both snapshots have the same entry and fence.
func isUnchanged(older, newer *snapshotCursor) bool {
	return older != nil && newer != nil && older.isFenced == newer.isFenced && bytes.Equal(older.value, newer.value)
}

// comparison reads some users in two snapshots of the index side by side.
type comparison struct {
	// older is nil for an empty index.
	older, newer *pebble.Snapshot
	// intervals ascend and do not overlap.
	intervals []userInterval
	// visit receives each key in order. The cursor of a snapshot that lacks the key is nil.
	visit func(older, newer *snapshotCursor) error
}

// visitKinds compares the entries of the kinds up to lastKind.
func (c comparison) visitKinds(lastKind EntryKind) (err error) {
	for kind := KindRecord; kind <= lastKind && err == nil; kind++ {
		var older, newer snapshotCursor
		err = errors.Join(older.open(c.older, kind), newer.open(c.newer, kind))
		for index := 0; index < len(c.intervals) && err == nil; index++ {
			err = c.visitInterval(c.intervals[index], &older, &newer)
		}
		err = errors.Join(err, older.close(), newer.close())
	}
	return err
}

func (c comparison) visitInterval(interval userInterval, older, newer *snapshotCursor) error {
	err := errors.Join(older.seekInterval(interval), newer.seekInterval(interval))
	for err == nil && (older.key != nil || newer.key != nil) {
		switch order := bytes.Compare(older.key, newer.key); {
		case order == 0:
			err = errors.Join(c.visit(older, newer), older.advance(), newer.advance())
		case newer.key == nil || older.key != nil && order < 0:
			err = errors.Join(c.visit(older, nil), older.advance())
		default:
			err = errors.Join(c.visit(nil, newer), newer.advance())
		}
	}
	return err
}
