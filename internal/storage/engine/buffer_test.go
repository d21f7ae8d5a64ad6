package engine

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestWriteBufferMatchesAMap(t *testing.T) {
	type version struct {
		value    []byte
		logIndex uint64
	}
	random := rand.New(rand.NewPCG(1, 2))
	buffer, model := newWriteBuffer(bufferCounts{}), make(map[string]version)
	drawUser := func() wire.StorageID { return wire.StorageID{byte(random.IntN(1 + random.IntN(60)))} }
	for step := range 8000 {
		logIndex := uint64(10 + step/3)
		key := appendRecordKey(nil, drawUser(), newKey(random.IntN(1+random.IntN(100))))
		// A purge removes a key, and the removal of a name stores an old revision.
		var value []byte
		if kind := random.IntN(10); kind > 0 {
			value = wire.AppendUvarint(nil, storageapi.NewRevision(logIndex-uint64(5*(kind/9)), 0))
			value = append(value, bytes.Repeat([]byte{byte(step)}, 1<<random.IntN(1+random.IntN(19)))...)
		}
		buffer.set(key, value, logIndex)
		model[string(key)] = version{value, logIndex}
		if step%8 != 0 {
			continue
		}
		sinceIndex := uint64(random.IntN(int(logIndex)))
		reader := &cursor{user: drawUser(), minRevision: getMinRevision(sinceIndex)}
		lower := appendRecordKey(nil, reader.user, nil)
		found := make(map[string][]byte)
		for _, pair := range buffer.appendRange(nil, reader, lower, slices.Concat(lower, keyUpperBound)) {
			// A removal up to sinceIndex hides nothing that the scan would return.
			if len(pair.value) > 0 || model[string(pair.key)].logIndex > sinceIndex {
				found[string(pair.key)] = pair.value
			}
		}
		expected := make(map[string][]byte)
		for key, current := range model {
			isChanged := current.logIndex > sinceIndex && (len(current.value) == 0 || decodeRevision(current.value) >= reader.minRevision)
			if isChanged && decodeKeyUser([]byte(key)) == reader.user {
				expected[key] = current.value
			}
		}
		if !maps.EqualFunc(found, expected, bytes.Equal) {
			t.Fatalf("step %d: a scan after index %d found %d changes, expected %d", step, sinceIndex, len(found), len(expected))
		}
	}
	for key, current := range model {
		if value, exists := buffer.get([]byte(key)); !exists || !bytes.Equal(value, current.value) {
			t.Fatalf("key %x has a value of %d bytes, expected %d", key, len(value), len(current.value))
		}
	}
}

func TestHashTableKeepsValuesWithEqualHashes(t *testing.T) {
	const valueCount, hashCount = 500, 7
	table := newHashTable[int](0)
	findValue := func(value int) (uint32, *hashSlot[int]) {
		hash := shortenHash(uint64(value%hashCount) << 40)
		return hash, table.findSlot(hash, func(candidate int) bool { return candidate == value })
	}
	for value := range valueCount {
		hash, slot := findValue(value)
		if slot.hash != 0 {
			t.Fatalf("value %d was found before its insertion", value)
		}
		table.fillSlot(slot, hash, value)
	}
	for value := range valueCount {
		if _, slot := findValue(value); slot.hash == 0 || slot.value != value {
			t.Fatalf("the slot of value %d is %+v", value, *slot)
		}
	}
}

// A listing of a busy user used to read all of that user's buffered changes, and then to start a flush.
func TestScanForRecentChangesReadsOnlyThose(t *testing.T) {
	f := newFixture(t)
	for number := range 2 * maxBufferedChangesPerScan {
		f.put(crashUser, newKey(number), []byte{1})
	}
	const changeCount = 3
	_, reader, err := f.partition.startScan(&storageapi.Scan{
		User: crashUser, Since: storageapi.PartitionPosition{Index: f.partition.GetAppliedIndex() - changeCount},
	})
	if err != nil || len(reader.buffered) != changeCount || reader.candidateCount != changeCount {
		t.Fatalf("the scan has %+v and error %v, expected %d changes and candidates", reader, err, changeCount)
	}
}

func BenchmarkPut(b *testing.B) {
	f := newFixture(b)
	random := rand.New(rand.NewPCG(1, 2))
	key, entry := newKey(0), Entry{Meta: make([]byte, 80)}
	entry.Pointer.MetaLength = uint32(len(entry.Meta))
	b.ReportAllocs()
	for range b.N / 16 {
		f.update(func(transaction Transaction, revision uint64) {
			for range 16 {
				user := wire.StorageID{byte(random.Uint32()), byte(random.IntN(80))}
				key[0], entry.Revision = byte(random.IntN(16)), revision
				transaction.Put(user, key, &entry)
			}
		})
	}
}
