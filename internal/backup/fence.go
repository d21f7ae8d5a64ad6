package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (r *jobRun) reapplyFences(ctx context.Context, ranges []wire.Range) error {
	r.beginPhase("fence", 0)
	return ReapplyUserState(ctx, r.Keys, r.Fencer, wire.JoinRanges(ranges...))
}

// ReapplyUserState commits to the partitions of ranges everything that the key service
// requires of them for a user. Every new incarnation of a partition, restored or
// recovered, passes through here before it serves. The key service itself sends what
// is requested later.
func ReapplyUserState(ctx context.Context, keys KeyService, fencer Fencer, ranges []wire.Range) error {
	isOutside := func(user wire.StorageID) bool {
		return !slices.ContainsFunc(ranges, func(users wire.Range) bool { return users.Contains(user) })
	}
	if err := reapplyHolds(ctx, keys, fencer, isOutside); err != nil {
		return err
	}
	var position keyapi.FeedPosition
	for {
		pageContext, cancel := context.WithTimeout(ctx, stallTimeout)
		page, err := keys.ListErased(pageContext, position)
		if err == nil {
			err = repeatForUsers(pageContext, slices.DeleteFunc(slices.Clone(page.StorageIDs), isOutside), fencer.Fence)
		}
		if cancel(); err != nil || len(page.StorageIDs) == 0 {
			return err
		}
		position = page.Next
	}
}

// reapplyHolds also repeats releases, which a surviving replica may have missed.
func reapplyHolds(ctx context.Context, keys KeyService, fencer Fencer, isOutside func(wire.StorageID) bool) error {
	for cursor := ""; ; {
		pageContext, cancel := context.WithTimeout(ctx, stallTimeout)
		page, err := keys.ListHeld(pageContext, cursor)
		for isHeld, users := range map[bool][]wire.StorageID{true: page.Held, false: page.Released} {
			if users = slices.DeleteFunc(users, isOutside); err == nil && len(users) > 0 {
				err = repeatForUsers(pageContext, users, func(ctx context.Context, users []wire.StorageID) []error {
					return fencer.SetHolds(ctx, users, isHeld, page.Sequence)
				})
			}
		}
		cancel()
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

// repeatForUsers repeats command for the users for whom it fails with a transient error,
// until ctx ends. It always does before this node learns of a new incarnation. A fenced user needs no command.
func repeatForUsers(ctx context.Context, users []wire.StorageID, command func(context.Context, []wire.StorageID) []error) error {
	for ; ; time.Sleep(retryDelay) {
		var failedUsers []wire.StorageID
		for index, err := range command(ctx, users) {
			if wire.IsTransient(err) && ctx.Err() == nil {
				failedUsers = append(failedUsers, users[index])
			} else if err != nil && !errors.Is(err, wire.ErrErased) {
				return err
			}
		}
		if users = failedUsers; len(users) == 0 {
			return nil
		}
	}
}
