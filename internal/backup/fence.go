package backup

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// reapplyFences fences every user whose erasure has been requested. The key
// service itself fences the users of later requests.
func (r *jobRun) reapplyFences(ctx context.Context) error {
	r.beginPhase("fence", 0)
	var position keyapi.Position
	for {
		page, err := r.fencePage(ctx, position)
		if err != nil || len(page.StorageIDs) == 0 {
			return err
		}
		position = page.Next
	}
}

func (r *jobRun) fencePage(ctx context.Context, after keyapi.Position) (keyapi.ErasedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	page, err := r.Keys.ListErased(ctx, after)
	if err != nil {
		return page, err
	}
	return page, r.fenceUsers(ctx, page.StorageIDs)
}

// fenceUsers repeats the fences that fail with a transient error until ctx ends.
// Those sent before this node learns of a re-created partition always do.
func (r *jobRun) fenceUsers(ctx context.Context, users []wire.StorageID) error {
	for ; ; time.Sleep(retryDelay) {
		var failedUsers []wire.StorageID
		for index, err := range r.Fencer.Fence(ctx, users) {
			if wire.IsTransient(err) && ctx.Err() == nil {
				failedUsers = append(failedUsers, users[index])
			} else if err != nil {
				return err
			}
		}
		if users = failedUsers; len(users) == 0 {
			return nil
		}
	}
}
