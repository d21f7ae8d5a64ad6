package engine

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const recordsPerUser = 100

func newUser(number int) (user wire.StorageID) {
	binary.BigEndian.PutUint64(user[:], uint64(number+1)*0x9e3779b97f4a7c15)
	return user
}

func (f *fixture) findWork(now time.Time, entryBudget int) (report WorkReport, expired []Item) {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.engine.Flush())
	report, err := f.partition.FindWork(f.t.Context(), WorkRequest{Now: now, EntryBudget: entryBudget, HandleExpired: func(batch []Item) error {
		expired = append(expired, batch...)
		return nil
	}})
	testutil.RequireNoError(f.t, err)
	return report, expired
}

// putUsers gives each of userCount users recordsPerUser records that expire when getExpiry says.
func (f *fixture) putUsers(userCount int, getExpiry func() int64) {
	f.update(func(transaction Transaction, revision uint64) {
		for number := range userCount * recordsPerUser {
			transaction.Put(newUser(number/recordsPerUser), newKey(number), &Entry{Revision: revision, Expiry: storageapi.Expiry{At: getExpiry()}})
		}
	})
}

func TestFindingWorkCostsWhatChanged(t *testing.T) {
	const userCount, maxEntriesPerChange = 1000, 3 * spanEntryCount
	f, now := newFixture(t), time.Now()
	f.putUsers(userCount, func() int64 { return 0 })
	photo := f.putBlobRecord(newUser(5), newKey(-1))
	f.findWork(now, math.MaxInt32)
	expectWork := func(description string, expectedCount int) WorkReport {
		t.Helper()
		report, expired := f.findWork(now, math.MaxInt32)
		if count := len(expired) + len(report.DeadUploads); count != expectedCount || report.ScannedEntryCount > expectedCount*maxEntriesPerChange {
			t.Fatalf("%s: found %d items in %d entries, expected %d items", description, count, report.ScannedEntryCount, expectedCount)
		}
		return report
	}
	expectWork("without a change", 0)
	f.put(newUser(900), newKey(-2), newPayload(1))
	f.update(func(transaction Transaction, revision uint64) {
		transaction.Put(newUser(700), newKey(-3), &Entry{Revision: revision, Expiry: storageapi.Expiry{At: now.Unix() + 60}})
	})
	expectWork("after two writes", 0)
	now = now.Add(time.Hour)
	expectWork("after the expiry", 1)
	f.put(newUser(5), newKey(-1), newPayload(1))
	if report := expectWork("after the photo was replaced", 2); report.DeadUploads[0].ID != photo {
		t.Fatalf("dead uploads = %+v, expected %s", report.DeadUploads, photo)
	}
}

// Each round has a budget of a tenth of the index, and versions expire in every span.
func TestExpiryKeepsUpWithinItsBudget(t *testing.T) {
	const userCount, roundCount, start = 1000, 100, 1000
	f, random, deletedCount := newFixture(t), rand.New(rand.NewPCG(1, 0)), 0
	f.putUsers(userCount, func() int64 { return start + random.Int64N(10*roundCount) })
	for round := range int64(roundCount) {
		_, expired := f.findWork(time.Unix(start+round, 0), userCount*recordsPerUser/10)
		f.update(func(transaction Transaction, revision uint64) {
			for _, item := range expired {
				transaction.Put(item.User, item.Key, &Entry{Revision: revision, Deleted: true})
			}
		})
		deletedCount += len(expired)
	}
	_, remaining := f.findWork(time.Unix(start+roundCount, 0), math.MaxInt32)
	for _, item := range remaining {
		if delay := start + roundCount - item.Expiry.At; delay > 15 {
			t.Fatalf("a record has waited for %d rounds, while %d were deleted", delay, deletedCount)
		}
	}
	if expectedCount := userCount * recordsPerUser / 10; deletedCount < expectedCount*9/10 {
		t.Fatalf("%d records were deleted, expected about %d", deletedCount, expectedCount)
	}
}
