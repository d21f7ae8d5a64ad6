package layers

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Part names one file of a blob, so that any node can read and verify it.
type Part struct {
	Name      string `json:"name"`
	Digest    Digest `json:"digest"`
	SizeBytes int64  `json:"size_bytes"`
	// FirstChunk is the index in the blob of the first of the file's chunks.
	FirstChunk uint32 `json:"first_chunk"`
	ChunkCount uint32 `json:"chunk_count"`
}

// CopyFunc has another node write the chunks of part to upload.
type CopyFunc func(ctx context.Context, part Part, upload *storageclient.Upload) error

func (b *blobCopy) describePart(user wire.StorageID, partIndex int) Part {
	return Part{
		Name: b.formatPartName(user, partIndex), Digest: b.parts[partIndex].digest, SizeBytes: b.parts[partIndex].sizeBytes,
		FirstChunk: uint32(partIndex * chunksPerPart), ChunkCount: uint32(b.countPartChunks(partIndex)),
	}
}

// readContent returns the file, or the first of its replacements that is intact.
func (p Part) readContent(ctx context.Context, files repository.Repository) ([]byte, error) {
	for index, name := range listReplacementNames(p.Name) {
		content, err := files.Get(ctx, name)
		if err == nil && sha256.Sum256(content) == p.Digest || err != nil && !IsDamage(err) {
			return content, err
		} else if index > 0 && errors.Is(err, wire.ErrNotFound) {
			break
		}
	}
	return nil, newChecksumError(p.Name)
}

// writePart stores the file called name or, where a damaged one must not be overwritten, its next replacement.
func writePart(ctx context.Context, files repository.Repository, name string, content []byte) (err error) {
	for _, candidate := range listReplacementNames(name) {
		if err = files.Put(ctx, candidate, content); !errors.Is(err, repository.ErrExists) {
			break
		}
	}
	return err
}

// ReadChunks returns the verified chunks of the file.
func (p Part) ReadChunks(ctx context.Context, files repository.Repository) ([][]byte, error) {
	content, err := p.readContent(ctx, files)
	chunks := make([][]byte, min(p.ChunkCount, chunksPerPart))
	for index := 0; index < len(chunks) && err == nil; index++ {
		chunks[index], content, err = cutFrame(content)
	}
	return chunks, err
}

// CopyPart implements export.PartCopier. If the other node fails, the caller reads the
// file itself, and so also learns whether that is damaged.
func (o *objectSource) CopyPart(ctx context.Context, upload *storageclient.Upload) (chunkCount uint32) {
	c := &o.chunks
	if c.reader.CopyPart == nil || len(c.unread) > 0 {
		return 0
	}
	part := c.blobs[0].describePart(c.user, c.partIndex)
	if c.reader.CopyPart(ctx, part, upload) != nil {
		return 0
	}
	c.partIndex++
	return part.ChunkCount
}

// checkSize fails unless files has a file of the part's name and at least its size.
func (p Part) checkSize(ctx context.Context, files repository.Repository) error {
	_, err := files.GetRange(ctx, p.Name, p.SizeBytes-1, 1)
	return err
}
