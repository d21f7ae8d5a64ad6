package layers

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A segment file is a sequence of blocks and then a table. A block is segmentMagic
// and a frame of items. The table holds each block's addresses, size and digest.
const (
	segmentMagic = "SHREDSG\x02"
	// A block is the unit of reading and of damage. A segment is the unit of repair.
	targetBlockBytes   = 128 << 10
	targetSegmentBytes = 4 << 20
	blockHeaderBytes   = len(segmentMagic) + frameHeaderBytes
	minTableRowBytes   = 3*sha256.Size + 1
)

// blockLocation is a row of a segment's table.
type blockLocation struct {
	first, last       ObjectAddress
	offset, sizeBytes int64
	digest            Digest
}

// segmentWriter divides sorted items into segments.
type segmentWriter struct {
	files         repository.Repository
	jobID, suffix string
	// bundler, unless nil, replaces those three fields.
	bundler *Bundler
	// targetBytes defaults to targetSegmentBytes.
	targetBytes int

	content []byte
	blocks  []blockLocation
	// isBlockOpen means that the last of blocks has no size and digest yet.
	isBlockOpen bool

	segments     []Segment
	writtenBytes int64
}

// addItem returns the encoded size of next.
func (w *segmentWriter) addItem(ctx context.Context, next *item) (int, error) {
	if !w.isBlockOpen {
		w.blocks = append(w.blocks, blockLocation{first: next.getAddress(), offset: int64(len(w.content))})
		w.content, w.isBlockOpen = wire.AppendUint32(append(w.content, segmentMagic...), 0), true
	}
	block, offset := &w.blocks[len(w.blocks)-1], len(w.content)
	block.last, w.content = next.getAddress(), next.appendTo(w.content)
	sizeBytes := len(w.content) - offset
	if int64(len(w.content))-block.offset >= targetBlockBytes {
		w.closeBlock()
	}
	if len(w.content) >= cmp.Or(w.targetBytes, targetSegmentBytes) {
		return sizeBytes, w.flushSegment(ctx)
	}
	return sizeBytes, nil
}

func (w *segmentWriter) closeBlock() {
	if w.isBlockOpen {
		block := &w.blocks[len(w.blocks)-1]
		encoded := w.content[block.offset:]
		binary.BigEndian.PutUint32(encoded[len(segmentMagic):], uint32(len(encoded)-blockHeaderBytes))
		block.sizeBytes, block.digest, w.isBlockOpen = int64(len(encoded)), sha256.Sum256(encoded), false
	}
}

func (w *segmentWriter) flushSegment(ctx context.Context) (err error) {
	if w.closeBlock(); len(w.blocks) == 0 {
		return nil
	}
	table := wire.AppendUvarint(nil, uint64(len(w.blocks)))
	for _, block := range w.blocks {
		table = append(wire.AppendUvarint(block.last.Append(block.first.Append(table)), uint64(block.sizeBytes)), block.digest[:]...)
	}
	first, last := w.blocks[0].first, w.blocks[len(w.blocks)-1].last
	segment := Segment{
		Range: GetUserRange(first.User, last.User), First: first, Last: last,
		SizeBytes: int64(len(w.content) + len(table)), TableBytes: len(table), TableDigest: sha256.Sum256(table),
	}
	if w.bundler != nil {
		segment.Name, segment.Offset, err = w.bundler.addContent(ctx, first.User, w.content, table)
	} else {
		content := slices.Concat(w.content, table)
		segment.Name, segment.Checksum = generateRecordFileName(first.User, w.jobID, w.suffix), repository.ComputeChecksum(content)
		err = w.files.Put(ctx, segment.Name, content)
	}
	w.content, w.blocks = w.content[:0], nil
	w.segments, w.writtenBytes = append(w.segments, segment), w.writtenBytes+segment.SizeBytes
	return err
}

// element is an item, or a span of addresses whose items cannot be read.
type element struct {
	address ObjectAddress
	// item is nil for a damaged span, which includes lastAddress.
	item        *item
	lastAddress ObjectAddress
	// isRecovered means that the items of a damaged span follow, from another file.
	isRecovered bool
}

func (e *element) getUsers() wire.Range { return GetUserRange(e.address.User, e.lastAddress.User) }

// segmentRead collects the elements of a segment that belong to users.
type segmentRead struct {
	*Reader
	segment  Segment
	users    wire.Range
	elements []element
	// content is the whole file, if that was fetched.
	content []byte
}

// readSegment returns the elements of segment.Range. It takes one request if that is
// the whole file, and otherwise one for the table and one for the blocks.
func (r *Reader) readSegment(ctx context.Context, segment Segment) ([]element, error) {
	read := &segmentRead{Reader: r, segment: segment, users: segment.Range}
	var err error
	if segment.SizeBytes <= 2*targetBlockBytes || segment.Range.Covers(GetUserRange(segment.First.User, segment.Last.User)) {
		if segment.isBundled() {
			read.content, err = read.readRange(ctx, 0, segment.SizeBytes)
		} else if read.content, err = r.files.Get(ctx, segment.Name); err == nil && int64(len(read.content)) != segment.SizeBytes {
			err = newChecksumError(segment.Name)
		}
	}
	if err == nil {
		err = read.readBlocks(ctx)
	}
	if IsDamage(err) {
		read.addDamage(segment.First, segment.Last)
		err = nil
	}
	return read.elements, err
}

func (s *segmentRead) readRange(ctx context.Context, offset, length int64) ([]byte, error) {
	if s.content != nil {
		return s.content[offset : offset+length], nil
	}
	return s.files.GetRange(ctx, s.segment.Name, s.segment.Offset+offset, int(length))
}

// readTable returns the blocks that overlap the users.
func (s *segmentRead) readTable(ctx context.Context) (blocks []blockLocation, _ error) {
	tableBytes := int64(s.segment.TableBytes)
	table, err := s.readRange(ctx, s.segment.SizeBytes-tableBytes, tableBytes)
	if err != nil {
		return nil, err
	} else if sha256.Sum256(table) != s.segment.TableDigest {
		return nil, newChecksumError(s.segment.Name)
	}
	decoder, offset := wire.NewDecoder(table), int64(0)
	for range decoder.Count(minTableRowBytes) {
		block := blockLocation{first: storageapi.DecodeObjectAddress(decoder), last: storageapi.DecodeObjectAddress(decoder), offset: offset, sizeBytes: int64(decoder.Uvarint())}
		decoder.Fill(block.digest[:])
		if offset += block.sizeBytes; s.users.Overlaps(GetUserRange(block.first.User, block.last.User)) {
			blocks = append(blocks, block)
		}
	}
	return blocks, decoder.Finish()
}

func (s *segmentRead) readBlocks(ctx context.Context) error {
	blocks, err := s.readTable(ctx)
	if err != nil || len(blocks) == 0 {
		return err
	}
	first, last := blocks[0], blocks[len(blocks)-1]
	content, err := s.readRange(ctx, first.offset, last.offset+last.sizeBytes-first.offset)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		encoded := content[block.offset-first.offset:][:block.sizeBytes]
		items, _, err := cutBlock(encoded)
		if err != nil || sha256.Sum256(encoded) != block.digest {
			s.addDamage(block.first, block.last)
			continue
		}
		for _, decoded := range items {
			if s.users.Contains(decoded.User) {
				s.elements = append(s.elements, element{address: decoded.getAddress(), item: decoded})
			}
		}
	}
	return nil
}

// cutBlock returns the items of the first block of content, and what follows it.
func cutBlock(content []byte) (items []*item, remainder []byte, _ error) {
	frame, hasMagic := bytes.CutPrefix(content, []byte(segmentMagic))
	if !hasMagic {
		return nil, nil, wire.ErrCorrupt
	}
	payload, remainder, err := cutFrame(frame)
	if err == nil {
		items, err = decodeBlock(payload)
	}
	return items, remainder, err
}

func (s *segmentRead) addDamage(first, last ObjectAddress) {
	if !s.users.Contains(first.User) {
		first = ObjectAddress{User: s.users.Start}
	}
	if !s.users.Contains(last.User) {
		last = getLastAddress(s.users)
	}
	span := element{address: first, lastAddress: last}
	s.elements = append(s.elements, span)
	// The range covers the whole file, whose other users may lie in other partitions.
	s.recordDamage(Damage{File: s.segment.Name, Range: GetUserRange(s.segment.First.User, s.segment.Last.User)})
}
