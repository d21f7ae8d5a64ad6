package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (f *fixture) addFeedMark(number uint64) {
	f.update(func(transaction Transaction, revision uint64) {
		transaction.GetState().AddFeedMark(number, storageapi.GetEntryIndex(revision))
	})
}

// listChangedUsers reads all pages of limit users.
func (f *fixture) listChangedUsers(sinceMark uint64, limit int) (users []wire.StorageID) {
	for scan := (storageapi.ChangedUserScan{SinceMark: sinceMark, Limit: limit}); ; {
		page := testutil.RequireValue(f.partition.ScanChangedUsers(&scan))
		if page.IsExpired || len(page.Users) > limit {
			f.t.Fatalf("page after mark %d with limit %d = %+v", sinceMark, limit, page)
		}
		if users = append(users, page.Users...); !page.Scanned.HasEnd() {
			return users
		}
		scan.Users.Start = page.Scanned.End
	}
}

func TestChangedUsersMatchAModel(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	lastMarks := map[wire.StorageID]uint64{}
	for mark := uint64(1); mark <= 60; mark++ {
		f.addFeedMark(mark)
		for range random.IntN(6) {
			user, keyCount := wire.StorageID{byte(1 + random.IntN(40))}, 1+random.IntN(600)
			f.update(func(transaction Transaction, revision uint64) {
				for range keyCount {
					transaction.Put(user, newHashedKey(random.IntN(3000)), &Entry{Revision: revision, Deleted: random.IntN(4) == 0})
				}
			})
			lastMarks[user] = mark
			if random.IntN(5) == 0 {
				testutil.RequireNoError(t, f.engine.Flush())
			} else if random.IntN(20) == 0 {
				f.reopenEngine()
			}
		}
		sinceMark := mark - random.Uint64N(min(mark, 8))
		var expected []wire.StorageID
		for user, lastMark := range lastMarks {
			if lastMark >= sinceMark {
				expected = append(expected, user)
			}
		}
		slices.SortFunc(expected, wire.StorageID.Compare)
		if actual := f.listChangedUsers(sinceMark, 1+random.IntN(8)); !slices.Equal(actual, expected) {
			t.Fatalf("users after mark %d of %d = %x, expected %x", sinceMark, mark, actual, expected)
		}
	}
}

func TestChangedUsersIncludeAPurgedDeletion(t *testing.T) {
	f, now := newFixture(t), time.Now()
	f.addFeedMark(1)
	f.writeAndDelete(now, upperUser, 0, 1)
	testutil.RequireValue(f.engine.Reclaim(t.Context(), now.Add(2*DeletedNameLifetime), math.MaxInt64))
	f.update(func(transaction Transaction, _ uint64) {
		transaction.setEntryValue(KindRecord, upperUser, newHashedKey(0), nil)
	})
	f.reopenEngine()
	if actual := f.listChangedUsers(1, 10); !slices.Equal(actual, []wire.StorageID{upperUser}) {
		t.Errorf("changed users = %x, expected %x", actual, upperUser)
	}
}

func TestRemovedFeedMarksRepeatASmallPartOfTheBacklog(t *testing.T) {
	const markCount = 100_000
	var state State
	for number := uint64(1); number <= markCount; number++ {
		state.AddFeedMark(number, number)
	}
	for number := uint64(1); number <= markCount; number++ {
		if index, isKnown := state.findFeedMark(number); !isKnown || index > number || number-index > (markCount-number)/5 {
			t.Fatalf("mark %d of %d stands for index %d, and isKnown = %v", number, markCount, index, isKnown)
		}
	}
	state.Incarnation++
	if _, isKnown := state.findFeedMark(markCount); isKnown {
		t.Error("a mark of an earlier incarnation is known")
	}
}
