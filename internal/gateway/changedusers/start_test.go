package changedusers

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// racingStorage adds the higher mark of another reader after each mark.
type racingStorage struct{ *fakeStorage }

func (s racingStorage) AddFeedMark(ctx context.Context, user wire.StorageID, mark uint64) error {
	_ = s.fakeStorage.AddFeedMark(ctx, user, mark)
	return s.fakeStorage.AddFeedMark(ctx, user, mark+1000)
}

func TestCursorThatStartsBesideAnotherReaderIsValidAndSkipsNoUser(t *testing.T) {
	feed, storage := newFakeFeed(2, func() time.Time { return time.UnixMilli(5000) })
	feed.Storage = racingStorage{storage}
	cursor := testutil.RequireValue(feed.ReadPage(t.Context(), "", 0)).Cursor
	feed.Storage = storage
	user := wire.StorageID{1}
	storage.position++
	storage.findPartition(user).changes[user] = storage.position
	if page, err := feed.ReadPage(t.Context(), cursor, 0); err != nil || len(page.Users) != 1 {
		t.Fatalf("page = %+v, %v, expected the changed user", page, err)
	}
}
