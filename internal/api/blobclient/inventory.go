package blobclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// ListUploads returns some of the uploads that follow after in ID order and that one member
// has not deleted. The list is empty at the end. The member reads one header per upload.
func (c *Client) ListUploads(ctx context.Context, id blobapi.VolumeID, after blobapi.UploadID) (uploads []blobapi.StoredUpload, err error) {
	err = c.runOnCurrentVolume(ctx, id, func(volume blobapi.Volume) error {
		var failures []error
		for _, disk := range volume.ListMembers() {
			reply, err := c.callDisk(ctx, disk, transport.LaneDefault, blobapi.MethodListUploads, append(volume.GetTarget(disk).Append(nil), after[:]...))
			if err != nil {
				failures = append(failures, err)
				continue
			}
			decoder := wire.NewDecoder(reply)
			for decoder.Remaining() > 0 {
				var upload blobapi.StoredUpload
				decoder.Fill(upload.User[:])
				decoder.Fill(upload.Upload[:])
				uploads = append(uploads, upload)
			}
			return decoder.Err()
		}
		if failures != nil {
			return summarizeFailures(volume, failures, wire.ErrStale)
		}
		return nil
	})
	return uploads, err
}

// ListShuffledVolumes returns every volume in random order, which spreads concurrent passes over the disks.
func (c *Client) ListShuffledVolumes() []blobapi.VolumeID {
	ids := c.watcher.GetMap().ListVolumeIDs()
	rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return ids
}

// ListExtents returns what each member has of the uploads of users, and calls reportProgress after each
// reply. It fails unless a majority answers.
func (c *Client) ListExtents(ctx context.Context, id blobapi.VolumeID, users wire.Range, reportProgress func()) (extents []blobapi.StoredExtent, err error) {
	err = c.runOnCurrentVolume(ctx, id, func(volume blobapi.Volume) error {
		if err := c.checkMajority(volume); err != nil {
			return err
		}
		var failures []error
		var listed []blobapi.StoredExtent
		disks := c.omitGoneDisks(volume.ListMembers())
		for _, disk := range disks {
			if stored, err := c.listReplicaExtents(ctx, volume.GetTarget(disk), users, reportProgress); err != nil {
				failures = append(failures, err)
			} else {
				listed = append(listed, stored...)
			}
		}
		if len(disks)-len(failures) < volume.GetMajority() {
			return summarizeFailures(volume, failures, wire.ErrStale)
		}
		extents = listed
		return nil
	})
	return extents, err
}

func (c *Client) listReplicaExtents(ctx context.Context, target blobapi.Target, users wire.Range, reportProgress func()) (extents []blobapi.StoredExtent, _ error) {
	const pollInterval = 50 * time.Millisecond
	for {
		reply, err := c.callDisk(ctx, target.Disk, transport.LaneDefault, blobapi.MethodListExtents, users.Append(target.Append(nil)))
		if err != nil {
			return nil, err
		}
		reportProgress()
		if decoder := wire.NewDecoder(reply); decoder.Bool() {
			for decoder.Remaining() > 0 {
				first := blobapi.DecodeChunkHeader(decoder)
				extents = append(extents, blobapi.StoredExtent{First: first, Extent: blobapi.Extent{Volume: target.Volume, ChunkCount: decoder.Uint32()}})
			}
			return extents, decoder.Err()
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// FindMissingChunks returns those of chunks that a majority has deleted or that no member holds intact.
// It reads no data. It fails unless each chunk was found or every member that is not gone answered,
// and then still returns the chunks that were not found.
func (c *Client) FindMissingChunks(ctx context.Context, id blobapi.VolumeID, chunks []blobapi.ChunkID) (missing []blobapi.ChunkID, firstErr error) {
	for batch := range slices.Chunk(chunks, blobapi.MaxListLength) {
		states := make([]blobapi.ChunkState, len(batch))
		err := c.runOnCurrentVolume(ctx, id, func(volume blobapi.Volume) error {
			var failures []error
			usedMap := c.watcher.GetMap()
			states, failures = c.collectChunkStates(ctx, volume, batch)
			switch {
			case !slices.Contains(states, blobapi.ChunkAbsent):
				return nil
			case failures != nil:
				return summarizeFailures(volume, failures, wire.ErrStale)
			default:
				return c.confirmLoss(ctx, usedMap, volume)
			}
		})
		firstErr = cmp.Or(firstErr, err)
		for index, state := range states {
			if state != blobapi.ChunkIntact {
				missing = append(missing, batch[index])
			}
		}
	}
	return missing, firstErr
}

// collectChunkStates merges the members' answers. A damaged copy counts as absent, and so does
// a deletion on a minority, which an adoption may have superseded.
func (c *Client) collectChunkStates(ctx context.Context, volume blobapi.Volume, chunks []blobapi.ChunkID) (states []blobapi.ChunkState, failures []error) {
	disks := c.omitGoneDisks(volume.ListMembers())
	results := make(chan diskResult, len(disks))
	for _, disk := range disks {
		payload := blobapi.AppendChunkIDs(volume.GetTarget(disk).Append(nil), chunks)
		go func() {
			reply, err := c.callDisk(ctx, disk, transport.LaneDefault, blobapi.MethodFindChunks, payload)
			results <- diskResult{disk: disk, reply: reply, err: err}
		}()
	}
	states = make([]blobapi.ChunkState, len(chunks))
	answerCount, deletedCounts := 0, make([]int, len(chunks))
	for range disks {
		result := <-results
		if result.err != nil || len(result.reply) != len(chunks) {
			failures = append(failures, cmp.Or(result.err, wire.ErrInvalid))
			continue
		}
		answerCount++
		pendingCount, isConclusive := len(disks)-answerCount, true
		for index, state := range result.reply {
			if blobapi.ChunkState(state) == blobapi.ChunkDeleted {
				deletedCounts[index]++
			}
			if deletedCounts[index] >= volume.GetMajority() {
				states[index] = blobapi.ChunkDeleted
				continue
			}
			if blobapi.ChunkState(state) == blobapi.ChunkIntact {
				states[index] = blobapi.ChunkIntact
			}
			isConclusive = isConclusive && states[index] == blobapi.ChunkIntact && deletedCounts[index]+pendingCount < volume.GetMajority()
		}
		// A hung member need not be awaited if its answer would change nothing.
		if isConclusive {
			break
		}
	}
	return states, failures
}
