package state

import (
	"context"
	"encoding/binary"
	"sync/atomic"
)

// filterWordCount gives a filter of 16 MiB. Of the absent keys it
// passes under 0.1% beside 2 million keys, and 6% beside 20 million.
const filterWordCount = 1 << 21

type filterWords [filterWordCount]atomic.Uint64

// locateBits needs no hash function, because a subject and a request ID end with 8 bytes of a hash.
func (w *filterWords) locateBits(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := key[len(key)-8:]
	for _, value := range hash[4:] {
		mask |= 1 << (value % 64)
	}
	return &w[binary.BigEndian.Uint32(hash)/(1<<32/filterWordCount)], mask
}

// keyFilter is a Bloom filter of the records of one prefix, which its keys may omit. Without it, the
// read of an absent record searches every level of the store. It keeps the keys of deleted records.
type keyFilter struct {
	// words is nil until loading starts.
	words      atomic.Pointer[filterWords]
	isComplete atomic.Bool
}

// addKey must precede the write of the record, under State.filterMutex.
func (f *keyFilter) addKey(key []byte) {
	if words := f.words.Load(); words != nil {
		word, mask := words.locateBits(key)
		word.Or(mask)
	}
}

func (f *keyFilter) mayContain(key []byte) bool {
	if !f.isComplete.Load() {
		return true
	}
	word, mask := f.words.Load().locateBits(key)
	return word.Load()&mask == mask
}

func (f *keyFilter) loadKeys(ctx context.Context, store Store, prefix byte) error {
	err := store.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, _ []byte) error {
		f.addKey(key)
		return ctx.Err()
	})
	f.isComplete.Store(err == nil)
	return err
}

// LoadCaches reads the key tree's nodes and the filters of tombstones and request outcomes into memory.
// Without it the state gives the same results, more slowly. It stops when ctx ends.
func (s *State) LoadCaches(ctx context.Context) error {
	if err := s.tree.LoadNodes(ctx); err != nil {
		return err
	}
	s.filterMutex.Lock()
	s.tombstones.words.CompareAndSwap(nil, new(filterWords))
	s.outcomes.words.CompareAndSwap(nil, new(filterWords))
	s.filterMutex.Unlock()
	if err := s.tombstones.loadKeys(ctx, s.store, tombstonePrefix); err != nil {
		return err
	}
	return s.outcomes.loadKeys(ctx, s.store, outcomePrefix)
}
