package values

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
)

// A pack is an immutable file of payloads in the order of their records' keys: the payloads, a table
// of their addresses, ascending, and offsets, a summary, padding and a trailer. The table has
// no checksum, because a wrong offset fails the checksum of the payload.
const (
	packMagic        = "SHREDPK\x01"
	packTrailerBytes = 3*4 + len(packMagic)
	packRowBytes     = 8 + 4
	packRowsPerBlock = 128
	packBlockBytes   = packRowBytes * packRowsPerBlock
	// maxPackBytes is the payload size at which a new pack is started.
	maxPackBytes = 64 << 20
)

// packSummary is the part of a pack that is kept in memory.
type packSummary struct {
	tableOffset, tableBytes int64
	// blockAddresses holds the first address of each block of the table.
	blockAddresses []Address
	// segments lists the segments whose live payloads the pack holds.
	segments []wal.SegmentID
	// isSorted is false in a pack of an earlier release, whose payloads are in address order.
	isSorted bool
}

func (s *packSummary) encode() []byte {
	buffer := wire.AppendUint32(wire.AppendUint32(nil, uint32(s.tableOffset)), uint32(s.tableBytes))
	buffer = wire.AppendUvarint(buffer, uint64(len(s.blockAddresses)))
	for _, address := range s.blockAddresses {
		buffer = wire.AppendUint64(buffer, uint64(address))
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(s.segments)))
	for _, segment := range s.segments {
		buffer = wire.AppendUint32(buffer, uint32(segment))
	}
	return wire.AppendBool(buffer, s.isSorted)
}

func decodePackSummary(encoded []byte) (packSummary, error) {
	decoder := wire.NewDecoder(encoded)
	summary := packSummary{tableOffset: int64(decoder.Uint32()), tableBytes: int64(decoder.Uint32())}
	summary.blockAddresses = make([]Address, decoder.Count(8))
	for index := range summary.blockAddresses {
		summary.blockAddresses[index] = Address(decoder.Uint64())
	}
	for range decoder.Count(4) {
		summary.segments = append(summary.segments, wal.SegmentID(decoder.Uint32()))
	}
	summary.isSorted = decoder.Remaining() > 0 && decoder.Bool()
	if blockCount := (summary.tableBytes + packBlockBytes - 1) / packBlockBytes; blockCount != int64(len(summary.blockAddresses)) {
		return packSummary{}, fmt.Errorf("pack summary lists %d of %d blocks: %w", len(summary.blockAddresses), blockCount, wire.ErrCorrupt)
	}
	if err := decoder.Finish(); err != nil {
		return packSummary{}, fmt.Errorf("pack summary: %s: %w", err.Error(), wire.ErrCorrupt)
	}
	return summary, nil
}

type pack struct {
	packSummary
	path      string
	sizeBytes int64
	// isPending means that the index does not refer to the pack yet. It is guarded
	// by the value store's mutex.
	isPending bool

	mutex sync.RWMutex
	file  vfs.File // nil once closed
}

func openPack(fs vfs.FS, path string) (*pack, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	p := &pack{path: path, file: file}
	if err := p.readSummary(); err != nil {
		return nil, errors.Join(fmt.Errorf("pack %s: %w", path, err), file.Close())
	}
	return p, nil
}

func (p *pack) readSummary() error {
	info, err := p.file.Stat()
	if err != nil {
		return err
	}
	p.sizeBytes = info.Size()
	trailer := make([]byte, packTrailerBytes)
	if err := fileio.ReadFullAt(p.file, max(p.sizeBytes-int64(packTrailerBytes), 0), trailer); err != nil {
		return err
	}
	decoder := wire.NewDecoder(trailer)
	offset, length, checksum := int64(decoder.Uint32()), int64(decoder.Uint32()), decoder.Uint32()
	if string(decoder.Next(len(packMagic))) != packMagic || offset+length > p.sizeBytes {
		return fmt.Errorf("invalid trailer: %w", wire.ErrCorrupt)
	}
	encoded := make([]byte, length)
	if err := fileio.ReadFullAt(p.file, offset, encoded); err != nil {
		return err
	}
	if fileio.ComputeChecksum(encoded) != checksum {
		return fmt.Errorf("summary checksum mismatch: %w", wire.ErrCorrupt)
	}
	p.packSummary, err = decodePackSummary(encoded)
	return err
}

// readAt fails with wal.ErrSegmentFreed once the pack has been replaced.
func (p *pack) readAt(offset int64, buffer []byte) error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.file == nil {
		return wal.ErrSegmentFreed
	}
	return fileio.ReadFullAt(p.file, offset, buffer)
}

func (p *pack) startRead(offset int64, length int) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.file != nil {
		_ = p.file.Prefetch(offset, int64(length)) // The read reports any error.
	}
}

func (p *pack) close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file := p.file
	p.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// packLocator translates addresses to offsets, keeping the last table block.
type packLocator struct {
	pack       *pack
	blockIndex int
	rows       []byte
	block      [packBlockBytes]byte
}

// findBlock returns the index of the block of the table that would hold address.
func (s *packSummary) findBlock(address Address) int {
	blockIndex, startsBlock := slices.BinarySearch(s.blockAddresses, address)
	if startsBlock {
		return blockIndex
	}
	return max(blockIndex-1, 0)
}

func (l *packLocator) findOffset(p *pack, address Address) (int64, error) {
	blockIndex := p.findBlock(address)
	if l.pack != p || l.blockIndex != blockIndex {
		start := int64(blockIndex) * packBlockBytes
		l.pack, l.rows = nil, l.block[:min(packBlockBytes, p.tableBytes-start)]
		if err := p.readAt(p.tableOffset+start, l.rows); err != nil {
			return 0, err
		}
		l.pack, l.blockIndex = p, blockIndex
	}
	getAddress := func(row int) Address { return Address(binary.BigEndian.Uint64(l.rows[row*packRowBytes:])) }
	rowCount := len(l.rows) / packRowBytes
	row := sort.Search(rowCount, func(row int) bool { return getAddress(row) >= address })
	if row == rowCount || getAddress(row) != address {
		return 0, fmt.Errorf("pack %s lacks address %#x: %w", p.path, address, wire.ErrCorrupt)
	}
	return int64(binary.BigEndian.Uint32(l.rows[row*packRowBytes+8:])), nil
}

// packWriter creates a pack.
type packWriter struct {
	number  uint32
	path    string
	output  *fileio.Writer
	table   []byte
	summary packSummary
}

// writePayload appends a payload, and returns its offset.
func (w *packWriter) writePayload(parts ...[]byte) (offset uint32) {
	offset = uint32(w.output.Size)
	for _, part := range parts {
		w.output.Write(part)
	}
	return offset
}

// addRow locates a payload, whose address must exceed that of the previous row.
func (w *packWriter) addRow(address Address, offset uint32) {
	if len(w.table)%packBlockBytes == 0 {
		w.summary.blockAddresses = append(w.summary.blockAddresses, address)
	}
	if segments := w.summary.segments; len(segments) == 0 || segments[len(segments)-1] != address.GetSegment() {
		w.summary.segments = append(w.summary.segments, address.GetSegment())
	}
	w.table = wire.AppendUint32(wire.AppendUint64(w.table, uint64(address)), offset)
}

func (w *packWriter) finish() error {
	w.summary.tableOffset, w.summary.tableBytes = w.output.Size, int64(len(w.table))
	w.summary.isSorted = true
	w.output.Write(w.table)
	summary := w.summary.encode()
	trailer := wire.AppendUint32(wire.AppendUint32(nil, uint32(w.output.Size)), uint32(len(summary)))
	w.output.Write(summary)
	w.output.Pad(int64(packTrailerBytes))
	w.output.Write(append(wire.AppendUint32(trailer, fileio.ComputeChecksum(summary)), packMagic...))
	return w.output.Finish()
}
