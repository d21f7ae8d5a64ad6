package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// AddFeedMark applies storageapi.CommandAddFeedMark in the partition of user. It is idempotent.
func (c *Client) AddFeedMark(ctx context.Context, user wire.StorageID, mark uint64) error {
	_, err := c.runCommand(ctx, &storageapi.Command{Kind: storageapi.CommandAddFeedMark, Commit: storageapi.Commit{User: user}, Argument: mark})
	return err
}

// ScanChangedUsers returns one page from the partition in which scan.Users starts.
func (c *Client) ScanChangedUsers(ctx context.Context, scan storageapi.ChangedUserScan) (storageapi.ChangedUserPage, error) {
	reply, err := c.readUser(ctx, scan.Users.Start, storageapi.MethodScanChangedUsers, scan.Append(nil))
	if err != nil {
		return storageapi.ChangedUserPage{}, err
	}
	return storageapi.DecodeChangedUserPage(reply.body)
}
