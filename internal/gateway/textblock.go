package gateway

import (
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// maxTextBlockBytes bounds the memory that one cached entry keeps alive.
const maxTextBlockBytes = 4 << 10

// textBlock holds the strings that the listing cache retains. Pages in flight share
// them, so no owner can zero them; the garbage collector does once they are
// unreachable. Such an allocation takes a global lock, so several entries share one.
type textBlock struct {
	free []byte
	// remainingEntryCount is how many calls of moveStrings may follow.
	remainingEntryCount int
}

// moveStrings replaces each of texts with a copy in the block.
func (b *textBlock) moveStrings(texts ...*string) {
	totalBytes := 0
	for _, text := range texts {
		totalBytes += len(*text)
	}
	if len(b.free) < totalBytes {
		blockBytes := max(totalBytes, min(totalBytes*b.remainingEntryCount, maxTextBlockBytes))
		keymem.Protect(func() { b.free = make([]byte, blockBytes) })
	}
	for _, text := range texts {
		length := copy(b.free, *text)
		*text, b.free = wipe.AliasString(b.free[:length]), b.free[length:]
	}
}
