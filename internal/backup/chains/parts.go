package chains

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// These sizes are part of the repository format.
const (
	blockBytes = 1 << 20
	partBytes  = 16 * blockBytes
)

// readBytes is the size of a read. It divides partBytes.
const readBytes = 4 * blockBytes

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// formatPartName returns the file that holds offset of a layer's stream.
func formatPartName(layerName string, offset int64) string {
	return fmt.Sprintf("%s.%06d", layerName, offset/partBytes)
}

// layerWriter splits a stream into parts.
type layerWriter struct {
	ctx   context.Context
	files repository.Repository
	layer *layer
	part  []byte
}

func (w *layerWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		length := min(len(remaining), partBytes-len(w.part))
		if len(w.part)+length > blockBytes {
			w.part = slices.Grow(w.part, partBytes-len(w.part))
		}
		w.part, remaining = append(w.part, remaining[:length]...), remaining[length:]
		if len(w.part) == partBytes {
			if err := w.flushPart(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (w *layerWriter) flushPart() error {
	if len(w.part) == 0 {
		return nil
	}
	if err := w.files.Put(w.ctx, formatPartName(w.layer.Name, w.layer.SizeBytes), w.part); err != nil {
		return err
	}
	for block := range slices.Chunk(w.part, blockBytes) {
		w.layer.Checksums = append(w.layer.Checksums, crc32.Checksum(block, castagnoli))
	}
	w.layer.SizeBytes += int64(len(w.part))
	w.part = w.part[:0]
	return nil
}

// finishLayer writes the last part and then the index file.
func (w *layerWriter) finishLayer() error {
	if err := w.flushPart(); err != nil {
		return err
	}
	encoded, err := repository.EncodeDocument(w.layer)
	if err != nil {
		return err
	}
	return w.files.Put(w.ctx, w.layer.Name+documentSuffix, encoded)
}

// blockReader concatenates the results of readAt, which ends them with io.EOF.
type blockReader struct {
	readAt func(offset int64) ([]byte, error)
	offset int64
	unread []byte
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		block, err := r.readAt(r.offset)
		if err != nil {
			return 0, err
		}
		r.unread = block
		r.offset += int64(len(block))
	}
	length := copy(buffer, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}

// newLayerReader returns a layer's stream. It yields only verified bytes.
func newLayerReader(ctx context.Context, files repository.Repository, l *layer) io.Reader {
	return &blockReader{readAt: func(offset int64) ([]byte, error) {
		if offset == l.SizeBytes {
			return nil, io.EOF
		}
		name := formatPartName(l.Name, offset)
		blocks, err := files.GetRange(ctx, name, offset%partBytes, int(min(readBytes, l.SizeBytes-offset)))
		if err != nil {
			return nil, err
		}
		for block := range slices.Chunk(blocks, blockBytes) {
			if crc32.Checksum(block, castagnoli) != l.Checksums[offset/blockBytes] {
				return nil, fmt.Errorf("file %s fails its checksum at offset %d: %w", name, offset%partBytes, wire.ErrCorrupt)
			}
			offset += blockBytes
		}
		return blocks, nil
	}}
}
