package storageclient

import (
	"bytes"
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxConcurrentPartitionCommands bounds the commands that BroadcastDefaultsGeneration has in flight.
const maxConcurrentPartitionCommands = 256

func newDefaultsCommand(user wire.StorageID, generation int64) *storageapi.Command {
	return &storageapi.Command{Kind: storageapi.CommandSetDefaultsGeneration, Commit: storageapi.Commit{User: user}, Argument: uint64(generation)}
}

// SetDefaultsGeneration applies storageapi.CommandSetDefaultsGeneration in the partition of user. It is idempotent.
func (c *Client) SetDefaultsGeneration(ctx context.Context, user wire.StorageID, generation int64) error {
	_, err := c.runCommand(ctx, newDefaultsCommand(user, generation))
	return err
}

// BroadcastDefaultsGeneration returns nil once every partition has committed generation or a later one, so
// that no expiry by earlier default rules can commit. It continues after a failure, and returns the first.
// It waits for a split to appear in the map for as long as ctx permits.
func (c *Client) BroadcastDefaultsGeneration(ctx context.Context, generation int64) error {
	if _, err := c.placement.WaitForMap(ctx, (*placement.Map).IsComplete); err != nil {
		return err
	}
	return c.setGenerationInRange(ctx, wire.Range{}, generation)
}

func (c *Client) setGenerationInRange(ctx context.Context, users wire.Range, generation int64) error {
	var commands errgroup.Group
	commands.SetLimit(maxConcurrentPartitionCommands)
	for _, partition := range c.placement.GetMap().ListOverlapping(users) {
		commands.Go(func() error { return c.setGenerationInPartition(ctx, partition, generation) })
	}
	return commands.Wait()
}

// setGenerationInPartition addresses the last user of the partition's range. A split keeps the start of
// a range, so a partition that accepts the command still has all of it, and later children inherit the generation.
func (c *Client) setGenerationInPartition(ctx context.Context, partition *placement.Partition, generation int64) error {
	lastUser := wire.StorageID(bytes.Repeat([]byte{math.MaxUint8}, len(wire.StorageID{})))
	if partition.Range.HasEnd() {
		lastUser = getPredecessor(partition.Range.End)
	}
	_, status, err := c.getRoute(partition.Partition).enqueueCommand(newDefaultsCommand(lastUser, generation), len(lastUser)).wait(ctx, nil)
	if status == storageapi.StatusWrongRange {
		hasSplit := func(current *placement.Map) bool {
			return current.IsComplete() && current.FindPartitionID(lastUser) != partition.Partition
		}
		if _, err = c.placement.WaitForMap(ctx, hasSplit); err == nil {
			err = c.setGenerationInRange(ctx, partition.Range, generation)
		}
	}
	if errors.Is(err, storageapi.ErrDefaultsDiffer) {
		return nil
	}
	return err
}
