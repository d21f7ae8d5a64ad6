package listing

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// The offsets of an encoded entry's fields. The name, the record key and the rest of the summary follow the header.
const (
	// forwardOffset holds the entry's new address while its arena is replaced.
	forwardOffset       = 0
	nameLengthOffset    = forwardOffset + 4
	summaryLengthOffset = nameLengthOffset + 2
	keyLengthOffset     = summaryLengthOffset + 2
	dueAtOffset         = keyLengthOffset + 1
	orderOffset         = dueAtOffset + 8
	entryHeaderBytes    = orderOffset + len(envelope.ID{})
)

// address is the offset of an entry in an arena.
type address = uint32

// arena holds encoded entries and no pointers, so a collection does not scan it. It
// only grows, so pages may alias it. The collector zeroes it once it is unreachable.
type arena []byte

func allocateArena(capacityBytes int) (allocated arena) {
	keymem.Protect(func() { allocated = make(arena, 0, capacityBytes) })
	return allocated
}

// getMaxEncodedBytes bounds what appendEntry adds.
func (e *Entry) getMaxEncodedBytes() int {
	return entryHeaderBytes + len(e.RecordKey) + e.GetMaxEncodedBytes()
}

// appendEntry requires room for getMaxEncodedBytes, because append would leave a copy
// that nothing zeroes.
func (a arena) appendEntry(entry *Entry) arena {
	start, unnamed := len(a), entry.Summary
	unnamed.Name = ""
	a = append(append(a[:start+entryHeaderBytes], entry.Name...), entry.RecordKey...)
	summaryStart := len(a)
	a = unnamed.AppendUncompressed(a)
	header := a[start:]
	binary.LittleEndian.PutUint16(header[nameLengthOffset:], uint16(len(entry.Name)))
	binary.LittleEndian.PutUint16(header[summaryLengthOffset:], uint16(len(a)-summaryStart))
	header[keyLengthOffset] = byte(len(entry.RecordKey))
	binary.LittleEndian.PutUint64(header[dueAtOffset:], uint64(entry.DueAt))
	copy(header[orderOffset:], entry.Order[:])
	return a
}

func (a arena) prefetchEntry(at address) {
	const typicalEntryBytes = 128
	prefetch.LoadPrefix(&a[at], typicalEntryBytes)
}

func (a arena) getNameLength(at address) int {
	return int(binary.LittleEndian.Uint16(a[at+nameLengthOffset:]))
}

func (a arena) getName(at address) string {
	return wipe.AliasString(a[int(at)+entryHeaderBytes:][:a.getNameLength(at)])
}

func (a arena) getRecordKey(at address) string {
	return wipe.AliasString(a[int(at)+entryHeaderBytes+a.getNameLength(at):][:a[at+keyLengthOffset]])
}

func (a arena) getOrder(at address) []byte { return a[at:][orderOffset:entryHeaderBytes] }

func (a arena) getCursor(at address) Cursor {
	return Cursor{a.getName(at), envelope.ID(a.getOrder(at))}
}

func (a arena) getDueAt(at address) int64 {
	return int64(binary.LittleEndian.Uint64(a[at+dueAtOffset:]))
}

// getEncoded returns the whole entry.
func (a arena) getEncoded(at address) []byte {
	summaryLength := int(binary.LittleEndian.Uint16(a[at+summaryLengthOffset:]))
	return a[at:][:entryHeaderBytes+a.getNameLength(at)+int(a[at+keyLengthOffset])+summaryLength]
}

// decodeEntry sets entry, whose strings alias the arena.
func (a arena) decodeEntry(at address, entry *Entry) {
	name, recordKey := a.getName(at), a.getRecordKey(at)
	if err := entry.Decode(a.getEncoded(at)[entryHeaderBytes+len(name)+len(recordKey):]); err != nil {
		panic(err)
	}
	entry.Name, entry.RecordKey, entry.Order, entry.DueAt = name, recordKey, envelope.ID(a.getOrder(at)), a.getDueAt(at)
}

// compareByName breaks ties by record key, because a version that moves between two
// records is briefly in both while a scan is being applied.
func (a arena) compareByName(left, right address) int {
	if order := strings.Compare(a.getName(left), a.getName(right)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.getOrder(left), a.getOrder(right)), a.compareByRecordKey(left, right))
}

func (a arena) compareByRecordKey(left, right address) int {
	return strings.Compare(a.getRecordKey(left), a.getRecordKey(right))
}

// moveEntry appends a copy of an entry to destination. getForward then returns its
// address there.
func (a arena) moveEntry(at address, destination arena) arena {
	binary.LittleEndian.PutUint32(a[at+forwardOffset:], address(len(destination)))
	return append(destination, a.getEncoded(at)...)
}

func (a arena) getForward(at address) address {
	return binary.LittleEndian.Uint32(a[at+forwardOffset:])
}
