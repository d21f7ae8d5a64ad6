package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const (
	// objectsPerPrefix keeps the listing of a prefix within one page.
	objectsPerPrefix = 16
	// photoIndex names the object of each user that is always stored in chunks.
	photoIndex = 0
)

// appendOnlyList is safe for concurrent use.
type appendOnlyList[Item any] struct {
	mutex sync.Mutex
	items []Item
}

func (l *appendOnlyList[Item]) addItem(item Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, item)
}

func (l *appendOnlyList[Item]) getItems() []Item {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.items
}

// chooseItem returns a random item, usually one of the last recentCount, or the
// zero value if there is none.
func (l *appendOnlyList[Item]) chooseItem(recentCount int) (item Item) {
	items := l.getItems()
	if rand.N(4) > 0 {
		items = items[max(0, len(items)-recentCount):]
	}
	if len(items) == 0 {
		return item
	}
	return items[rand.N(len(items))]
}

type user struct {
	id string
	// objects holds those whose first put was acknowledged.
	objects    appendOnlyList[*object]
	nameCount  atomic.Int64
	hasReceipt atomic.Bool
	// photo is nil until its first put was acknowledged.
	photo atomic.Pointer[object]
}

type object struct {
	name string
	// wasDeleted limits an object to one delete, so that a 404 identifies the write
	// that it observed, as a digest does.
	wasDeleted atomic.Bool
}

func formatObjectName(marker string, index int64) string {
	return fmt.Sprintf("%s/%d/%d", marker, index/objectsPerPrefix, index)
}

// getCommonBody returns the body of each user's first object. Its ETag is known
// to the search for plaintext.
func getCommonBody(marker string) []byte { return []byte("profile " + marker) }

// generateBody returns a unique note or, rarely, a photo of one or two chunks.
func generateBody(marker string) []byte {
	const maxNoteBytes, maxPhotoBytes, notesPerPhoto = 2 << 10, 1400 << 10, 200
	if rand.N(notesPerPhoto) == 0 {
		return generateText(marker, 1+rand.N(maxPhotoBytes))
	}
	return generateText(marker, 1+rand.N(maxNoteBytes))
}

// generatePhoto returns a unique body of one or two chunks or, rarely, one that is
// too long for a gateway's chunk cache.
func generatePhoto(marker string) []byte {
	const minBytes, maxBytes, uncachedBytes, cachedPerUncached = 65 << 10, 1400 << 10, 9 << 20, 50
	if rand.N(cachedPerUncached) == 0 {
		return generateText(marker, uncachedBytes)
	}
	return generateText(marker, minBytes+rand.N(maxBytes-minBytes))
}

func generateText(marker string, minBytes int) (text []byte) {
	for len(text) < minBytes {
		text = fmt.Appendf(text, "%s %016x\n", marker, rand.Uint64())
	}
	return text
}
