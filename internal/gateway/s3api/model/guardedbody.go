package model

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// GuardedBody is an encoded response that has data of Users.
type GuardedBody struct {
	Bytes []byte
	Users []string
	// IsForAdmin admits suspended users and deleted buckets.
	IsForAdmin bool
}

// OpenedUsers collects the users whose keys a request has used. It is safe for concurrent use.
type OpenedUsers struct {
	mutex    sync.Mutex
	isOpened map[string]bool
}

type openedUsersKey struct{}

// WithOpenedUsers returns a context for which RecordOpenedUser adds to users.
func WithOpenedUsers(ctx context.Context, users *OpenedUsers) context.Context {
	return context.WithValue(ctx, openedUsersKey{}, users)
}

// RecordOpenedUser does nothing unless ctx derives from a result of WithOpenedUsers.
func RecordOpenedUser(ctx context.Context, userID string) {
	if users, isCollected := ctx.Value(openedUsersKey{}).(*OpenedUsers); isCollected {
		users.mutex.Lock()
		defer users.mutex.Unlock()
		if users.isOpened == nil {
			users.isOpened = map[string]bool{}
		}
		users.isOpened[userID] = true
	}
}

// ListUsers accepts nil.
func (u *OpenedUsers) ListUsers() []string {
	if u == nil {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Collect(maps.Keys(u.isOpened))
}
