package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// CreateUsers gives each new user a key and returns one state per user ID once
// a majority has synced the keys. Retries are idempotent; after an internal
// retry a user created by this call may be reported as UserExists.
func (c *Client) CreateUsers(ctx context.Context, userIDs []string) ([]keyapi.UserState, error) {
	reply, err := c.leader.Call(ctx, transport.LaneDefault, keyapi.MethodCreateUsers, keyapi.AppendUserIDs(nil, userIDs))
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	states := make([]keyapi.UserState, len(userIDs))
	for index := range states {
		states[index] = keyapi.UserState(decoder.Byte())
	}
	return states, decoder.Finish()
}

// CheckUsers describes each user ID and changes nothing. Gateways and key nodes
// may call it.
func (c *Client) CheckUsers(ctx context.Context, userIDs []string) ([]keyapi.UserInfo, error) {
	return transport.CallJSON[[]keyapi.UserInfo](ctx, c.leader, transport.LaneDefault, keyapi.MethodCheckUsers, userIDs)
}

// ListUsers returns at most limit live users in order of creation. An empty
// cursor starts a listing.
func (c *Client) ListUsers(ctx context.Context, cursor string, limit int) (keyapi.UserPage, error) {
	return transport.CallJSON[keyapi.UserPage](ctx, c.leader, transport.LaneBulk, keyapi.MethodListUsers, keyapi.ListUsersRequest{Cursor: cursor, Limit: limit})
}

// FindUserIDs returns the IDs of those of storageIDs whose users are not erased, in no particular order. The first call in a
// cluster, even without storageIDs, builds the index for that, and fails with wire.ErrUnavailable while this takes long.
// It needs wire.ClusterVersion5.
func (c *Client) FindUserIDs(ctx context.Context, storageIDs keyapi.StorageIDs) ([]string, error) {
	return transport.CallJSON[[]string](ctx, c.leader, transport.LaneBulk, keyapi.MethodFindUserIDs, storageIDs)
}
