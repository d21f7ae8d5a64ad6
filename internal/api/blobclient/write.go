package blobclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// maxComparedVolumes bounds the open volumes that ChooseVolume compares.
const maxComparedVolumes = 32

// ErrVolumeClosed means that a volume is sealed, full or without a majority. The
// caller should write the chunk to another volume.
var ErrVolumeClosed = errors.New("volume accepts no writes")

// ChooseVolume returns an open volume that is not in excluded, and prefers one whose
// disks have not failed recently. It waits briefly for the controller to open one.
func (c *Client) ChooseVolume(ctx context.Context, excluded ...blobapi.VolumeID) (blobapi.VolumeID, error) {
	var chosen blobapi.VolumeID
	timeout := mapTimeout
	if len(excluded) > 0 && len(c.watcher.GetMap().OpenVolumes) > 0 {
		timeout = staleMapTimeout // Full disks leave their volumes open, and must give a quick refusal.
	}
	current, err := c.watcher.WaitForMap(ctx, timeout, func(candidate *blobapi.Map) bool {
		chosen = c.chooseOpenVolume(candidate.OpenVolumes, excluded)
		return chosen != 0
	})
	if err != nil {
		return 0, fmt.Errorf("%d volumes are open and %d were tried; the blob disks may be full or down: %w", len(current.OpenVolumes), len(excluded), err)
	}
	return chosen, nil
}

func (c *Client) chooseOpenVolume(volumes []blobapi.Volume, excluded []blobapi.VolumeID) (chosen blobapi.VolumeID) {
	start, now, minFailedCount := rand.IntN(max(len(volumes), 1)), time.Now(), blobapi.ReplicaCount+1
	for offset := 0; offset < min(len(volumes), maxComparedVolumes+len(excluded)) && minFailedCount > 0; offset++ {
		volume := volumes[(start+offset)%len(volumes)]
		if slices.Contains(excluded, volume.ID) {
			continue
		}
		failedCount := 0
		for _, member := range volume.Members {
			if member == 0 || c.health.getDisk(member).hasFailedWrite(now) {
				failedCount++
			}
		}
		if failedCount < minFailedCount {
			chosen, minFailedCount = volume.ID, failedCount
		}
	}
	return chosen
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
	if failures == nil {
		return nil
	}
	c.watcher.RequestRefresh()
	err = summarizeFailures(volume, failures, wire.ErrConflict, wire.ErrDenied, wire.ErrInvalid, wire.ErrOverloaded)
	if !wire.IsTransient(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrVolumeClosed, err)
}

// HasOpenVolume reports whether ChooseVolume would return at once.
func (c *Client) HasOpenVolume() bool { return len(c.watcher.GetMap().OpenVolumes) > 0 }
