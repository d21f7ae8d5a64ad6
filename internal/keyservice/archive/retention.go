package archive

import (
	"cmp"
	"sort"
)

const (
	// mirrorBufferBytes covers some 20 s of a 556/s erasure wave.
	mirrorBufferBytes = 32 << 20
	// An overflow costs a base, so a Buffer grows with the state. At 40 million
	// users it covers 50 s of a 3,600/s erasure wave.
	bufferBytesPerUser   = 12
	maxScaledBufferBytes = 512 << 20
)

// NewMirrorBuffer returns a Buffer for the mirrors. It is never trimmed, so a new leader
// continues a mirror that is a little behind the repository without writing a base.
func NewMirrorBuffer() *Buffer { return &Buffer{limitBytes: mirrorBufferBytes} }

// GrowForUsers raises the capacity of b to that for a state of userCount users. It never lowers it.
func (b *Buffer) GrowForUsers(userCount uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	scaledBytes := int(min(userCount*bufferBytesPerUser, maxScaledBufferBytes))
	if scaledBytes > cmp.Or(b.limitBytes, maxBufferBytes) {
		b.limitBytes = scaledBytes
	}
}

// findResumeSequence returns sequence if the buffer has every later command. Otherwise a base
// must replace the backlog, so it skips what exceeds the buffer's initial capacity.
func (w *Writer) findResumeSequence(sequence uint64) uint64 {
	b, keptBytes := w.source.Buffer, int64(maxBufferBytes)
	if w.source.IsMirror {
		keptBytes = mirrorBufferBytes
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if sequence >= b.start.Sequence {
		return sequence
	}
	skippedCount := sort.Search(len(b.commands), func(index int) bool { return b.endOffset-b.commands[index].offset <= keptBytes })
	return b.start.Sequence + uint64(skippedCount)
}
