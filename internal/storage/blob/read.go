package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

const (
	// maxConcurrentReads bounds the threads that a disk which hangs can block.
	maxConcurrentReads = 32
	maxQueuedReads     = 4096
)

// chunkRange is a verified part of a chunk.
type chunkRange struct {
	header blobapi.ChunkHeader
	// buffer comes from bufferpool, and starts with the record's header. data lies within it.
	buffer, data []byte
}

// readChunk fails with wire.ErrConflict if the chunk was deleted, with wire.ErrNotFound if it
// is absent, and with wire.ErrCorrupt if it is damaged, which it records for repair.
func (r *replica) readChunk(request blobapi.ReadRequest) (chunkRange, error) {
	for {
		incompleteErr := r.checkIndexComplete()
		entry := r.state.Find(request.Chunk)
		switch entry.State {
		case blobapi.ChunkAbsent:
			return chunkRange{}, cmp.Or(incompleteErr, fmt.Errorf("chunk %s of volume %s: %w", request.Chunk, r.volume, wire.ErrNotFound))
		case blobapi.ChunkDeleted:
			return chunkRange{}, fmt.Errorf("upload %s was deleted: %w", request.Chunk.Upload, wire.ErrConflict)
		}
		result, err := r.readEntry(entry, int(request.Offset), int(request.Length))
		if err == nil {
			return result, nil
		}
		if isDamage := errors.Is(err, wire.ErrCorrupt) || isMediumError(err); !isDamage || r.isGone() {
			return chunkRange{}, fmt.Errorf("read volume %s: %s: %w", r.volume, err.Error(), wire.ErrUnavailable)
		}
		if r.markDamaged(entry, err) {
			return chunkRange{}, fmt.Errorf("read volume %s: %s: %w", r.volume, err.Error(), wire.ErrCorrupt)
		}
	}
}

func (r *replica) openChunksFile() (vfs.File, error) {
	file, err := r.disk.filesystem.Open(r.getPath(chunksSuffix))
	if isMediumError(err) && !errors.Is(err, fs.ErrNotExist) {
		r.readErrors.recordFailure()
	}
	return file, err
}

func (r *replica) readEntry(entry protocol.Entry, offset, length int) (chunkRange, error) {
	file, err := r.openChunksFile()
	if err != nil {
		return chunkRange{}, err
	}
	defer file.Close()
	result, err := r.readRecord(file, entry, offset, length)
	if errors.Is(err, wire.ErrCorrupt) {
		evictFromCache(file, entry.GetRange()) // Only what the device returns is evidence of damage.
		result, err = r.readRecord(file, entry, offset, length)
	}
	if isMediumError(err) {
		r.readErrors.recordFailure()
	}
	return result, err
}

// readRecord reads the header and the pieces that overlap the range, in one call if they are adjacent.
func (r *replica) readRecord(file vfs.File, entry protocol.Entry, offset, length int) (result chunkRange, err error) {
	capacityBytes := int(entry.GetRange().GetSize()) - recordHeaderBytes
	offset = min(offset, capacityBytes)
	start, end := offset/pieceBytes*pieceBytes, min(int(alignUp(int64(offset+length), pieceBytes)), capacityBytes)
	buffer := bufferpool.Get(recordHeaderBytes + end - start)
	var content []byte
	if start == 0 {
		content, err = readAvailable(file, buffer, entry.Offset)
	} else if content, err = readAvailable(file, buffer[:recordHeaderBytes], entry.Offset); err == nil && len(content) == recordHeaderBytes {
		content, err = readAvailable(file, buffer[recordHeaderBytes:], entry.Offset+int64(recordHeaderBytes+start))
		content = buffer[:recordHeaderBytes+len(content)]
	}
	if err != nil {
		return result, err
	}
	header, err := r.verifyRecord(content, entry, start, end)
	if err != nil {
		return result, err
	}
	result = chunkRange{header: header.ChunkHeader, buffer: buffer}
	if offset < header.dataBytes {
		result.data = content[recordHeaderBytes:][offset-start : min(offset+length, header.dataBytes)-start]
	}
	return result, nil
}

// verifyRecord checks content, which is the record's header followed by the chunk's bytes from start to end.
func (r *replica) verifyRecord(content []byte, entry protocol.Entry, start, end int) (recordHeader, error) {
	header, err := decodeRecordHeader(content, r.volume, entry.Offset)
	if err != nil {
		return header, err
	}
	if header.ChunkID != entry.ChunkID {
		return header, fmt.Errorf("offset %d holds chunk %s, expected %s: %w: %w", entry.Offset, header.ChunkID, entry.ChunkID, errIndexMismatch, wire.ErrCorrupt)
	}
	return header, header.verifyPieces(content[recordHeaderBytes:], start, end)
}

// runForegroundRead calls read unless ctx ends before the disk has a free slot.
func (d *disk) runForegroundRead(ctx context.Context, read func() error) error {
	defer d.queuedReadCount.Add(-1)
	if d.queuedReadCount.Add(1) > maxQueuedReads {
		return fmt.Errorf("more than %d reads wait for blob directory %s: %w", maxQueuedReads, d.directory, wire.ErrOverloaded)
	}
	select {
	case d.readSlots <- struct{}{}:
		defer func() { <-d.readSlots }()
		d.scheduler.RecordForeground()
		return read()
	case <-ctx.Done():
		return ctx.Err()
	}
}
