package engine

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const crashKeyCount = 20

var crashUser = wire.StorageID{1}

// newSnapshot returns a snapshot at index in which every record holds payload.
func newSnapshot(t testing.TB, partition wire.PartitionID, sinceIndex, index uint64, payload []byte) *export.Reader {
	state := State{AppliedIndex: index}
	var stream bytes.Buffer
	writer, err := export.NewWriter(&stream, export.Header{Partition: partition, SinceIndex: sinceIndex, Index: index, ReplicaState: state.encode(nil)})
	testutil.RequireNoError(t, err)
	for number := range crashKeyCount {
		record := storageapi.Record{Key: newKey(number), Revision: storageapi.NewRevision(index, 0), Value: payload}
		testutil.RequireNoError(t, writer.WriteItem(&export.Item{Kind: export.KindRecord, User: crashUser, Record: record}))
	}
	testutil.RequireNoError(t, writer.Close())
	reader, err := export.NewReader(&stream)
	testutil.RequireNoError(t, err)
	return reader
}

// runCrashWorkload flushes, compacts, restores and repairs. It returns the
// payload of each key at each applied index.
func runCrashWorkload(f *fixture) map[uint64][crashKeyCount][]byte {
	f.engine.config.MemoryBytes = 10 * values.ReferenceBytes * values.ReferenceMemoryDivisor // References then go to the disk too.
	var payloads [crashKeyCount][]byte
	history := map[uint64][crashKeyCount][]byte{0: payloads}
	for round := range 4 {
		for step := range 100 {
			number := step % (crashKeyCount >> round)
			payloads[number] = newPayload(100*round + step)
			f.put(crashUser, newKey(number), payloads[number])
			history[f.partition.GetAppliedIndex()] = payloads
		}
		index := f.partition.GetAppliedIndex()
		if round == 1 || round == 2 {
			sinceIndex := index * uint64(round-1)
			testutil.RequireNoError(f.t, f.partition.Restore(f.t.Context(), newSnapshot(f.t, f.partition.id, sinceIndex, index+50, newPayload(-round))))
			for number := range payloads {
				payloads[number] = newPayload(-round)
			}
			history[index+50] = payloads
		}
		f.reclaim()
		entry, _, err := f.partition.Get(crashUser, newKey(0))
		testutil.RequireNoError(f.t, err)
		record := storageapi.Record{Key: newKey(0), Revision: entry.Revision, Value: payloads[0]}
		testutil.RequireNoError(f.t, f.partition.Repair([]Replacement{{User: crashUser, Record: record}}))
	}
	testutil.RequireNoError(f.t, f.engine.RemovePartition(f.partition.id))
	f.reclaim()
	return history
}

type crashImage struct {
	disk *testutil.CrashableFS
	log  *memoryLog
}

// recordCrashImages returns what a power loss before each write of workload would leave.
func recordCrashImages(t *testing.T, disk *testutil.CrashableFS, log *memoryLog, workload func(*fixture)) (images []crashImage) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 0))
	recordImage := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}
			images = append(images, crashImage{log: log.clone(), disk: disk.CrashClone(crash)})
		}
		return nil
	})
	t.Run("workload", func(t *testing.T) { workload(openFixture(t, errorfs.Wrap(disk, recordImage), log)) })
	return images
}

func TestCrashAtEveryFilesystemOperationLeavesAConsistentReplica(t *testing.T) {
	var history map[uint64][crashKeyCount][]byte
	images := recordCrashImages(t, testutil.NewCrashableFS(), newMemoryLog(), func(f *fixture) { history = runCrashWorkload(f) })
	for imageIndex, image := range images {
		t.Run(strconv.Itoa(imageIndex), func(t *testing.T) {
			f := openFixture(t, image.disk, image.log)
			f.reclaim()
			for number, expected := range history[f.partition.GetAppliedIndex()] {
				f.expectPayload(crashUser, newKey(number), expected)
			}
		})
	}
}

func TestSnapshotThatDoesNotContinueTheReplicaIsRefused(t *testing.T) {
	f := newFixture(t)
	f.put(crashUser, newKey(0), newPayload(1))
	expectErrorClass(t, f.partition.Restore(t.Context(), newSnapshot(t, f.partition.id, 5, 9, newPayload(2))), wire.ErrInvalid)
	expectErrorClass(t, f.partition.Restore(t.Context(), newSnapshot(t, f.partition.id+1, 0, 9, newPayload(2))), wire.ErrInvalid)
	f.expectPayload(crashUser, newKey(0), newPayload(1))
}
