package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func newSizedEntry(revision uint64, sizeBytes int64) *Entry {
	const metaBytes = 120
	return &Entry{
		Revision: revision, Meta: make([]byte, metaBytes), Pointer: values.Pointer{MetaLength: metaBytes},
		Attributes: storageapi.WriteAttributes{ModifiedMillis: 1 << 40, ContentSize: storageapi.NewContentSize(sizeBytes)},
	}
}

// putSizedRecords gives upperUser recordCount records of one byte.
func (f *fixture) putSizedRecords(recordCount int) {
	f.update(func(transaction Transaction, revision uint64) {
		for number := range recordCount {
			transaction.Put(upperUser, newHashedKey(number), newSizedEntry(revision, 1))
		}
	})
	testutil.RequireNoError(f.t, f.engine.Flush())
}

func TestUsageCounterIsBuiltInStepsBetweenWrites(t *testing.T) {
	const recordCount, stepRecordCount = 100, 7
	f, random, sizes := newFixture(t), rand.New(rand.NewPCG(1, 0)), map[int]int64{}
	f.putSizedRecords(recordCount)
	for number := range recordCount {
		sizes[number] = 1
	}
	stepCount := 0
	for counter := (UsageCounter{lastKey: []byte{0}}); !counter.IsComplete(); stepCount++ {
		f.update(func(transaction Transaction, revision uint64) {
			counter = testutil.RequireValue(transaction.OpenUsageCounter(upperUser, revision, stepRecordCount))
			for range 30 {
				number, sizeBytes := random.IntN(recordCount*3/2), random.Int64N(4)
				entry := newSizedEntry(revision, sizeBytes)
				if sizes[number] = sizeBytes; sizeBytes == 0 {
					entry = &Entry{Revision: revision, Deleted: true}
				}
				testutil.RequireNoError(t, transaction.PutCounted(upperUser, newHashedKey(number), entry))
			}
		})
		var expectedBytes int64
		for _, sizeBytes := range sizes {
			expectedBytes += sizeBytes
		}
		if usage := testutil.RequireValue(f.partition.GetUsage(upperUser)); usage.ObjectBytes != expectedBytes || usage.HasCounter != counter.IsComplete() {
			t.Fatalf("usage after step %d = %+v, expected %d bytes", stepCount, usage, expectedBytes)
		}
	}
	if stepCount < recordCount/stepRecordCount {
		t.Errorf("%d steps have counted about %d records, expected at most %d in each", stepCount, recordCount, stepRecordCount)
	}
}

// BenchmarkCountUsageStep times how long one commit with a quota holds up the partition of a user with 100,000 records.
func BenchmarkCountUsageStep(b *testing.B) {
	f := newFixture(b)
	f.putSizedRecords(100_000)
	for b.Loop() {
		f.update(func(transaction Transaction, revision uint64) {
			if counter := testutil.RequireValue(transaction.OpenUsageCounter(upperUser, revision, 2048)); counter.IsComplete() {
				delete(f.partition.users, upperUser)
			}
		})
	}
}
