package storageclient

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/placement"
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

// ReleaseHolds ends the holds as SetHolds does, and then deletes what they retained. Partitions
// do that in the background too, but not once a user is held again.
func (c *Client) ReleaseHolds(ctx context.Context, users []wire.StorageID, sequence uint64) []error {
	const maxConcurrentUserCount = 64
	errs := c.SetHolds(ctx, users, false, sequence)
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentUserCount)
	for index, user := range users {
		if errs[index] == nil {
			deletions.Go(func() error {
				if err := c.deleteRetainedRecords(ctx, user); !errors.Is(err, wire.ErrErased) {
					errs[index] = err
				}
				return nil
			})
		}
	}
	_ = deletions.Wait() // errs has the errors.
	return errs
}

// GetSeenPosition returns the latest position that the partition of user has reported to c. Its Incarnation is an order.
func (c *Client) GetSeenPosition(user wire.StorageID) storageapi.PartitionPosition {
	position := c.getUserRoute(user).getSeenPosition()
	position.Incarnation = placement.GetIncarnationOrder(position.Incarnation)
	return position
}

// deleteRetainedRecords deletes nothing while user is held.
func (c *Client) deleteRetainedRecords(ctx context.Context, user wire.StorageID) error {
	const recordsPerCommit = 256
	scan := storageapi.Scan{User: user, Limit: recordsPerCommit, IsRetained: true, ToleratesDamage: true}
	for hasMore := true; hasMore; {
		page, err := c.Scan(ctx, scan)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		commit := storageapi.Commit{User: user, IgnoreConfig: true}
		for index := range page.Records {
			scan.After = page.Records[index].Key
			commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: storageapi.OperationDeleteRetained, Key: scan.After})
		}
		if _, err := c.Commit(ctx, &commit); err != nil {
			return err
		}
		hasMore = page.More
	}
	return nil
}
