package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// SetHolds starts or ends a hold on users. While a user is held, its partition
// retains every record that is overwritten, deleted or expired, with its chunks.
// sequence orders the calls for one user: a partition ignores a call with a lower
// sequence than one it has applied, so a delayed release cannot end a later hold.
//
// SetHolds returns one error per user, nil once a majority has synced the change.
// It is idempotent and works on all partitions in parallel. It needs the key role
// and wire.ClusterVersion2.
func (c *Client) SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error {
	command := storageapi.Command{Kind: storageapi.CommandReleaseHold, Argument: sequence}
	if isHeld {
		command.Kind = storageapi.CommandSetHold
	}
	return c.runForUsers(ctx, command, users)
}
