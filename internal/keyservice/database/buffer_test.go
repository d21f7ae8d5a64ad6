package database

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Zero bytes make keys of different lengths equal after padding.
func TestBufferOrdersKeysAroundTheInlineLength(t *testing.T) {
	var keys [][]byte
	for length := 1; length <= inlineKeyBytes+3; length++ {
		for _, lastByte := range []byte{0, 1, 0xff} {
			keys = append(keys, append(make([]byte, length-1), lastByte))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	buffer := newWriteBuffer()
	for version := range byte(2) {
		for _, index := range rand.Perm(len(keys)) {
			buffer.setWrites(keytree.Write{Key: keys[index], Value: []byte{version}})
		}
	}
	for index, lower := range keys {
		hasKeyAndLastValue := func(write keytree.Write, key []byte) bool { return bytes.Equal(write.Key, key) && write.Value[0] == 1 }
		if listed := slices.Collect(buffer.listWrites(lower, nil)); !slices.EqualFunc(listed, keys[index:], hasKeyAndLastValue) {
			t.Fatalf("the writes from key %x are %x, expected the last ones of %x", lower, listed, keys[index:])
		}
	}
}

func TestBufferMergesPagesWithOtherKeys(t *testing.T) {
	const prefix = keytree.PageRecordPrefix
	keys := [][]byte{
		{prefix - 1}, {prefix}, {prefix, 0, 0, 0, 0}, {prefix, 0, 0, 0, 0, 0}, {prefix, 0, 0, 0, 0xff}, {prefix, 0, 0, 1}, {prefix, 0, 0, 1, 0},
		{prefix, 0, 7, 0, 3}, {prefix, 0, 0xff, 0xff, 0xff}, {prefix, 1, 0, 0, 0}, {prefix + 1, 0, 0, 0, 0},
	}
	buffer := newWriteBuffer()
	for version := range byte(2) {
		for _, index := range rand.Perm(len(keys)) {
			buffer.setWrites(keytree.Write{Key: keys[index], Value: []byte{version}})
		}
	}
	hasKeyAndLastValue := func(write keytree.Write, key []byte) bool { return bytes.Equal(write.Key, key) && write.Value[0] == 1 }
	for first, lower := range keys {
		for count, upper := range append(slices.Clone(keys[first:]), nil) {
			expected := keys[first:][:count]
			if listed := slices.Collect(buffer.listWrites(lower, upper)); !slices.EqualFunc(listed, expected, hasKeyAndLastValue) {
				t.Fatalf("the writes in [%x, %x) are %x, expected the last ones of %x", lower, upper, listed, expected)
			}
		}
		if write, found := buffer.findWrite(lower); !found || !hasKeyAndLastValue(write, lower) {
			t.Errorf("findWrite(%x) = %x, %t, expected its last write", lower, write, found)
		}
	}
}

func TestBufferKeepsTheLastWriteOfEachKeyInALargeBatch(t *testing.T) {
	var writes []keytree.Write
	expected := map[string][]byte{}
	for index := range uint32(4 * minParallelEntryCount) {
		// The keys differ only beyond their inline part.
		key := append(make([]byte, inlineKeyBytes+1), byte(rand.N(100)))
		key[0] = keytree.UserRecordPrefix + byte(index%2)
		writes = append(writes, keytree.Write{Key: key, Value: binary.BigEndian.AppendUint32(nil, index)})
		expected[string(key)] = writes[index].Value
	}
	buffer := newWriteBuffer()
	buffer.setWrites(writes...)
	for key, value := range expected {
		if write, found := buffer.findWrite([]byte(key)); !found || !bytes.Equal(write.Value, value) {
			t.Fatalf("findWrite(%x) = %x, %t, expected the value %x", key, write, found, value)
		}
	}
	if count := len(slices.Collect(buffer.listWrites(nil, nil))); count != len(expected) {
		t.Errorf("the buffer lists %d writes, expected %d", count, len(expected))
	}
}

// BenchmarkWritePages writes what epochs of 200 removals do to the six lowest levels
// of the key tree. An operation is one removal.
func BenchmarkWritePages(b *testing.B) {
	const removalCount = 200
	opened, value := openDatabase(b, b.TempDir()), make([]byte, 244)
	defer opened.Close()
	for range b.N / removalCount {
		var positions []uint32
		for range removalCount {
			for position, level := 1<<20+rand.Uint32N(1<<20), 0; level < 6; position, level = position/4, level+1 {
				positions = append(positions, position)
			}
		}
		slices.Sort(positions)
		writes := make([]keytree.Write, len(positions))
		for index, position := range positions {
			writes[index] = keytree.Write{Key: binary.BigEndian.AppendUint32([]byte{2}, position), Value: value}
		}
		testutil.RequireNoError(b, opened.Write(writes))
	}
}
