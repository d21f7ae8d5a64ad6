package blobclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// ErrReplicaUnresponsive marks a failed read for which a replica missed a ping. A repetition may succeed.
var ErrReplicaUnresponsive = errors.New("a replica is unresponsive")

// ChunkRange is a part of a chunk, in a reusable buffer.
type ChunkRange struct {
	Bytes []byte
}

// Release offers the buffer for reuse and empties r. Calling it is optional.
func (r *ChunkRange) Release() {
	bufferpool.Put(r.Bytes)
	r.Bytes = nil
}

// ReadChunk returns at most length bytes of a chunk from offset, verified by the replica
// that read them. It fails with wire.ErrNotFound if a majority has deleted the chunk or every
// member lacks it or is gone, and with wire.ErrCorrupt if the members have only damaged copies.
func (c *Client) ReadChunk(ctx context.Context, id blobapi.VolumeID, user wire.StorageID, chunk blobapi.ChunkID, offset, length int) (result ChunkRange, err error) {
	if offset < 0 || offset > blobapi.MaxChunkBytes || length < 0 {
		return result, fmt.Errorf("offset %d, length %d: %w", offset, length, wire.ErrInvalid)
	}
	request := blobapi.ReadRequest{User: user, Chunk: chunk, Offset: uint32(offset), Length: uint32(min(length, blobapi.MaxChunkBytes))}
	err = c.runOnCurrentVolume(ctx, id, func(volume blobapi.Volume) (err error) {
		usedMap := c.watcher.GetMap()
		if result.Bytes, err = c.readFromAnyReplica(ctx, volume, request); errors.Is(err, wire.ErrNotFound) {
			return cmp.Or(c.confirmLoss(ctx, usedMap, volume), err)
		}
		return err
	})
	return result, err
}

func (c *Client) readFromAnyReplica(ctx context.Context, volume blobapi.Volume, request blobapi.ReadRequest) ([]byte, error) {
	disks, hedgeDelay := c.rankReplicas(volume)
	results := make(chan diskResult, len(disks))
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	var failures []error
	deletedCount := 0
	c.hedgeBudget.recordRead()
	for startedCount, isReadDue := 0, true; len(failures) < len(disks); {
		if isReadDue && startedCount < len(disks) {
			disk := disks[startedCount]
			startedCount++
			// A read that loses is not cancelled: it counts against its disk for as long as it is pending.
			go func() { results <- c.readReplica(context.WithoutCancel(ctx), volume.GetTarget(disk), request) }()
			hedge.Reset(hedgeDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.reply, nil
			}
			switch {
			case result.disk == volume.Incoming || c.watcher.GetMap().GetDisk(result.disk).IsGone:
				result.err = wire.ErrNotFound // The remaining members alone decide whether the chunk exists.
			case errors.Is(result.err, wire.ErrConflict):
				// A minority may not know yet that an adoption has superseded the deletion.
				result.err = fmt.Errorf("chunk %s was deleted from volume %s: %w", request.Chunk, volume.ID, wire.ErrNotFound)
				if deletedCount++; deletedCount >= volume.GetMajority() {
					return nil, result.err
				}
			}
			failures, isReadDue = append(failures, result.err), true
		case <-hedge.C:
			if isReadDue = startedCount < len(disks) && c.hedgeBudget.tryHedge(); !isReadDue {
				hedge.Reset(hedgeDelay)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("volume %s is %w: %w", volume.ID, wire.ErrUnavailable, ctx.Err())
		}
	}
	if volume.State == blobapi.VolumeRetired {
		return nil, fmt.Errorf("every chunk of volume %s was deleted: %w", volume.ID, wire.ErrNotFound)
	}
	c.watcher.RequestRefresh()
	if c.watcher.GetMap().GetVolume(volume.ID).Generation != volume.Generation {
		failures = append(failures, wire.ErrStale)
	} else if len(disks) == 0 {
		return nil, fmt.Errorf("volume %s: %w", volume.ID, blobapi.ErrNoDisk)
	}
	err := summarizeFailures(volume, failures, wire.ErrStale, wire.ErrOverloaded, wire.ErrUnavailable, wire.ErrDenied, wire.ErrCorrupt, wire.ErrNotFound)
	if errors.Is(err, wire.ErrUnavailable) && slices.ContainsFunc(failures, transport.IsPingTimeout) {
		return nil, fmt.Errorf("%w: %w", ErrReplicaUnresponsive, err)
	}
	return nil, err
}

func (c *Client) readReplica(ctx context.Context, target blobapi.Target, request blobapi.ReadRequest) diskResult {
	health, startedAt := c.health.getDisk(target.Disk), time.Now()
	health.pendingReadCount.Add(1)
	defer health.pendingReadCount.Add(-1)
	reply, err := c.callDisk(ctx, target.Disk, transport.LaneBulk, blobapi.MethodReadChunk, request.Append(target.Append(nil)))
	if err == nil {
		c.endpoint.GetHealth(c.watcher.GetMap().GetDisk(target.Disk).Node).RecordRead(startedAt, time.Now())
	}
	return diskResult{disk: target.Disk, reply: reply, err: err}
}

// rankReplicas orders the disks of volume by their expected latency, which prefers the
// caller's site and avoids a disk that hangs and a node that is slow.
func (c *Client) rankReplicas(volume blobapi.Volume) (disks []blobapi.DiskID, hedgeDelay time.Duration) {
	current, now := c.watcher.GetMap(), time.Now()
	getNode := func(disk blobapi.DiskID) *peerhealth.Peer { return c.endpoint.GetHealth(current.GetDisk(disk).Node) }
	getLatency := func(disk blobapi.DiskID) time.Duration { return getNode(disk).GetReadLatency(now) }
	disks = volume.ListDisks()
	if len(disks) == 0 {
		return nil, maxHedgeDelay
	}
	costs := make(map[blobapi.DiskID]time.Duration, blobapi.ReplicaCount+1)
	for _, disk := range disks {
		health := c.health.getDisk(disk)
		pendingCount := health.pendingReadCount.Load()
		switch latency := getLatency(disk); {
		case disk == volume.Incoming || health.hasFailedRead(now):
			costs[disk] = math.MaxInt64
		case getNode(disk).HasFailed(now) || getNode(disk).GetReport(now).Slowness == peerhealth.SlowForClients:
			costs[disk] = math.MaxInt64 - 1
		case latency == 0:
			costs[disk] = time.Duration(pendingCount)*maxHedgeDelay + rand.N(time.Microsecond)
		default:
			costs[disk] = time.Duration(pendingCount+1) * latency
		}
	}
	slices.SortFunc(disks, func(a, b blobapi.DiskID) int { return cmp.Compare(costs[a], costs[b]) })
	return disks, computeHedgeDelay(getLatency(disks[0]), getNode(disks[0]).GetRoundTripTime(now))
}
