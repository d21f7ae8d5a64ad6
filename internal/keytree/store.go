package keytree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/wire"
)

// Store reads the tree's records. It must be safe for concurrent use. The tree
// owns every key whose first byte is 1, 2 or 3.
type Store interface {
	// Get appends the value of key to destination.
	Get(destination, key []byte) (value []byte, found bool, err error)
	// Scan visits the records in [lower, upper) in key order, and stops at the
	// first error. The arguments of visit are valid only during the call.
	Scan(lower, upper []byte, visit func(key, value []byte) error) error
}

// Write sets a record or, if Value is nil, deletes it.
type Write struct{ Key, Value []byte }

// The first byte of a record's key. A new format takes a new prefix.
const (
	rootPrefix = 1 // Value: the shape and the wrapped subject key.
	pagePrefix = 2 // Key: an interior position. Value: a page.
	userPrefix = 3 // Key: a subject. Value: the wrapped user key.
)

// UserRecordPrefix starts the key of each user's record: a subject follows it, and
// the value is a keymem.WrappedKey.
const UserRecordPrefix = userPrefix

const (
	subjectBytes    = len(wire.Subject{})
	rootRecordBytes = 2 + keymem.WrappedKeySize
	pageEntryBytes  = 1 + keymem.WrappedKeySize
)

func encodeRootRecord(shape Shape, root keymem.WrappedKey) Write {
	return Write{Key: []byte{rootPrefix}, Value: append([]byte{shape.FanoutBits, shape.Depth}, root[:]...)}
}

func decodeRootRecord(value []byte) (Shape, keymem.WrappedKey, error) {
	if len(value) != rootRecordBytes {
		return Shape{}, keymem.WrappedKey{}, newLengthError("root record", value)
	}
	shape := Shape{FanoutBits: value[0], Depth: value[1]}
	return shape, keymem.WrappedKey(value[2:]), shape.validate()
}

func encodePageKey(position Position) []byte {
	return binary.BigEndian.AppendUint32([]byte{pagePrefix}, uint32(position))
}

func appendUserKey(buffer []byte, subject wire.Subject) []byte {
	return append(append(buffer, userPrefix), subject[:]...)
}

func decodeUserRecord(key, value []byte) (UserEntry, error) {
	if len(key) != 1+subjectBytes || len(value) != keymem.WrappedKeySize {
		return UserEntry{}, newLengthError("user record", value)
	}
	return UserEntry{Subject: wire.Subject(key[1:]), Wrapped: keymem.WrappedKey(value)}, nil
}

func newLengthError(name string, value []byte) error {
	return fmt.Errorf("key tree %s of %d bytes is malformed: %w", name, len(value), wire.ErrCorrupt)
}

func (t *Tree) readUser(subject wire.Subject) (entry UserEntry, found bool, err error) {
	key := appendUserKey(make([]byte, 0, 1+subjectBytes+keymem.WrappedKeySize), subject)
	value, found, err := t.store.Get(key[len(key):], key)
	if err != nil || !found {
		return UserEntry{}, false, err
	}
	entry, err = decodeUserRecord(key, value)
	return entry, err == nil, err
}

// appendRemainingUsers appends the users of leaf that are not in removed, which is sorted.
func (t *Tree) appendRemainingUsers(users []UserEntry, leaf Position, removed []wire.Subject) ([]UserEntry, error) {
	encodeBound := func(leaf Position) []byte {
		// The bound after the last leaf carries into the prefix.
		offset := uint64(leaf-t.shape.firstPosition(t.shape.Depth)) << (56 - t.shape.pathBits())
		return bytes.TrimRight(binary.BigEndian.AppendUint64(nil, userPrefix<<56+offset), "\x00")
	}
	err := t.store.Scan(encodeBound(leaf), encodeBound(leaf+1), func(key, value []byte) error {
		entry, err := decodeUserRecord(key, value)
		if _, isRemoved := slices.BinarySearchFunc(removed, entry.Subject, compareSubjects); !isRemoved {
			users = append(users, entry)
		}
		return err
	})
	return users, err
}

// A page holds the children of an interior node: for each, in ascending order,
// its index and its wrapped key.
type page []byte

func (p page) search(childIndex byte) (offset int, found bool) {
	if offset = int(childIndex) * pageEntryBytes; offset < len(p) && p[offset] == childIndex {
		return offset, true // In a full page, each step of a search would miss the CPU cache.
	}
	index, found := sort.Find(len(p)/pageEntryBytes, func(index int) int {
		return int(childIndex) - int(p[index*pageEntryBytes])
	})
	return index * pageEntryBytes, found
}

func (p page) findChild(childIndex byte) (keymem.WrappedKey, bool) {
	offset, found := p.search(childIndex)
	if !found {
		return keymem.WrappedKey{}, false
	}
	return keymem.WrappedKey(p[offset+1:]), true
}

// setChild adds or replaces a child. It may modify p in place.
func (p page) setChild(childIndex byte, wrapped keymem.WrappedKey) page {
	offset, found := p.search(childIndex)
	if !found {
		p = slices.Insert(p, offset, make(page, pageEntryBytes)...)
	}
	p[offset] = childIndex
	copy(p[offset+1:], wrapped[:])
	return p
}

func (p page) listChildren(shape Shape, parent Position) iter.Seq[NodeEntry] {
	return func(yield func(NodeEntry) bool) {
		for entry := range slices.Chunk(p, pageEntryBytes) {
			if !yield(NodeEntry{Position: shape.locateChild(parent, entry[0]), Wrapped: keymem.WrappedKey(entry[1:])}) {
				return
			}
		}
	}
}

// loadPage returns the immutable page of an interior position, which is empty
// if the node does not exist. Loaded pages are never evicted: a full tree of
// DefaultShape has 68 MB of them.
func (t *Tree) loadPage(position Position) (page, error) {
	if cached := t.pages[position].Load(); cached != nil {
		return *cached, nil
	}
	value, _, err := t.store.Get(nil, encodePageKey(position))
	if err != nil {
		return nil, err
	}
	if len(value)%pageEntryBytes != 0 {
		return nil, newLengthError("page", value)
	}
	t.pages[position].CompareAndSwap(nil, (*page)(&value))
	return *t.pages[position].Load(), nil
}

// findNode returns the wrapped key of a non-root node.
func (t *Tree) findNode(position Position) (wrapped keymem.WrappedKey, found bool, err error) {
	parent, childIndex := t.shape.locateInParent(position)
	parentPage, err := t.loadPage(parent)
	wrapped, found = parentPage.findChild(childIndex)
	return wrapped, found, err
}
