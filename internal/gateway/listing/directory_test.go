package listing

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const albumCount, notesPerAlbum = 50, 60

// largeUser has about four times as many entries as a window of its cache holds.
type largeUser struct {
	*modelStore
	t     *testing.T
	cache *Cache
}

func newLargeUser(t *testing.T) *largeUser {
	u := &largeUser{newModelStore(500), t, NewCache(180 << 10)}
	u.supportsKeyPrefixes = true
	for index := range albumCount * notesPerAlbum {
		u.setNote(fmt.Sprintf("%02d/%04d", index%albumCount, index), true)
	}
	u.listPage(Query{MaxCount: 1})
	if u.getIndex().directory == nil {
		t.Fatal("the user has no directory")
	}
	u.scannedCount = 0
	return u
}

func (u *largeUser) getIndex() *Index { return u.cache.GetIndex(wire.StorageID{}, ViewObjects) }

// setNote stores or deletes a record whose key is a hash of name.
func (u *largeUser) setNote(name string, exists bool) {
	var entry *Entry
	if exists {
		entry = &Entry{Summary: envelope.Summary{Name: name}}
	}
	hash := sha256.Sum256([]byte(name))
	u.setRecord(string(hash[:16]), entry)
}

func (u *largeUser) listPage(query Query) Page {
	page := testutil.RequireValue(u.getIndex().List(u.t.Context(), u, query))
	testutil.RequireNoError(u.t, checkPage(page, query, u.listExpected(query)))
	return page
}

func TestRandomPrefixesOfLargeUserDoNotRescan(t *testing.T) {
	u := newLargeUser(t)
	for _, album := range rand.New(rand.NewPCG(1, 0)).Perm(albumCount) {
		if page := u.listPage(Query{Prefix: fmt.Sprintf("%02d/", album), Delimiter: "/", MaxCount: 1000}); page.Truncated {
			t.Fatalf("album %d is truncated after %d entries", album, page.GetEntryCount())
		}
	}
	if limit := 3 * albumCount * notesPerAlbum; u.scannedCount > limit {
		t.Errorf("the listings read %d records, expected at most %d", u.scannedCount, limit)
	}
}

func TestDirectoryForgetsDeletedRecords(t *testing.T) {
	u := newLargeUser(t)
	const pageSize = 30
	for isTruncated := true; isTruncated; {
		page := u.listPage(Query{MaxCount: pageSize})
		for index := range page.GetEntryCount() {
			u.setNote(page.GetName(index), false)
		}
		isTruncated = page.Truncated
	}
	if limit := 12 * albumCount * notesPerAlbum; len(u.entries) > 0 || u.selectedCount > limit {
		t.Errorf("%d entries remain, and the listings named %d prefixes, expected 0 and at most %d", len(u.entries), u.selectedCount, limit)
	}
}

func TestDirectoryDividesGrownSegment(t *testing.T) {
	u := newLargeUser(t)
	for index := range maxSegmentPrefixCount + 1 {
		u.setNote(fmt.Sprintf("log/%04d", index), true)
	}
	query := Query{AfterName: "log/0300", MaxCount: 1}
	u.listPage(query)
	u.scannedCount = 0
	if u.listPage(query); u.scannedCount > 2*rebuiltEntriesPerSegment {
		t.Errorf("the second listing read %d records, expected at most %d", u.scannedCount, 2*rebuiltEntriesPerSegment)
	}
}

// TestDirectoryKeepsRecordsWrittenDuringRebuild runs a second listing, which adds a new record to the directory, between
// the snapshot of the first and its rebuild of the same segments.
func TestDirectoryKeepsRecordsWrittenDuringRebuild(t *testing.T) {
	u := newLargeUser(t)
	index, query := u.getIndex(), Query{Prefix: "07/", MaxCount: 1000}
	selected := testutil.RequireValue(index.listOrSelect(t.Context(), u, &query, query.MaxCount, new(Page)))
	loaded := testutil.RequireValue(index.loadSelection(t.Context(), u, &query, selected))
	u.setNote("07/new", true)
	u.listPage(Query{Prefix: "30/", MaxCount: 1})
	index.rebuildSegments(t.Context(), selected, &loaded)
	u.listPage(query)
}

func TestDirectoryMatchesModelUnderChanges(t *testing.T) {
	u, random := newLargeUser(t), rand.New(rand.NewPCG(2, 0))
	u.pageRecordCount = 200
	u.beforeScan = func() error {
		album, exists := random.IntN(albumCount), random.IntN(2) == 0
		for index := range random.IntN(notesPerAlbum) {
			u.setNote(fmt.Sprintf("%02d/%04d", album, album+albumCount*index), exists)
		}
		return nil
	}
	for range 100 {
		name := fmt.Sprintf("%02d/%04d", random.IntN(albumCount), random.IntN(albumCount*notesPerAlbum))
		u.listPage(Query{Prefix: name[:random.IntN(4)], AfterName: name[:random.IntN(8)], Delimiter: "/"[:random.IntN(2)], MaxCount: 1 + random.IntN(200)})
	}
}

func TestConcurrentListingsOfLargeUserSeeEarlierWrites(t *testing.T) {
	u := newLargeUser(t)
	var writers sync.WaitGroup
	for writerIndex := range 8 {
		writers.Go(func() {
			for index := range 20 {
				name := fmt.Sprintf("%02d/%04d", writerIndex, writerIndex+albumCount*index)
				for expectedCount := range 2 {
					u.setNote(name, expectedCount == 1)
					page, err := u.getIndex().List(t.Context(), u, Query{Prefix: name, MaxCount: 1})
					if err != nil || page.GetEntryCount() != expectedCount {
						t.Errorf("listing of %s has %d entries and error %v, expected %d", name, page.GetEntryCount(), err, expectedCount)
					}
				}
			}
		})
	}
	writers.Wait()
}
