package database

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/offheap"
)

const (
	// bucketBits gives chains of about 5 entries at 40 million users, and of 48 at 400 million.
	bucketBits     = 23
	bucketCount    = 1 << bucketBits
	stripeCount    = 4096
	userEntryBytes = int(unsafe.Sizeof(userEntry{}))
)

// entryIndex is an index in userTable.entries. Zero ends a chain.
type entryIndex uint32

type userEntry struct {
	next entryIndex
	keytree.UserEntry
}

// userTable holds, in subject order, every wrapped user key of the buckets below
// completeCount. It has no secret. One goroutine at a time may modify it,
// concurrently with any number of readers.
type userTable struct {
	// heads and entries are outside the Go heap.
	heads   []entryIndex
	entries []userEntry
	// A stripe guards the chains of its buckets.
	stripes       [stripeCount]sync.RWMutex
	completeCount atomic.Uint32

	// Entries above lastUsed were never allocated.
	lastUsed, firstFree entryIndex
	// lastSet, unless zero, is the entry that setUser stored last. A rotation and the loader store
	// consecutive users, and would otherwise search a chain from its head for each of them.
	lastSet entryIndex
}

// newUserTable reserves address space. Pages use memory once they are written.
func newUserTable(capacity int) (*userTable, error) {
	heads, err := offheap.Allocate[entryIndex](bucketCount)
	if err != nil {
		return nil, err
	}
	entries, err := offheap.Allocate[userEntry](capacity + 1)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("allocate a table of %d wrapped keys: %w", capacity, err), offheap.Release(heads))
	}
	return &userTable{heads: heads, entries: entries}, nil
}

func (t *userTable) releaseMemory() error {
	return errors.Join(offheap.Release(t.heads), offheap.Release(t.entries))
}

// locateBucket accepts a subject or any prefix of one.
func locateBucket(subject []byte) uint32 {
	var padded [4]byte
	copy(padded[:], subject)
	return binary.BigEndian.Uint32(padded[:]) >> (32 - bucketBits)
}

// findLink returns the link to the first entry from start on that is not before subject.
func (t *userTable) findLink(start *entryIndex, subject *wire.Subject) (link *entryIndex, isEqual bool) {
	for link = start; *link != 0; link = &t.entries[*link].next {
		if order := bytes.Compare(t.entries[*link].Subject[:], subject[:]); order >= 0 {
			return link, order == 0
		}
	}
	return link, false
}

// findUser appends the wrapped key of subject to destination. The result is valid
// only if isKnown.
func (t *userTable) findUser(destination []byte, subject *wire.Subject) (wrapped []byte, found, isKnown bool) {
	bucket := locateBucket(subject[:])
	stripe := &t.stripes[bucket%stripeCount]
	stripe.RLock()
	defer stripe.RUnlock()
	if bucket >= t.completeCount.Load() {
		return nil, false, false
	}
	link, found := t.findLink(&t.heads[bucket], subject)
	if found {
		destination = append(destination, t.entries[*link].Wrapped[:]...)
	}
	return destination, found, true
}

// appendBucket appends the users of bucket. The result is valid only if isKnown.
func (t *userTable) appendBucket(users []keytree.UserEntry, bucket uint32) (_ []keytree.UserEntry, isKnown bool) {
	stripe := &t.stripes[bucket%stripeCount]
	stripe.RLock()
	defer stripe.RUnlock()
	isKnown = bucket < t.completeCount.Load()
	for index := t.heads[bucket]; index != 0; index = t.entries[index].next {
		users = append(users, t.entries[index].UserEntry)
	}
	return users, isKnown
}

// setUser stores the wrapped key of subject or, if that is nil, deletes it. It
// returns false if the table is full.
func (t *userTable) setUser(subject *wire.Subject, wrapped []byte) bool {
	bucket := locateBucket(subject[:])
	stripe := &t.stripes[bucket%stripeCount]
	stripe.Lock()
	defer stripe.Unlock()
	start := &t.heads[bucket]
	if last := &t.entries[t.lastSet]; t.lastSet != 0 && locateBucket(last.Subject[:]) == bucket && bytes.Compare(last.Subject[:], subject[:]) < 0 {
		start = &last.next
	}
	link, found := t.findLink(start, subject)
	if wrapped == nil {
		if found {
			t.freeEntry(link)
		}
		return true
	}
	if !found {
		added := t.allocateEntry()
		if added == 0 {
			return false
		}
		t.entries[added].Subject, t.entries[added].next, *link = *subject, *link, added
	}
	copy(t.entries[*link].Wrapped[:], wrapped)
	t.lastSet = *link
	return true
}

func (t *userTable) allocateEntry() (index entryIndex) {
	if index = t.firstFree; index != 0 {
		t.firstFree = t.entries[index].next
	} else if int(t.lastUsed)+1 < len(t.entries) {
		t.lastUsed++
		index = t.lastUsed
	}
	return index
}

func (t *userTable) freeEntry(link *entryIndex) {
	freed := *link
	t.lastSet = 0
	*link, t.entries[freed].next, t.firstFree = t.entries[freed].next, t.firstFree, freed
}

// dropBuckets makes every bucket from first on unknown, and empties those below end.
func (t *userTable) dropBuckets(first, end uint32) {
	t.completeCount.Store(first)
	for bucket := first; bucket < end; bucket++ {
		if head := &t.heads[bucket]; *head != 0 {
			stripe := &t.stripes[bucket%stripeCount]
			stripe.Lock()
			for *head != 0 {
				t.freeEntry(head)
			}
			stripe.Unlock()
		}
	}
}

// followWrite keeps the complete buckets complete. A full table gives up its last ones.
func (t *userTable) followWrite(subject *wire.Subject, wrapped []byte) {
	for end := t.completeCount.Load(); locateBucket(subject[:]) < end && !t.setUser(subject, wrapped); end-- {
		t.dropBuckets(end-1, end)
	}
}
