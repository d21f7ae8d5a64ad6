package listing

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

const (
	// maxPackedEntryCount bounds the addresses that each listing copies twice.
	maxPackedEntryCount = 256
	addressBytes        = 4
	packedBytesPerEntry = 2 * addressBytes
)

// packedContents is the contents of a small index that is not in use. The spare room of arena holds the
// window's byName and byRecordKey, pair by pair. The zero value stands for empty contents.
type packedContents struct {
	arena                 arena
	entryCount, liveBytes uint32
	position              storageapi.PartitionPosition
	ruleGenerations       [2]int64
}

// getPackingBytes returns the spare room that an arena of entryCount entries should keep.
func getPackingBytes(entryCount int) int {
	return packedBytesPerEntry * min(entryCount, maxPackedEntryCount)
}

// pack returns c in packed form, if it has one. c must not be used afterwards.
func (c *contents) pack() (_ packedContents, isPacked bool) {
	w := c.window
	if w == nil {
		return packedContents{}, c.isEmpty()
	}
	room := w.arena[len(w.arena):cap(w.arena)]
	if !w.coversAllNames() || len(w.byName) > maxPackedEntryCount || len(room) < getPackingBytes(len(w.byName)) {
		return packedContents{}, false
	}
	for index, at := range w.byName {
		binary.LittleEndian.PutUint32(room[index*packedBytesPerEntry:], at)
		binary.LittleEndian.PutUint32(room[index*packedBytesPerEntry+addressBytes:], w.byRecordKey[index])
	}
	return packedContents{w.arena, uint32(len(w.byName)), uint32(w.liveBytes), c.position, c.ruleGenerations}, true
}

// unpack reverses pack. capacityBytes is the argument of newWindow.
func (p *packedContents) unpack(capacityBytes int) contents {
	if p.position.Index == 0 {
		return contents{}
	}
	const spareAddressCount = 8
	w, room := newWindow(capacityBytes), p.arena[len(p.arena):cap(p.arena)]
	w.arena, w.liveBytes = p.arena, int(p.liveBytes)
	w.byName = make([]address, p.entryCount, p.entryCount+spareAddressCount)
	w.byRecordKey = make([]address, p.entryCount, p.entryCount+spareAddressCount)
	for index := range w.byName {
		w.byName[index] = binary.LittleEndian.Uint32(room[index*packedBytesPerEntry:])
		w.byRecordKey[index] = binary.LittleEndian.Uint32(room[index*packedBytesPerEntry+addressBytes:])
	}
	return contents{window: w, position: p.position, ruleGenerations: p.ruleGenerations}
}
