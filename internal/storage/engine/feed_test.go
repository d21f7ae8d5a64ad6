package engine

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// updateAt applies one stamped entry whose batch has the time now, and returns its position.
func (f *fixture) updateAt(now time.Time, apply func(transaction Transaction, revision uint64)) storageapi.Stamp {
	f.update(func(transaction Transaction, revision uint64) {
		transaction.GetState().RecordEntry(1, storageapi.GetEntryIndex(revision))
		transaction.GetState().TimeMillis = now.UnixMilli()
		apply(transaction, revision)
	})
	return f.partition.state.Stamps.Last
}

// writeAndDelete deletes the objects first to first+count-1 at the time now. The meta of each is its key.
func (f *fixture) writeAndDelete(now time.Time, user wire.StorageID, first, count int) storageapi.Stamp {
	return f.updateAt(now, func(transaction Transaction, revision uint64) {
		for number := range count {
			key, tombstone := newHashedKey(first+number), Entry{Revision: revision, Deleted: true}
			transaction.Put(user, key, &Entry{Revision: revision, Meta: key, Pointer: values.Pointer{MetaLength: uint32(len(key))}})
			testutil.RequireNoError(f.t, transaction.AddDeletedName(user, key, &tombstone, true))
			transaction.Put(user, key, &tombstone)
		}
	})
}

// expectDeletions requires expectedCount named deletions after since, or with -1 that since has expired.
func (f *fixture) expectDeletions(user wire.StorageID, since storageapi.Stamp, expectedCount int) {
	f.t.Helper()
	page := testutil.RequireValue(f.partition.ScanChanges(&storageapi.ChangeScan{User: user, Since: since, Limit: math.MaxInt}, math.MaxInt))
	if page.IsExpired != (expectedCount < 0) || len(page.Items) != max(expectedCount, 0) {
		f.t.Errorf("scan after %v has %d items and IsExpired = %v, expected %d", since, len(page.Items), page.IsExpired, expectedCount)
	}
	for _, item := range page.Items {
		if !bytes.Equal(item.GetDeletedMeta(), item.Key) {
			f.t.Fatalf("tombstone %x has the meta %x", item.Key, item.GetDeletedMeta())
		}
	}
}

func TestDeletedNamesLastThirtyDays(t *testing.T) {
	const day = 24 * time.Hour
	f, now := newFixture(t), time.Now()
	start := f.writeAndDelete(now, upperUser, 0, 0)
	f.writeAndDelete(now.Add(20*day), crashUser, 0, 1)
	afterOld := f.writeAndDelete(now, upperUser, 0, 3)
	f.writeAndDelete(now.Add(2*day), upperUser, 3, 2)
	reclaimAt := func(now time.Time) { testutil.RequireValue(f.engine.Reclaim(t.Context(), now, math.MaxInt64)) }
	f.reopenEngine()
	reclaimAt(now.Add(DeletedNameLifetime))
	f.expectDeletions(upperUser, start, 5)

	sweepAt := now.Add(DeletedNameLifetime + day + time.Second)
	if f.engine.IsReclaimDue(sweepAt.Add(-time.Hour), time.Second, math.MaxInt64) || !f.engine.IsReclaimDue(sweepAt, time.Second, math.MaxInt64) {
		t.Error("an idle engine is not due exactly when its oldest name is 31 days old")
	}
	reclaimAt(sweepAt)
	f.reopenEngine()
	f.expectDeletions(upperUser, start, -1)
	f.expectDeletions(upperUser, afterOld, 2)
	f.expectDeletions(crashUser, start, 1)
	if value := testutil.RequireValue(readValue(f.engine.database, appendRecordKey(nil, upperUser, newHashedKey(0)))); bytes.Contains(value, newHashedKey(0)) {
		t.Errorf("the old tombstone %x still has its name", value)
	}
}

func TestRepeatedDeletionDoesNotProlongAName(t *testing.T) {
	const day = 24 * time.Hour
	f, now := newFixture(t), time.Now()
	start := f.writeAndDelete(now, upperUser, 0, 0)
	f.writeAndDelete(now, upperUser, 0, 1)
	afterRepetition := f.updateAt(now.Add(20*day), func(transaction Transaction, revision uint64) {
		tombstone := Entry{Revision: revision, Deleted: true}
		testutil.RequireNoError(t, transaction.AddDeletedName(upperUser, newHashedKey(0), &tombstone, true))
		transaction.Put(upperUser, newHashedKey(0), &tombstone)
	})
	f.expectDeletions(upperUser, start, 1)
	testutil.RequireValue(f.engine.Reclaim(t.Context(), now.Add(DeletedNameLifetime+day+time.Second), math.MaxInt64))
	f.expectDeletions(upperUser, start, -1)
	f.expectDeletions(upperUser, afterRepetition, 0)
}

func TestOneUsersDeletionsExpireOnlyHerOwnCursors(t *testing.T) {
	f, now := newFixture(t), time.Now()
	start := f.writeAndDelete(now, upperUser, 0, 0)
	f.writeAndDelete(now, crashUser, 0, 1)
	afterExcess := f.writeAndDelete(now, upperUser, 0, minRetainedTombstones+1)
	f.writeAndDelete(now, upperUser, 2*minRetainedTombstones, MaxDeletedNames)
	f.reclaim()
	if f.reclaim(); f.partition.state.TombstoneHorizon <= storageapi.GetEntryIndex(start.Revision) {
		t.Fatal("the tombstones without names have not been purged")
	}
	f.expectDeletions(upperUser, start, -1)
	f.expectDeletions(upperUser, afterExcess, MaxDeletedNames)
	f.expectDeletions(crashUser, start, 1)
}

func TestDeletionOfARecordWithoutMetaExpiresEarlierCursors(t *testing.T) {
	f, now := newFixture(t), time.Now()
	start := f.updateAt(now, func(transaction Transaction, revision uint64) {
		transaction.Put(upperUser, newKey(0), &Entry{Revision: revision})
	})
	end := f.updateAt(now, func(transaction Transaction, revision uint64) {
		tombstone := Entry{Revision: revision, Deleted: true}
		testutil.RequireNoError(t, transaction.AddDeletedName(upperUser, newKey(0), &tombstone, true))
		transaction.Put(upperUser, newKey(0), &tombstone)
	})
	f.expectDeletions(upperUser, start, -1)
	f.expectDeletions(upperUser, end, 0)
}

func TestIncrementalSnapshotKeepsTheHigherNameHorizon(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		// The ages are those of the first deletions when each replica last removed names. The second are two days newer.
		senderAge, receiverAge time.Duration
		countAfterFirst        int
	}{
		"of the sender":   {senderAge: 31*day + time.Hour, countAfterFirst: 2},
		"of the receiver": {senderAge: 31*day + time.Hour, receiverAge: 34 * day, countAfterFirst: -1},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver, now := newFixture(t), newFixture(t), time.Now()
			var start, afterFirst storageapi.Stamp
			for f, age := range map[*fixture]time.Duration{sender: test.senderAge, receiver: test.receiverAge} {
				start = f.writeAndDelete(now, upperUser, 0, 0)
				afterFirst = f.writeAndDelete(now, upperUser, 0, 1)
				f.writeAndDelete(now.Add(2*day), upperUser, 1, 2)
				testutil.RequireValue(f.engine.Reclaim(t.Context(), now.Add(age), math.MaxInt64))
			}
			sender.updateAt(now, func(transaction Transaction, revision uint64) {
				repeated := Entry{Revision: revision, Deleted: true}
				testutil.RequireNoError(t, transaction.AddDeletedName(upperUser, newHashedKey(0), &repeated, true))
				transaction.Put(upperUser, newHashedKey(0), &repeated)
			})
			receiver.restoreFrom(sender, receiver.partition.GetAppliedIndex())
			receiver.expectDeletions(upperUser, start, -1)
			receiver.expectDeletions(upperUser, afterFirst, test.countAfterFirst)
		})
	}
}

func TestPositionOfAnotherLogHasExpired(t *testing.T) {
	f := newFixture(t)
	position := f.writeAndDelete(time.Now(), upperUser, 0, 0)
	f.writeAndDelete(time.Now(), upperUser, 0, 1)
	f.expectDeletions(upperUser, position, 1)
	for _, other := range []storageapi.Stamp{
		{Incarnation: 1, Term: 1, Revision: position.Revision}, {Term: 2, Revision: position.Revision}, storageapi.NewEntryStamp(0, 1, 3),
	} {
		f.expectDeletions(upperUser, other, -1)
	}
}
