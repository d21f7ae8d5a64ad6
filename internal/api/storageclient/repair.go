package storageclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// fullDiskTimeout is how long the copy of a blob waits for deletions to free space.
const fullDiskTimeout = time.Minute

// retryBlobWrite is RetryOverload, but fails with wire.ErrQuota if the disks are still full after fullDiskTimeout.
func retryBlobWrite(ctx context.Context, write func() error) error {
	var fullSince time.Time
	return RetryOverload(ctx, func() error {
		err := write()
		if !errors.Is(err, wire.ErrDiskFull) {
			return err
		} else if fullSince = cmp.Or(fullSince, time.Now()); time.Since(fullSince) < fullDiskTimeout {
			return err
		}
		return fmt.Errorf("the blob disks have been full for %s; add storage or delete data: %w", fullDiskTimeout, wire.ErrQuota)
	})
}

// FindUnreadableChunks returns the chunks of blobs that no replica reports as intact, and ignores
// chunk files. A chunk maps to wire.ErrNotFound if it is lost or damaged. Otherwise it maps to
// the transient error of its volume, the first of which is also returned.
func (c *Client) FindUnreadableChunks(ctx context.Context, blobs []storageapi.BlobRef) (map[blobapi.ChunkID]error, error) {
	chunksByVolume := map[blobapi.VolumeID][]blobapi.ChunkID{}
	for _, blob := range blobs {
		next := blobapi.ChunkID{Upload: blob.Upload}
		for _, extent := range blob.Extents {
			for range extent.ChunkCount {
				chunksByVolume[extent.Volume] = append(chunksByVolume[extent.Volume], next)
				next.Index++
			}
		}
	}
	unreadable := map[blobapi.ChunkID]error{}
	var mutex sync.Mutex
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for volume, chunks := range chunksByVolume {
		lookups.Go(func() error {
			missing, err := c.volumes.FindMissingChunks(ctx, volume, chunks)
			mutex.Lock()
			defer mutex.Unlock()
			for _, chunk := range missing {
				unreadable[chunk] = cmp.Or(err, wire.ErrNotFound)
			}
			return err
		})
	}
	return unreadable, lookups.Wait()
}

// SupportsRepairCommits reports whether a commit may have storageapi.Commit.IsRepair.
func (c *Client) SupportsRepairCommits() bool {
	return c.placement.GetClusterVersion() >= wire.ClusterVersion6
}

// CopyBlob writes the chunks that readChunk returns for blob, in order, as a new upload. It
// yields to clients. The caller must commit or abort the upload.
func (c *Client) CopyBlob(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, readChunk func(index uint32) ([]byte, error)) (*Upload, error) {
	return c.copyBlobWithID(ctx, user, blob, blobapi.NewUploadID(), readChunk)
}

// CopyBlobWithPrefix is CopyBlob for an upload whose ID begins with prefix.
func (c *Client) CopyBlobWithPrefix(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, prefix blobapi.UploadPrefix,
	readChunk func(index uint32) ([]byte, error),
) (*Upload, error) {
	return c.copyBlobWithID(ctx, user, blob, prefix.NewUploadID(), readChunk)
}

func (c *Client) copyBlobWithID(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, id blobapi.UploadID,
	readChunk func(index uint32) ([]byte, error),
) (*Upload, error) {
	return c.writeBlobWithID(ctx, user, blob, id, func(upload *Upload, index uint32) (uint32, error) { return 1, upload.CopyChunk(ctx, index, readChunk) })
}

// CopyChunk is PutChunk of the result of readChunk, for work that yields to clients.
func (u *Upload) CopyChunk(ctx context.Context, index uint32, readChunk func(index uint32) ([]byte, error)) error {
	chunk, err := readChunk(index)
	if err != nil {
		return err
	}
	return retryBlobWrite(ctx, func() error { return u.PutChunk(ctx, index, chunk) })
}

// WriteBlob is CopyBlob with a function that writes at least one chunk from index on.
func (c *Client) WriteBlob(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef,
	writeChunks func(upload *Upload, index uint32) (chunkCount uint32, _ error),
) (*Upload, error) {
	return c.writeBlobWithID(ctx, user, blob, blobapi.NewUploadID(), writeChunks)
}

func (c *Client) writeBlobWithID(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, id blobapi.UploadID,
	writeChunks func(upload *Upload, index uint32) (chunkCount uint32, _ error),
) (upload *Upload, _ error) {
	err := retryBlobWrite(ctx, func() (err error) {
		upload, err = c.beginUploadWithID(ctx, user, blob.ID, id)
		return err
	})
	if err != nil {
		return nil, err
	}
	for index := uint32(0); index < blob.ChunkCount; {
		chunkCount, err := writeChunks(upload, index)
		if err != nil {
			upload.Abort()
			return nil, err
		}
		index += chunkCount
	}
	return upload, nil
}

// ReplaceBlob makes record refer to a copy of one of its blobs, whose upload ID begins with prefix, and updates record.Revision. It fails
// with storageapi.ErrConditionFailed if the record has changed. It needs wire.ClusterVersion3.
func (c *Client) ReplaceBlob(ctx context.Context, user wire.StorageID, record *storageapi.Record, blob storageapi.BlobRef,
	prefix blobapi.UploadPrefix, readChunk func(index uint32) ([]byte, error),
) error {
	upload, err := c.CopyBlobWithPrefix(ctx, user, blob, prefix, readChunk)
	if err != nil {
		return err
	}
	defer upload.Abort()
	commit := storageapi.Commit{User: user, IgnoreConfig: true, IsInternal: true, Uploads: []storageapi.Upload{upload}}
	operation := storageapi.OperationRelocateRetained
	if !storageapi.IsRetainedKey(record.Key) {
		operation = storageapi.OperationRelocate
		commit.Conditions = []storageapi.Condition{{Key: record.Key, Revision: record.Revision}}
	}
	commit.Mutations = []storageapi.Mutation{{Operation: operation, Key: record.Key, Value: blob.Upload[:], Blobs: []storageapi.BlobRef{upload.Finish()}}}
	return RetryOverload(ctx, func() (err error) {
		record.Revision, err = c.Commit(ctx, &commit)
		return err
	})
}
