package storageclient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

type userBlobID struct {
	user wire.StorageID
	id   storageapi.BlobID
}

// BlobLocations holds the chunks that volumes have of each blob.
type BlobLocations map[userBlobID][]blobapi.StoredExtent

// LocateBlobs asks every volume for the chunks of users, and calls reportProgress after each reply. It
// omits the volumes from which AdoptBlob could not adopt.
func (c *Client) LocateBlobs(ctx context.Context, users wire.Range, reportProgress func()) BlobLocations {
	locations := BlobLocations{}
	var mutex sync.Mutex
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for _, volume := range c.volumes.ListShuffledVolumes() {
		lookups.Go(func() error {
			return c.retryAdoption(ctx, func() error {
				extents, err := c.volumes.ListExtents(ctx, volume, users, reportProgress)
				mutex.Lock()
				defer mutex.Unlock()
				for _, extent := range extents {
					key := userBlobID{extent.First.User, extent.First.Blob}
					if !slices.Contains(locations[key], extent) {
						locations[key] = append(locations[key], extent)
					}
				}
				return err
			})
		})
	}
	_ = lookups.Wait() // The caller copies the blobs that have no location.
	return locations
}

// CompleteReference returns blob with the location of an upload that has all of its chunks, or else unchanged.
func (l BlobLocations) CompleteReference(user wire.StorageID, blob storageapi.BlobRef) storageapi.BlobRef {
	if references := l.ListReferences(user, blob); len(references) > 0 {
		return references[0]
	}
	return blob
}

// ListReferences returns blob with the location of each upload that has all of its chunks.
func (l BlobLocations) ListReferences(user wire.StorageID, blob storageapi.BlobRef) (references []storageapi.BlobRef) {
	candidates := l[userBlobID{user, blob.ID}]
	for _, candidate := range candidates {
		upload := candidate.First.Upload
		if slices.ContainsFunc(references, func(listed storageapi.BlobRef) bool { return listed.Upload == upload }) {
			continue
		}
		if extents := joinExtents(candidates, upload, blob.ChunkCount); extents != nil {
			references = append(references, storageapi.BlobRef{ID: blob.ID, ChunkCount: blob.ChunkCount, Upload: upload, Extents: extents})
		}
	}
	return references
}

// joinExtents returns nil unless candidates have chunkCount chunks of upload. A failed write can leave a chunk
// on a minority of one volume before the upload continues in another, so the extent that starts later wins.
func joinExtents(candidates []blobapi.StoredExtent, upload blobapi.UploadID, chunkCount uint32) (extents []blobapi.Extent) {
	for index := range chunkCount {
		var chosen blobapi.StoredExtent
		for _, candidate := range candidates {
			start := candidate.First.Index
			isPreferred := start > chosen.First.Index || start == chosen.First.Index && candidate.ChunkCount > chosen.ChunkCount
			if candidate.First.Upload == upload && start <= index && index-start < candidate.ChunkCount && isPreferred {
				chosen = candidate
			}
		}
		if chosen.Volume == 0 {
			return nil
		} else if index == 0 || extents[len(extents)-1].Volume != chosen.Volume {
			extents = append(extents, blobapi.Extent{Volume: chosen.Volume})
		}
		extents[len(extents)-1].ChunkCount++
	}
	return extents
}
