package export

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Reader decodes and verifies one stream. It implements Source.
type Reader struct {
	input      *bufio.Reader
	header     Header
	frameCount uint32
	// offset counts the bytes of the stream that have been consumed.
	offset          int64
	payload         []byte
	previous        Item
	remainingChunks uint64
	finished        bool
}

// NewReader reads the header of the stream in input.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: bufio.NewReaderSize(input, bufferBytes)}
	if err := r.readPayload(len(Magic)); err != nil {
		return nil, err
	}
	if string(r.payload) != Magic {
		return nil, r.newCorruptionError("magic is %q, expected %q", r.payload, Magic)
	}
	if err := r.readFrameOfKind(kindHeader); err != nil {
		return nil, err
	}
	var err error
	if r.header, err = decodeHeader(bytes.Clone(r.payload)); err != nil {
		return nil, r.newCorruptionError("%v", err)
	}
	return r, nil
}

// Header returns the stream's header.
func (r *Reader) Header() Header { return r.header }

// Next implements Source. It returns io.EOF only after an intact trailer.
func (r *Reader) Next() (Item, error) {
	for r.remainingChunks > 0 {
		if _, err := r.ReadChunk(); err != nil {
			return Item{}, err
		}
	}
	if r.finished {
		return Item{}, io.EOF
	}
	kind, err := r.readFrame()
	if err != nil {
		return Item{}, err
	}
	if kind == kindTrailer {
		r.finished = true
		return Item{}, io.EOF
	}
	item, err := decodeItem(kind, bytes.Clone(r.payload))
	if err != nil {
		return Item{}, r.newCorruptionError("%v", err)
	}
	if r.previous.Kind != 0 && compareItems(&r.previous, &item) >= 0 {
		return Item{}, r.newCorruptionError("item is out of order")
	}
	r.previous.Kind, r.previous.User = item.Kind, item.User
	r.previous.Record.Key = append(r.previous.Record.Key[:0], item.Record.Key...)
	if len(r.header.ReplicaState) == 0 {
		r.remainingChunks = item.CountChunks()
	}
	return item, nil
}

// ReadChunk implements Source.
func (r *Reader) ReadChunk() ([]byte, error) {
	if r.remainingChunks == 0 {
		return nil, io.EOF
	}
	if err := r.readFrameOfKind(kindChunk); err != nil {
		return nil, err
	}
	r.remainingChunks--
	return r.payload, nil
}

func (r *Reader) readFrameOfKind(expected Kind) error {
	kind, err := r.readFrame()
	if err == nil && kind != expected {
		return r.newCorruptionError("frame type is %d, expected %d", kind, expected)
	}
	return err
}

// readFrame leaves the verified payload of the next frame in r.payload.
func (r *Reader) readFrame() (Kind, error) {
	if err := r.readPayload(frameHeaderBytes); err != nil {
		return 0, err
	}
	kind := Kind(r.payload[0])
	length, checksum := binary.BigEndian.Uint32(r.payload[1:]), binary.BigEndian.Uint32(r.payload[5:])
	if length > maxFrameBytes {
		return 0, r.newCorruptionError("length %d exceeds %d", length, maxFrameBytes)
	}
	if err := r.readPayload(int(length)); err != nil {
		return 0, err
	}
	if computeFrameChecksum(r.frameCount, kind, r.payload) != checksum {
		return 0, r.newCorruptionError("checksum mismatch")
	}
	r.frameCount++
	return kind, nil
}

func (r *Reader) readPayload(length int) error {
	r.payload = slices.Grow(r.payload[:0], length)[:length]
	_, err := io.ReadFull(r.input, r.payload)
	r.offset += int64(length)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return r.newCorruptionError("stream is truncated")
	}
	return err
}

func (r *Reader) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("export stream frame %d: %s: %w", r.frameCount, fmt.Sprintf(format, arguments...), wire.ErrCorrupt)
}
