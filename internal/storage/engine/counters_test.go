package engine

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// prepareUsageCounter stores 100,000 records of one user, and returns the step of Apply that creates her counter.
func prepareUsageCounter(t testing.TB) (createCounter func()) {
	const recordCount, metaBytes = 100_000, 120
	f := newFixture(t)
	f.update(func(transaction Transaction, revision uint64) {
		entry := Entry{Revision: revision, Meta: make([]byte, metaBytes), Pointer: values.Pointer{MetaLength: metaBytes}}
		entry.Attributes = storageapi.WriteAttributes{ModifiedMillis: 1 << 40, ContentSize: storageapi.NewContentSize(1)}
		for number := range recordCount {
			transaction.Put(upperUser, newHashedKey(number), &entry)
		}
	})
	testutil.RequireNoError(t, f.engine.Flush())
	return func() {
		f.update(func(transaction Transaction, revision uint64) {
			delete(f.partition.users, upperUser)
			if usage := testutil.RequireValue(transaction.OpenUsageCounter(upperUser, revision)); usage.ObjectBytes != recordCount {
				t.Fatalf("usage = %+v, expected %d bytes", usage, recordCount)
			}
		})
	}
}

// BenchmarkCreateUsageCounter times how long the first commit with a quota holds up the partition of a user with 100,000 records.
func BenchmarkCreateUsageCounter(b *testing.B) {
	createCounter := prepareUsageCounter(b)
	for b.Loop() {
		createCounter()
	}
}
