package partition

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// A page ends with the current user after referencePageRecords records, or referencePageBlobs blobs whose chunks it looks up.
const referencePageRecords, referencePageBlobs = 128 << 10, 4 << 10

func decodeReferenceRequest(request *wire.Decoder) (first wire.StorageID, isCandidate map[blobapi.VolumeID]bool) {
	request.Fill(first[:])
	isCandidate = map[blobapi.VolumeID]bool{}
	if request.Remaining() > 0 {
		for _, volume := range storageapi.DecodeVolumes(request) {
			isCandidate[volume] = true
		}
	}
	return first, isCandidate
}

func (r *replica) serveListReferencedVolumes(request *wire.Decoder, reply []byte) ([]byte, error) {
	first, isCandidate := decodeReferenceRequest(request)
	if request.Finish() != nil {
		return nil, request.Err()
	}
	if r.isIncomplete() {
		return nil, fmt.Errorf("partition %d is being restored: %w", r.partition.ID(), wire.ErrConflict)
	}
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	users, volumes := view.GetRange(), map[blobapi.VolumeID]bool{}
	var candidateBlobs []storageapi.BlobRef
	for _, kind := range []engine.EntryKind{engine.KindRecord, engine.KindRetained} {
		recordCount, blobCount, lastUser := 0, 0, first
		err := view.VisitEntries(kind, first, 0, false, func(item *engine.Item) error {
			isFull := recordCount >= referencePageRecords || blobCount >= referencePageBlobs
			if isFull && item.User != lastUser && users.Contains(item.User) {
				users.End = item.User
			}
			if !users.Contains(item.User) {
				return errStopVisit
			}
			recordCount, lastUser = recordCount+1, item.User
			for _, blob := range item.Blobs {
				for _, extent := range blob.Extents {
					volumes[extent.Volume] = true
				}
				if slices.ContainsFunc(blob.Extents, func(extent blobapi.Extent) bool { return isCandidate[extent.Volume] }) {
					blob.Extents = slices.Clone(blob.Extents)
					candidateBlobs, blobCount = append(candidateBlobs, blob), blobCount+1
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopVisit) {
			return nil, err
		}
	}
	if len(isCandidate) > 0 {
		if volumes, err = r.findVolumesWithMissingChunks(candidateBlobs); err != nil {
			return nil, err
		}
	}
	reply = users.Append(wire.AppendUvarint(reply, view.GetIndex()))
	return storageapi.AppendVolumes(reply, slices.Collect(maps.Keys(volumes))), nil
}

// findVolumesWithMissingChunks returns the volumes that lack a chunk of blobs.
func (r *replica) findVolumesWithMissingChunks(blobs []storageapi.BlobRef) (map[blobapi.VolumeID]bool, error) {
	ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout)
	defer cancel()
	unreadable, err := r.server.config.Client.FindUnreadableChunks(ctx, blobs)
	volumes := map[blobapi.VolumeID]bool{}
	for _, blob := range blobs {
		chunk := blobapi.ChunkID{Upload: blob.Upload}
		for _, extent := range blob.Extents {
			for range extent.ChunkCount {
				if unreadable[chunk] != nil {
					volumes[extent.Volume] = true
				}
				chunk.Index++
			}
		}
	}
	return volumes, err
}
