package export

import (
	"bufio"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Writer encodes a stream.
type Writer struct {
	output     *bufio.Writer
	frameCount uint32
	payload    []byte
}

// BeginReplicaFunc starts the stream of a returned replica whose incarnation began with fill. Deletions up to
// the entry at tombstoneHorizon may be missing from it. coverage is empty unless its items have stamps.
type BeginReplicaFunc func(fill *storageapi.RecoveryState, tombstoneHorizon uint64, coverage storageapi.Coverage) (*Writer, error)

// NewWriter starts a stream on output.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	w := &Writer{output: bufio.NewWriterSize(output, bufferBytes)}
	if _, err := w.output.WriteString(Magic); err != nil {
		return nil, err
	}
	return w, w.writeFrame(kindHeader, header.encode(nil))
}

// WriteItem appends item, which must sort after the previous one. The caller
// then writes each of the item's chunks.
func (w *Writer) WriteItem(item *Item) error {
	w.payload = item.encode(w.payload[:0])
	return w.writeFrame(item.Kind, w.payload)
}

// WriteChunk appends the next chunk of the last item.
func (w *Writer) WriteChunk(chunk []byte) error { return w.writeFrame(kindChunk, chunk) }

// Close writes the trailer and flushes. It does not close the output.
func (w *Writer) Close() error {
	if err := w.writeFrame(kindTrailer, nil); err != nil {
		return err
	}
	return w.output.Flush()
}

func (w *Writer) writeFrame(kind Kind, payload []byte) error {
	if len(payload) > maxFrameBytes {
		return fmt.Errorf("frame of %d bytes exceeds %d: %w", len(payload), maxFrameBytes, wire.ErrInvalid)
	}
	header := wire.AppendUint32(append(w.output.AvailableBuffer(), byte(kind)), uint32(len(payload)))
	header = wire.AppendUint32(header, computeFrameChecksum(w.frameCount, kind, payload))
	w.frameCount++
	if _, err := w.output.Write(header); err != nil {
		return err
	}
	_, err := w.output.Write(payload)
	return err
}
