package layers

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// chunksPerPart is part of the format. A photo of up to 8 MiB is one file.
const (
	chunksPerPart    = 8
	frameHeaderBytes = 4
	// typicalChunkBytes sizes buffers. It is a MiB with the overhead of its encryption.
	typicalChunkBytes = 1<<20 + 1<<10
)

// blobCopy names the files of a blob. Each holds chunksPerPart frames, one per chunk.
type blobCopy struct {
	id         storageapi.BlobID
	chunkCount uint32
	// jobID is the job that first copied the blob.
	jobID string
	parts []blobPart
}

type blobPart struct {
	sizeBytes int64
	digest    Digest
	// checksum needs wire.ClusterVersion5, and is otherwise zero.
	checksum repository.Checksum
}

func newBlobPart(content []byte) blobPart {
	return blobPart{sizeBytes: int64(len(content)), digest: sha256.Sum256(content), checksum: repository.ComputeChecksum(content)}
}

func (b blobCopy) hasChecksums() bool {
	return len(b.parts) > 0 && b.parts[0].checksum != repository.Checksum{}
}

func countParts(chunkCount uint32) int { return int(chunkCount+chunksPerPart-1) / chunksPerPart }

func (b *blobCopy) countPartChunks(partIndex int) int {
	return min(chunksPerPart, int(b.chunkCount)-partIndex*chunksPerPart)
}

func (b *blobCopy) formatPartName(user wire.StorageID, partIndex int) string {
	return formatFileName(blobDirectory, user, b.jobID, hex.EncodeToString(b.id[:])+"."+strconv.Itoa(partIndex))
}

// appendFrame appends what appendPayload appends, after its length.
func appendFrame(buffer []byte, appendPayload func([]byte) ([]byte, error)) ([]byte, error) {
	offset := len(buffer)
	buffer, err := appendPayload(wire.AppendUint32(buffer, 0))
	if err == nil {
		binary.BigEndian.PutUint32(buffer[offset:], uint32(len(buffer)-offset-frameHeaderBytes))
	}
	return buffer, err
}

// cutFrame returns the payload of the first frame of content, and what follows it.
func cutFrame(content []byte) (payload, remainder []byte, _ error) {
	if len(content) < frameHeaderBytes || int64(binary.BigEndian.Uint32(content)) > int64(len(content)-frameHeaderBytes) {
		return nil, nil, fmt.Errorf("a frame is longer than the remaining %d bytes: %w", len(content), wire.ErrCorrupt)
	}
	end := frameHeaderBytes + int(binary.BigEndian.Uint32(content))
	return content[frameHeaderBytes:end:end], content[end:], nil
}

// buildPart returns the content of one file of blob, from the cluster.
func buildPart(ctx context.Context, view export.View, user wire.StorageID, blob storageapi.BlobRef, partIndex int) (content []byte, err error) {
	firstChunk := uint32(partIndex * chunksPerPart)
	endChunk := min(firstChunk+chunksPerPart, blob.ChunkCount)
	if blob.ChunkCount > 1 {
		content = make([]byte, 0, (endChunk-firstChunk)*typicalChunkBytes)
	}
	for index := firstChunk; index < endChunk && err == nil; index++ {
		content, err = appendFrame(content, func(buffer []byte) ([]byte, error) { return view.AppendChunk(ctx, buffer, user, blob, index) })
	}
	return content, err
}

// readPart returns the verified content of a file of blob.
func (r *Reader) readPart(ctx context.Context, user wire.StorageID, blob *blobCopy, partIndex int) ([]byte, error) {
	part := blob.describePart(user, partIndex)
	content, err := part.readContent(ctx, r.files)
	if IsDamage(err) {
		r.recordDamage(Damage{File: part.Name, Range: GetUserRange(user, user)})
	}
	return content, err
}

// chunkReader reads the chunks of an item in order. It fetches no file before it must.
type chunkReader struct {
	ctx    context.Context
	reader *Reader
	user   wire.StorageID
	// blobs starts with the blob whose file partIndex is read next.
	blobs     []blobCopy
	partIndex int
	unread    []byte
}

func (r *Reader) newChunkReader(ctx context.Context, source *item) chunkReader {
	return chunkReader{ctx: ctx, reader: r, user: source.User, blobs: source.blobs}
}

// ReadChunk is as in export.Source.
func (c *chunkReader) ReadChunk() (chunk []byte, err error) {
	for len(c.unread) == 0 {
		if len(c.blobs) == 0 {
			return nil, io.EOF
		}
		if c.partIndex == len(c.blobs[0].parts) {
			c.blobs, c.partIndex = c.blobs[1:], 0
			continue
		}
		if c.unread, err = c.reader.readPart(c.ctx, c.user, &c.blobs[0], c.partIndex); err != nil {
			return nil, err
		}
		c.partIndex++
	}
	chunk, c.unread, err = cutFrame(c.unread)
	return chunk, err
}
