package blobclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// maxComparedVolumes bounds the open volumes that ChooseVolume compares.
const maxComparedVolumes = 32

// ErrVolumeClosed means that a volume is sealed, full or without a majority. The
// caller should write the chunk to the result of SelectVolume.
var ErrVolumeClosed = errors.New("volume accepts no writes")

// ChooseVolume returns an open volume, and prefers one whose disks have not failed
// recently. It waits briefly for the controller to open one.
func (c *Client) ChooseVolume(ctx context.Context) (blobapi.VolumeID, error) {
	current, err := c.watcher.WaitForMap(ctx, mapTimeout, func(candidate *blobapi.Map) bool { return len(candidate.OpenVolumes) > 0 })
	if err != nil {
		return 0, c.explainNoOpenVolume(err)
	}
	return c.chooseOpenVolume(current.OpenVolumes).ID, nil
}

// explainNoOpenVolume wraps wire.ErrDiskFull if the controller gives that as the reason, and otherwise cause.
func (c *Client) explainNoOpenVolume(cause error) error {
	if c.watcher.areDisksFull.Load() {
		cause = wire.ErrDiskFull
	}
	return fmt.Errorf("no volume is open: %w", cause)
}

// chooseOpenVolume returns the zero Volume if volumes is empty.
func (c *Client) chooseOpenVolume(volumes []blobapi.Volume) (chosen blobapi.Volume) {
	start, maxHealthyCount := rand.IntN(max(len(volumes), 1)), -1
	for offset := 0; offset < min(len(volumes), maxComparedVolumes) && maxHealthyCount < blobapi.ReplicaCount; offset++ {
		volume := volumes[(start+offset)%len(volumes)]
		if healthyCount := c.countHealthyMembers(volume); healthyCount > maxHealthyCount {
			chosen, maxHealthyCount = volume, healthyCount
		}
	}
	return chosen
}

// countHealthyMembers counts those that have not failed a write recently.
func (c *Client) countHealthyMembers(volume blobapi.Volume) (healthyCount int) {
	now := time.Now()
	for _, member := range volume.Members {
		if member != 0 && !c.health.getDisk(member).hasFailedWrite(now) {
			healthyCount++
		}
	}
	return healthyCount
}

func (c *Client) isHealthy(volume blobapi.Volume) bool {
	return volume.IsWritable() && c.countHealthyMembers(volume) >= volume.GetMajority()
}

// SelectVolume returns the volume for the next write of an upload that has used current so far. A
// write that fails may leave a copy, so after a failure it returns only a volume whose majority has
// just answered a request without data. Otherwise it fails with ErrVolumeClosed, and may be repeated.
func (c *Client) SelectVolume(ctx context.Context, current blobapi.VolumeID, hasFailed bool) (blobapi.VolumeID, error) {
	volumes := c.watcher.GetMap()
	volume := volumes.GetVolume(current)
	if !hasFailed && c.isHealthy(volume) {
		return current, nil
	}
	// Without a better choice the upload stays, because repeating a write takes no more space.
	if other := c.chooseOpenVolume(volumes.OpenVolumes); c.isHealthy(other) || !volume.IsWritable() {
		volume = other
	}
	if !volume.IsWritable() {
		c.watcher.RequestRefresh()
		return 0, fmt.Errorf("%w: %w", ErrVolumeClosed, c.explainNoOpenVolume(wire.ErrUnavailable))
	}
	failures := callQuorum(ctx, volume, func(ctx context.Context, disk blobapi.DiskID) error {
		_, err := c.callDisk(ctx, disk, transport.LaneBulk, blobapi.MethodFindChunks, blobapi.AppendChunkIDs(volume.GetTarget(disk).Append(nil), nil))
		if wire.IsTransient(err) {
			c.health.recordFailure(disk, blobapi.MethodWriteChunk)
		}
		return err
	}, func() {})
	return volume.ID, c.classifyWriteFailures(ctx, volume, failures)
}

// WriteChunk returns nil once a majority of one generation of the volume has synced the
// chunk. It does not retain data, and is idempotent. It fails with wire.ErrConflict if the
// upload was deleted, and with ErrVolumeClosed if another volume may succeed. A failed
// call may leave a copy, so the upload must be deleted from every volume that it tried.
func (c *Client) WriteChunk(ctx context.Context, id blobapi.VolumeID, header blobapi.ChunkHeader, data []byte) error {
	if len(data) > blobapi.MaxChunkBytes || header.Index > blobapi.MaxChunkIndex {
		return fmt.Errorf("chunk %d has %d bytes, expected at most %d: %w", header.Index, len(data), blobapi.MaxChunkBytes, wire.ErrInvalid)
	}
	volume, err := c.findVolume(ctx, id)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrVolumeClosed, err)
	}
	if !volume.IsWritable() {
		return fmt.Errorf("%w: volume %s is sealed: %w", ErrVolumeClosed, id, wire.ErrUnavailable)
	}
	const maxPrefixBytes = 128
	payload := append(header.Append(volume.GetTarget(0).Append(bufferpool.Get(maxPrefixBytes + len(data))[:0])), data...)
	failures := callQuorum(ctx, volume, func(ctx context.Context, disk blobapi.DiskID) error {
		_, err := c.callDisk(ctx, disk, transport.LaneBulk, blobapi.MethodWriteChunk, payload)
		return err
	}, func() { bufferpool.Put(payload) })
	return c.classifyWriteFailures(ctx, volume, failures)
}

func (c *Client) classifyWriteFailures(ctx context.Context, volume blobapi.Volume, failures []error) error {
	if failures == nil {
		return nil
	}
	c.watcher.RequestRefresh()
	err := summarizeFailures(volume, failures, wire.ErrConflict, wire.ErrDenied, wire.ErrInvalid, wire.ErrDiskFull, wire.ErrOverloaded)
	if !wire.IsTransient(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrVolumeClosed, err)
}

// ListMemberNodes returns the nodes of a volume's remaining members, in random order.
func (c *Client) ListMemberNodes(id blobapi.VolumeID) (nodes []wire.NodeID) {
	current := c.watcher.GetMap()
	members := current.GetVolume(id).Members
	for _, slot := range rand.Perm(len(members)) {
		if disk := current.GetDisk(members[slot]); disk.Node != 0 && !disk.IsGone {
			nodes = append(nodes, disk.Node)
		}
	}
	return nodes
}

// HasOpenVolume reports whether ChooseVolume would return at once.
func (c *Client) HasOpenVolume() bool { return len(c.watcher.GetMap().OpenVolumes) > 0 }
