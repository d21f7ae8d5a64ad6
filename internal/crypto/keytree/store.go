package keytree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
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
	rootPrefix = 1 // Value: the shape, the wrapped subject key and, unless zero, the boundary.
	pagePrefix = 2 // Key: an interior node index. Value: a page.
	userPrefix = 3 // Key: a subject. Value: the wrapped user key.
)

// UserRecordPrefix starts the key of each user's record: a subject follows it, and
// the value is a keymem.WrappedKey.
const UserRecordPrefix = userPrefix

// PageRecordPrefix starts the key of each interior node's record: its NodeIndex follows,
// in 4 big-endian bytes.
const PageRecordPrefix = pagePrefix

const (
	subjectBytes    = len(wire.Subject{})
	rootRecordBytes = 2 + keymem.WrappedKeySize
	boundaryBytes   = 4
	pageKeyBytes    = 1 + 4
	pageEntryBytes  = 1 + keymem.WrappedKeySize
)

func encodeRootRecord(shape Shape, root keymem.WrappedKey) Write {
	value := append([]byte{shape.FanoutBits, shape.Depth}, root[:]...)
	if shape.Boundary != 0 {
		value = wire.AppendUint32(value, shape.Boundary)
	}
	return Write{Key: []byte{rootPrefix}, Value: value}
}

func decodeRootRecord(value []byte) (Shape, keymem.WrappedKey, error) {
	if len(value) != rootRecordBytes && len(value) != rootRecordBytes+boundaryBytes {
		return Shape{}, keymem.WrappedKey{}, newLengthError("root record", value)
	}
	shape := Shape{FanoutBits: value[0], Depth: value[1]}
	if len(value) > rootRecordBytes {
		shape.Boundary = binary.BigEndian.Uint32(value[rootRecordBytes:])
	}
	return shape, keymem.WrappedKey(value[2:]), shape.validate()
}

func appendPageKey(buffer []byte, nodeIndex NodeIndex) []byte {
	return wire.AppendUint32(append(buffer, pagePrefix), uint32(nodeIndex))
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
func (t *Tree) appendRemainingUsers(users []UserEntry, leaf prefixRange, removed []wire.Subject) ([]UserEntry, error) {
	encodeBound := func(prefix uint64) []byte {
		// The bound after the last leaf carries into the prefix.
		return bytes.TrimRight(binary.BigEndian.AppendUint64(nil, userPrefix<<56+prefix<<24), "\x00")
	}
	err := t.store.Scan(encodeBound(leaf.first), encodeBound(leaf.limit), func(key, value []byte) error {
		entry, err := decodeUserRecord(key, value)
		if !containsSubject(removed, entry.Subject) {
			users = append(users, entry)
		}
		return err
	})
	return users, err
}

// appendPageEntry appends one child to the record of a page, which lists its
// children in ascending order.
func (s Shape) appendPageEntry(record []byte, child *NodeEntry) []byte {
	_, childIndex := s.locateInParent(child.NodeIndex)
	return append(append(record, childIndex), child.Wrapped[:]...)
}

// decodeFrom sets the children that record lists.
func (p page) decodeFrom(record []byte) error {
	for entry := range slices.Chunk(record, pageEntryBytes) {
		if len(entry) != pageEntryBytes || int(entry[0]) >= len(p) {
			return newLengthError("page", record)
		}
		p[entry[0]] = keymem.WrappedKey(entry[1:])
	}
	return nil
}

// encodeWrites returns the records that an accepted update changes, in key order
// except for the deletions.
func (t *Tree) encodeWrites(update *Update) ([]Write, error) {
	userCount := len(update.Users) + len(update.Removed)
	writes := make([]Write, 0, 1+len(update.Nodes)+userCount)
	if update.IsRotation() {
		writes = append(writes, encodeRootRecord(update.getResultShape(), update.Root))
	}
	writes, err := t.appendPageWrites(writes, update)
	keys := make([]byte, 0, userCount*(1+subjectBytes))
	addUserWrite := func(subject wire.Subject, value []byte) {
		key := appendUserKey(keys, subject)
		keys = key[len(key):]
		writes = append(writes, Write{Key: slices.Clip(key), Value: value})
	}
	for index := range update.Users {
		addUserWrite(update.Users[index].Subject, update.Users[index].Wrapped[:])
	}
	for _, subject := range update.Removed {
		addUserWrite(subject, nil)
	}
	return writes, err
}

func (t *Tree) appendPageWrites(writes []Write, update *Update) (_ []Write, err error) {
	// A buffer holds at least one full page.
	fanout := 1 << update.Shape.FanoutBits
	bufferBytes := min(32<<10, max(len(update.Nodes), fanout)*(pageKeyBytes+pageEntryBytes))
	var buffer []byte
	var merged []NodeEntry
	for parent, children := range groupByNodeIndex(update.Nodes, update.locateParent) {
		if !update.IsRotation() { // A rotation lists every child.
			if merged, err = t.nodes.appendChildren(append(merged[:0], children...), parent); err != nil {
				return nil, err
			}
			slices.SortFunc(merged, compareNodes)
			children = merged
		}
		if cap(buffer)-len(buffer) < pageKeyBytes+len(children)*pageEntryBytes {
			buffer = make([]byte, 0, bufferBytes)
		}
		start := len(buffer)
		buffer = appendPageKey(buffer, parent)
		for index := range children {
			buffer = update.Shape.appendPageEntry(buffer, &children[index])
		}
		writes = append(writes, Write{Key: slices.Clip(buffer[start:][:pageKeyBytes]), Value: slices.Clip(buffer[start+pageKeyBytes:])})
	}
	return writes, nil
}
