package database

import (
	"bytes"
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

const (
	pageKeyBytes = 1 + 4
	// indexedPositionCount covers a tree of 2^24 leaves. Later positions go to the B-tree, because they are
	// so sparse in one buffer that their blocks would be as large as its records.
	indexedPositionCount = 1 << 24
	positionsPerBlock    = 256
)

// pageIndex maps the position of a key tree page to its record in a write buffer. Most
// of a removal's writes are pages, and their positions are dense, so an array replaces
// the descent of the B-tree (journal/pipelined-creations.md). A tree of
// keytree.DefaultShape needs at most 5.6 MB.
type pageIndex struct {
	// blocks hold a record's location plus one, or zero.
	blocks []*[positionsPerBlock]uint32
}

func parsePagePosition(key []byte) (position uint32, isPage bool) {
	if len(key) != pageKeyBytes || key[0] != keytree.PageRecordPrefix {
		return 0, false
	}
	position = binary.BigEndian.Uint32(key[1:])
	return position, position < indexedPositionCount
}

// countPagesBefore returns the number of positions whose keys precede bound.
func countPagesBefore(bound []byte) uint32 {
	var padded [pageKeyBytes]byte
	copy(padded[:], bound)
	if padded[0] < keytree.PageRecordPrefix {
		return 0
	}
	position, isPage := parsePagePosition(padded[:])
	if !isPage {
		return indexedPositionCount
	}
	if bytes.Compare(padded[:], bound) < 0 {
		position++
	}
	return position
}

func (p *pageIndex) setLocation(position, location uint32) {
	blockIndex := int(position / positionsPerBlock)
	if missingCount := blockIndex + 1 - len(p.blocks); missingCount > 0 {
		p.blocks = append(p.blocks, make([]*[positionsPerBlock]uint32, missingCount)...)
	}
	if p.blocks[blockIndex] == nil {
		p.blocks[blockIndex] = new([positionsPerBlock]uint32)
	}
	p.blocks[blockIndex][position%positionsPerBlock] = location + 1
}

func (p *pageIndex) findLocation(position uint32) (location uint32, found bool) {
	p.visitLocations(position, position+1, func(visited uint32) bool {
		location, found = visited, true
		return false
	})
	return location, found
}

// visitLocations visits the positions in [first, end) in order. It returns false once visit does.
func (p *pageIndex) visitLocations(first, end uint32, visit func(location uint32) bool) bool {
	end = min(end, uint32(len(p.blocks))*positionsPerBlock)
	for position := first; position < end; position++ {
		block := p.blocks[position/positionsPerBlock]
		if block == nil {
			position |= positionsPerBlock - 1
		} else if stored := block[position%positionsPerBlock]; stored != 0 && !visit(stored-1) {
			return false
		}
	}
	return true
}
