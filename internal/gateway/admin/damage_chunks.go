package admin

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// maxConcurrentChunkReads bounds the chunks of one user that a damage check holds in memory.
const maxConcurrentChunkReads = 4

// readUserChunks reads every chunk that the records of user have in volumes. A replica records the damage that a read
// meets, so a later lookup reports it. The result is an error only if some chunk may not have been read.
func (h *handlers) readUserChunks(ctx context.Context, user wire.StorageID) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentChunkReads)
	readBlobs := func(blobs []storageapi.BlobRef) {
		for chunk := range storageapi.EnumerateChunks(user, blobs...) {
			if !chunk.Blob.IsInChunkFiles() && readContext.Err() == nil { // The partition's own check reads the chunk files.
				reads.Go(func() error { return h.readChunk(readContext, chunk) })
			}
		}
	}
	var err error
	for _, isRetained := range []bool{false, true} {
		scan := storageapi.Scan{User: user, IsRetained: isRetained, IncludeValues: true, ToleratesDamage: true}
		for page := (storageapi.ScanResult{More: true}); page.More && err == nil; {
			err = storageclient.RetryOverload(readContext, func() (err error) {
				page, err = h.Storage.Scan(readContext, scan)
				return err
			})
			for index := range page.Records {
				scan.After = page.Records[index].Key
				readBlobs(page.Records[index].Blobs)
			}
			progress.Report(ctx)
		}
	}
	if readErr := reads.Wait(); readErr != nil || errors.Is(err, wire.ErrLostInBackup) {
		return readErr // A user with lost spans has no listing, and is reported as damaged.
	}
	return err
}

// readChunk ignores a chunk that is damaged or absent, because its record may have been replaced meanwhile.
func (h *handlers) readChunk(ctx context.Context, id storageapi.ChunkID) error {
	defer progress.Report(ctx)
	return storageclient.RetryOverload(ctx, func() error {
		chunk, err := h.Storage.ReadChunkRange(ctx, id.User, id.Blob, id.Index, 0, blobapi.MaxChunkBytes)
		if chunk.Release(); errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrNotFound) {
			return nil
		}
		return err
	})
}
