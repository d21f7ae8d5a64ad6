package blobclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// DeleteUploads returns nil once a majority has synced deletions, and refuses the chunks of
// their uploads unless a later adoption supersedes them. It is idempotent. Only storage
// nodes may call it.
func (c *Client) DeleteUploads(ctx context.Context, id blobapi.VolumeID, deletions []blobapi.Decision) error {
	for batch := range slices.Chunk(deletions, blobapi.MaxListLength) {
		body := blobapi.AppendDeletions(nil, batch)
		err := c.runOnCurrentVolume(ctx, id, func(volume blobapi.Volume) error {
			if volume.State == blobapi.VolumeRetired {
				return nil
			}
			return c.sendDecision(ctx, volume, blobapi.MethodDeleteUploads, body)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// AdoptUpload returns nil once a majority has synced the adoption and verified the chunks of
// request, which may exceed blobapi.MaxAdoptedChunks. It fails with wire.ErrNotFound if no
// majority holds them, and with a transient error if that is not known. It is idempotent.
// Only storage nodes may call it.
func (c *Client) AdoptUpload(ctx context.Context, id blobapi.VolumeID, request blobapi.AdoptionRequest) error {
	for endIndex := request.First.Index + request.ChunkCount; request.First.Index < endIndex; request.First.Index += request.ChunkCount {
		request.ChunkCount = min(endIndex-request.First.Index, blobapi.MaxAdoptedChunks)
		body := request.Append(nil)
		err := c.runOnCurrentVolume(ctx, id, func(volume blobapi.Volume) error {
			if err := c.checkMajority(volume); err != nil {
				return err
			}
			return c.sendDecision(ctx, volume, blobapi.MethodAdoptUpload, body)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckAdoptable predicts the error of AdoptUpload from the current map, without waiting.
func (c *Client) CheckAdoptable(id blobapi.VolumeID) error {
	volume := c.watcher.GetMap().GetVolume(id)
	if volume.ID == 0 {
		c.watcher.RequestRefresh()
		return fmt.Errorf("volume %s is unknown: %w", id, wire.ErrUnavailable)
	}
	return c.checkMajority(volume)
}

func (c *Client) checkMajority(volume blobapi.Volume) error {
	if !volume.HasQuorum(c.omitGoneDisks(volume.ListDisks())) {
		return fmt.Errorf("volume %s is retired or has lost its majority: %w", volume.ID, wire.ErrNotFound)
	}
	return nil
}

// sendDecision returns nil once a quorum has acknowledged the request with body.
func (c *Client) sendDecision(ctx context.Context, volume blobapi.Volume, method wire.Method, body []byte) error {
	failures := callQuorum(ctx, volume, func(ctx context.Context, disk blobapi.DiskID) error {
		_, err := c.callDisk(ctx, disk, transport.LaneDefault, method, append(volume.GetTarget(disk).Append(nil), body...))
		return err
	}, func() {})
	if failures == nil {
		return nil
	}
	err := summarizeFailures(volume, failures, wire.ErrDenied, wire.ErrStale, wire.ErrOverloaded, wire.ErrUnavailable, wire.ErrNotFound)
	if !errors.Is(err, wire.ErrNotFound) {
		c.watcher.RequestRefresh()
	}
	return err
}
