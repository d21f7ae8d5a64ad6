// Package transfer streams a body that is too large for its record between a client and the blob volumes. It
// encrypts and decrypts the chunks, and bounds the memory of each upload and download.
package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// NewContent gives access to the body of version, a record of bucket. It performs no I/O.
func NewContent(store *userdata.Store, bucket string, version *userdata.Record) model.Content {
	if len(version.Blobs) == 0 {
		return &inlineContent{body: version.Inline}
	}
	return &blobContent{store: store, bucket: bucket, blobs: version.Blobs, blobRefs: version.BlobRefs}
}

// inlineContent is a body that was stored in its record, and also its reader. It
// has passed its last revocation check.
type inlineContent struct {
	bytes.Reader
	body []byte
}

func (c *inlineContent) OpenRange(_ context.Context, offset, length int64) (io.ReadCloser, error) {
	c.Reset(c.body[offset : offset+length])
	return c, nil
}

func (c *inlineContent) GetBytes() []byte { return c.body }

func (c *inlineContent) Close() error { return nil }

// blobContent is a body that is stored in blobs.
type blobContent struct {
	store  *userdata.Store
	bucket string
	blobs  []envelope.Blob
	// BlobRefs locate those of blobs that are not empty.
	blobRefs []storageapi.BlobRef
}

func (c *blobContent) OpenRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	cursor := blobCursor{blobs: c.blobs, blobRefs: c.blobRefs, offset: offset, remaining: length}
	return openBlobReader(ctx, c.store, c.bucket, cursor)
}

// blobCursor splits a range of a body into reads of single chunks.
type blobCursor struct {
	blobs    []envelope.Blob
	blobRefs []storageapi.BlobRef
	// offset is relative to the start of blobs[0].
	offset, remaining int64
}

// chunkRange is a run of whole segments within one chunk.
type chunkRange struct {
	blobRef         storageapi.BlobRef
	firstSegment    int64
	encryptedLength int
	isWholeChunk    bool
	// skippedBytes and length select the requested part of the plaintext.
	skippedBytes, length int
}

// takeRange advances the cursor to the end of its chunk or of the whole range, or by the
// whole segments within maxBytes, which is at least one segment.
func (c *blobCursor) takeRange(maxBytes int64) (chunkRange, error) {
	for ; c.offset >= c.blobs[0].Size; c.blobs = c.blobs[1:] {
		c.offset -= c.blobs[0].Size
		if c.blobs[0].Size > 0 && len(c.blobRefs) > 0 {
			c.blobRefs = c.blobRefs[1:]
		}
	}
	// The record authenticates blobs but not BlobRefs.
	blob := c.blobs[0]
	if len(c.blobRefs) == 0 || c.blobRefs[0].ID != blob.ID {
		return chunkRange{}, fmt.Errorf("record does not own blob %x of its manifest: %w", blob.ID, wire.ErrCorrupt)
	}
	end := min(c.offset+c.remaining, blob.Size, (c.offset/envelope.ChunkBytes+1)*envelope.ChunkBytes)
	if end-c.offset > maxBytes {
		end = (c.offset + maxBytes) / envelope.SegmentBytes * envelope.SegmentBytes
	}
	firstSegment, lastSegment := c.offset/envelope.SegmentBytes, (end-1)/envelope.SegmentBytes
	segmentsEnd := min(blob.Size, (lastSegment+1)*envelope.SegmentBytes)
	taken := chunkRange{
		blobRef:         c.blobRefs[0],
		firstSegment:    firstSegment,
		encryptedLength: int(envelope.GetEncryptedSize(segmentsEnd - firstSegment*envelope.SegmentBytes)),
		isWholeChunk:    firstSegment%envelope.SegmentsPerChunk == 0 && (segmentsEnd == blob.Size || segmentsEnd%envelope.ChunkBytes == 0),
		skippedBytes:    int(c.offset % envelope.SegmentBytes),
		length:          int(end - c.offset),
	}
	c.offset, c.remaining = end, c.remaining-(end-c.offset)
	return taken, nil
}
