package layers

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A task transfers files of up to maxTransferChunkCount chunks at a time. A file counts
// as at least minTransferWeight chunks, which bounds the number of requests.
const (
	maxTransferChunkCount = 64
	minTransferWeight     = 2
)

func getTransferWeight(chunkCount int) int64 {
	return int64(min(max(chunkCount, minTransferWeight), maxTransferChunkCount))
}

// queuedItem is an item whose blobs are being copied.
type queuedItem struct {
	item
	// isWritten is false for an unchanged item, whose blobs are only inspected.
	isWritten bool
	// hidesCatalogItems means that an older catalog has the key or, for a fence, the user.
	hidesCatalogItems bool
	copies            sync.WaitGroup

	// mutex guards these and isLost while copies run.
	mutex sync.Mutex
	// isErased means that the item is lost because its user was fenced meanwhile.
	isErased bool
	// isUnavailable means that a chunk could not be read, although it may not be lost.
	isUnavailable bool
	err           error
}

func (q *queuedItem) waitForCopies() error {
	q.copies.Wait()
	return q.err
}

// sourceError is a failure to read from the cluster, as opposed to the repository.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

func (q *queuedItem) recordError(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isFromSource := errors.AsType[sourceError](err)
	switch {
	case errors.Is(err, errOutageTimeout):
		q.isUnavailable = true
	case isFromSource && (IsDamage(err) || errors.Is(err, wire.ErrErased)):
		q.isLost, q.isErased = true, q.isErased || errors.Is(err, wire.ErrErased)
	case q.err == nil:
		q.err = err
	}
}

// blobCopier copies the blobs that the repository lacks.
type blobCopier struct {
	files        repository.Repository
	view         export.View
	request      *Request
	transfers    *semaphore.Weighted
	goroutines   sync.WaitGroup
	writtenBytes atomic.Int64
	// outageDeadline is set when a chunk is first unavailable.
	outageDeadline atomic.Pointer[time.Time]
	// deltaBlobs holds the copies that restore points have made since the parents.
	deltaBlobs map[userBlob]blobCopy
}

func newBlobCopier(files repository.Repository, view export.View, request *Request) *blobCopier {
	return &blobCopier{files: files, view: view, request: request, transfers: semaphore.NewWeighted(maxTransferChunkCount)}
}

// loadDeltaBlobs skips the damaged parts of entries, whose blobs are then copied again.
func (c *blobCopier) loadDeltaBlobs(ctx context.Context, entries []Entry) error {
	reader := NewReader(c.files)
	c.deltaBlobs = map[userBlob]blobCopy{}
	for _, entry := range entries {
		loaded, err := reader.readChain(ctx, entry)
		var blobs map[userBlob]blobCopy
		if err == nil {
			blobs, err = reader.readDeltaBlobs(ctx, loaded.listDeltas(), entry.Range)
		}
		if err == nil && entry.isRebased() {
			err = reader.addBaseBlobs(ctx, loaded.base, blobs)
		}
		if err != nil && !IsDamage(err) {
			return err
		}
		maps.Copy(c.deltaBlobs, blobs)
	}
	return nil
}

// addBaseBlobs adds those blobs of base to blobs that rounds have copied.
func (r *Reader) addBaseBlobs(ctx context.Context, base Index, blobs map[userBlob]blobCopy) error {
	for next, err := range r.mergeCatalog(ctx, base, base.Range) {
		if err != nil {
			return err
		} else if next.item == nil {
			continue
		}
		for _, blob := range next.item.blobs {
			if (fileName{jobID: blob.jobID}).isOfRound() {
				blobs[userBlob{next.item.User, blob.id}] = blob
			}
		}
	}
	return nil
}

// startCopies sets queued.blobs, whose parts are complete once waitForCopies returns.
func (c *blobCopier) startCopies(ctx context.Context, queued *queuedItem, stored map[storageapi.BlobID]blobCopy) error {
	queued.blobs = make([]blobCopy, len(queued.Record.Blobs))
	for index, source := range queued.Record.Blobs {
		blob, isStored := stored[source.ID]
		// The parents lack an unchanged blob only where their files are damaged.
		isInParents := isStored && blob.chunkCount == source.ChunkCount
		if queued.isWritten = queued.isWritten || !isInParents; !isInParents {
			blob, isStored = c.deltaBlobs[userBlob{queued.User, source.ID}]
		}
		if isStored = isStored && blob.chunkCount == source.ChunkCount; !isStored {
			blob = blobCopy{id: source.ID, chunkCount: source.ChunkCount, jobID: c.request.JobID, parts: make([]blobPart, countParts(source.ChunkCount))}
		}
		queued.blobs[index] = blob
		for partIndex := range blob.parts {
			isTrusted := isStored && !c.isSuspect(queued.User, &blob, partIndex)
			if isTrusted && (isInParents || c.request.SkipsCheck) {
				continue
			}
			weight := getTransferWeight(blob.countPartChunks(partIndex))
			if err := c.transfers.Acquire(ctx, weight); err != nil {
				return err
			}
			queued.copies.Add(1)
			c.goroutines.Go(func() {
				defer c.transfers.Release(weight)
				defer queued.copies.Done()
				// The check that precedes a backup has not covered the files of restore points.
				if !isTrusted || blob.describePart(queued.User, partIndex).checkSize(ctx, c.files) != nil {
					queued.recordError(c.copyPart(ctx, queued.User, source, &blob, partIndex, isStored))
				}
			})
		}
	}
	return nil
}

func (c *blobCopier) isSuspect(user wire.StorageID, blob *blobCopy, partIndex int) bool {
	return c.request.IsFull || (len(c.request.Damage) > 0 && c.request.Damage.includes(blob.formatPartName(user, partIndex), GetUserRange(user, user)))
}

// copyPart writes a file of blob unless it is intact. A new blob's file exists if an
// earlier attempt of this job was interrupted.
func (c *blobCopier) copyPart(ctx context.Context, user wire.StorageID, source storageapi.BlobRef, blob *blobCopy, partIndex int, isStored bool) error {
	name, part := blob.formatPartName(user, partIndex), &blob.parts[partIndex]
	if isStored {
		if _, err := blob.describePart(user, partIndex).readContent(ctx, c.files); !IsDamage(err) {
			return err
		}
	}
	content, err := c.buildPartDespiteOutage(ctx, user, source, partIndex)
	if err != nil {
		return sourceError{err}
	}
	copied := newBlobPart(content)
	if !c.request.StoresChecksums {
		copied.checksum = repository.Checksum{}
	}
	if !isStored {
		*part = copied
	} else if copied.digest != part.digest {
		return sourceError{newChecksumError(name)}
	}
	if c.writtenBytes.Add(copied.sizeBytes); !isStored {
		if existing, err := c.files.Get(ctx, name); err != nil && !IsDamage(err) || bytes.Equal(existing, content) {
			return err
		}
	}
	return writePart(ctx, c.files, name, content)
}
