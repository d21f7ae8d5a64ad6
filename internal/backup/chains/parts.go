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
