package changedusers

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

type fakePartition struct {
	users  wire.Range
	isDown bool
	// marks maps each mark to its position, and changes each user to that of the last change.
	marks   map[uint64]int
	changes map[wire.StorageID]int
	highest uint64
}

// fakeStorage has one log position for all partitions.
type fakeStorage struct {
	mutex      sync.Mutex
	partitions []*fakePartition
	position   int
}

func newFakeFeed(partitionCount int, getTime func() time.Time) (*Feed, *fakeStorage) {
	storage := new(fakeStorage)
	for index := range partitionCount {
		users := wire.GetInitialRange(wire.PartitionID(index), partitionCount)
		storage.partitions = append(storage.partitions, &fakePartition{users: users, marks: map[uint64]int{}, changes: map[wire.StorageID]int{}})
	}
	findUserIDs := func(_ context.Context, users keyapi.StorageIDs) ([]string, error) {
		return sliceutil.Map(users, func(user wire.StorageID) string { return string(user[:]) }), nil
	}
	return &Feed{Storage: storage, FindUserIDs: findUserIDs, GetTime: getTime}, storage
}

func (s *fakeStorage) findPartition(user wire.StorageID) *fakePartition {
	return s.partitions[slices.IndexFunc(s.partitions, func(p *fakePartition) bool { return p.users.Contains(user) })]
}

func (s *fakeStorage) ListPartitions() []*placement.Partition {
	return sliceutil.Map(s.partitions, func(p *fakePartition) *placement.Partition {
		listed := new(placement.Partition)
		listed.Range = p.users
		return listed
	})
}

func (s *fakeStorage) AddFeedMark(_ context.Context, user wire.StorageID, mark uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p := s.findPartition(user); mark > p.highest {
		p.marks[mark], p.highest = s.position, mark
	}
	return nil
}

func (s *fakeStorage) ScanChangedUsers(_ context.Context, scan storageapi.ChangedUserScan) (storageapi.ChangedUserPage, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.findPartition(scan.Users.Start)
	if p.isDown {
		return storageapi.ChangedUserPage{}, wire.ErrUnavailable
	}
	page := storageapi.ChangedUserPage{Scanned: scan.Users.Intersect(p.users), HighestMark: p.highest, IsExpired: scan.SinceMark > p.highest}
	since := 0
	for mark, position := range p.marks {
		if mark <= scan.SinceMark {
			since = max(since, position)
		}
	}
	for user, position := range p.changes {
		if position > since && scan.SinceMark != 0 && page.Scanned.Contains(user) {
			page.Users = append(page.Users, user)
		}
	}
	slices.SortFunc(page.Users, wire.StorageID.Compare)
	page.Truncate(scan.Limit)
	return page, nil
}

// Two readers share 200 partitions that fail in large numbers, under a clock that jumps in both directions.
func TestReadersMissNoUser(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	feed, storage := newFakeFeed(200, func() time.Time { return time.UnixMilli(random.Int64N(1 << 42)) })
	var cursors [2]string
	undelivered := [2]map[string]bool{{}, {}}
	readPage := func(reader int) (hasMore bool) {
		page := testutil.RequireValue(feed.ReadPage(t.Context(), cursors[reader], 0))
		for _, userID := range page.Users {
			delete(undelivered[reader], userID)
		}
		if cursors[reader] = page.Cursor; len(page.Cursor) > 1024 || len(page.Users) > maxPageUserCount || !page.HasMore && len(undelivered[reader]) > 0 {
			t.Fatalf("the page has %d users and a cursor of %d bytes, and %d users are undelivered", len(page.Users), len(page.Cursor), len(undelivered[reader]))
		}
		return page.HasMore
	}
	readPage(0)
	readPage(1)
	for range 60 {
		for range []int{0, 3, 50, 7000}[random.IntN(4)] {
			var user wire.StorageID
			binary.BigEndian.PutUint16(user[:], uint16(1+random.IntN(math.MaxUint16)))
			storage.position++
			storage.findPartition(user).changes[user] = storage.position
			undelivered[0][string(user[:])], undelivered[1][string(user[:])] = true, true
		}
		downPercentage := []int{0, 0, 2, 30}[random.IntN(4)]
		for _, p := range storage.partitions[1:] {
			p.isDown = random.IntN(100) < downPercentage
		}
		readPage(random.IntN(2))
	}
	for _, p := range storage.partitions {
		p.isDown = false
	}
	for reader := range cursors {
		for pageCount := 0; readPage(reader); pageCount++ {
			if pageCount > 100 {
				t.Fatalf("reader %d does not reach the end of the feed", reader)
			}
		}
	}
}

func TestUnavailablePartitionDelaysOnlyItsUsers(t *testing.T) {
	feed, storage := newFakeFeed(2, time.Now)
	cursorText, lower, upper := testutil.RequireValue(feed.ReadPage(t.Context(), "", 0)).Cursor, wire.StorageID{1}, wire.StorageID{0xff}
	for _, step := range []struct {
		isLowerDown bool
		expected    wire.StorageID
	}{{true, upper}, {true, upper}, {false, lower}} {
		storage.position++
		storage.partitions[0].changes[lower], storage.partitions[1].changes[upper] = 1, storage.position
		storage.partitions[0].isDown = step.isLowerDown
		page := testutil.RequireValue(feed.ReadPage(t.Context(), cursorText, 0))
		if cursorText = page.Cursor; !slices.Equal(page.Users, []string{string(step.expected[:])}) || !page.HasMore {
			t.Fatalf("page = %+v, expected user %x and HasMore", page, step.expected)
		}
	}
}

func TestPassesContinueWhileManyScatteredPartitionsAreUnavailable(t *testing.T) {
	const usersPerPartition = 300 // The users that a pass repeats fill more than a page.
	feed, storage := newFakeFeed(100, time.Now)
	cursorText := testutil.RequireValue(feed.ReadPage(t.Context(), "", 0)).Cursor
	for round := range 3 {
		undelivered := map[string]bool{}
		for index, p := range storage.partitions {
			p.isDown = index%2 == 1
			for number := 0; number < usersPerPartition && !p.isDown; number++ {
				user := p.users.Start
				binary.BigEndian.PutUint16(user[len(user)-2:], uint16(1+round*usersPerPartition+number))
				storage.position++
				p.changes[user], undelivered[string(user[:])] = storage.position, true
			}
		}
		for pageCount := 0; len(undelivered) > 0; pageCount++ {
			page := testutil.RequireValue(feed.ReadPage(t.Context(), cursorText, 0))
			if cursorText = page.Cursor; pageCount > 20 || len(cursorText) > 1024 {
				t.Fatalf("round %d: %d users are undelivered after %d pages, and the cursor has %d bytes", round, len(undelivered), pageCount, len(cursorText))
			}
			for _, userID := range page.Users {
				delete(undelivered, userID)
			}
		}
	}
}

func TestWaitingReaderStartsFivePassesASecond(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		feed, storage := newFakeFeed(1, time.Now)
		cursorText, startedAt := testutil.RequireValue(feed.ReadPage(t.Context(), "", 0)).Cursor, time.Now()
		for range 5 {
			storage.position++
			storage.partitions[0].changes[wire.StorageID{1}] = storage.position
			cursorText = testutil.RequireValue(feed.ReadPage(t.Context(), cursorText, time.Minute)).Cursor
		}
		if elapsed := time.Since(startedAt); elapsed != time.Second {
			t.Errorf("five passes took %s, expected 1s", elapsed)
		}
	})
}

func TestForgedCursorChangesNoMark(t *testing.T) {
	feed, storage := newFakeFeed(2, time.Now)
	valid := testutil.RequireValue(feed.ReadPage(t.Context(), "", 0)).Cursor
	marks := maps.Clone(storage.partitions[0].marks)
	storage.partitions[1].isDown = true
	parsed, none, err := parseCursor(valid)
	testutil.RequireNoError(t, err)
	forged := formatCursor(parsed.replaceSegment(segment{storage.partitions[1].users, math.MaxUint64}), none)
	for text, expected := range map[string]error{
		forged: wire.ErrUnavailable, formatCursor(cursor{{mark: math.MaxUint64}}, none): model.ErrCursorExpired,
		valid[:len(valid)-2]: errInvalidCursor, "!": errInvalidCursor, formatCursor(cursor{{}}, none): errInvalidCursor,
	} {
		if _, err := feed.ReadPage(t.Context(), text, 0); !errors.Is(err, expected) || !maps.Equal(marks, storage.partitions[0].marks) {
			t.Errorf("cursor %q got %v and left the marks %v, expected %v and %v", text, err, storage.partitions[0].marks, expected, marks)
		}
	}
}
