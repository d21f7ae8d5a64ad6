package state

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// filterWordCount gives a filter of 16 MiB. Of the subjects without a tombstone it
// passes under 0.1% beside 2 million tombstones, and 6% beside 20 million.
const filterWordCount = 1 << 21

type filterWords [filterWordCount]atomic.Uint64

// locateBits needs no hash function, because a subject is a hash.
func (w *filterWords) locateBits(subject wire.Subject) (word *atomic.Uint64, mask uint64) {
	for _, value := range subject[4:8] {
		mask |= 1 << (value % 64)
	}
	return &w[binary.BigEndian.Uint32(subject[:])/(1<<32/filterWordCount)], mask
}

// tombstoneFilter is a Bloom filter that lets a creation skip the read of a tombstone,
// which would search every level of the store.
type tombstoneFilter struct {
	// words is nil until loading starts.
	words      atomic.Pointer[filterWords]
	isComplete atomic.Bool
}

// addSubject must follow the write of the tombstone, so that a concurrent start of
// loading cannot miss it, and precede the view that includes it.
func (f *tombstoneFilter) addSubject(subject wire.Subject) {
	if words := f.words.Load(); words != nil {
		word, mask := words.locateBits(subject)
		word.Or(mask)
	}
}

func (f *tombstoneFilter) mayContain(subject wire.Subject) bool {
	if !f.isComplete.Load() {
		return true
	}
	word, mask := f.words.Load().locateBits(subject)
	return word.Load()&mask == mask
}

// LoadCaches reads the key tree's nodes and a filter of the tombstones into memory.
// Without it the state gives the same results, more slowly. It stops when ctx ends.
func (s *State) LoadCaches(ctx context.Context) error {
	if err := s.tree.LoadNodes(ctx); err != nil {
		return err
	}
	s.tombstones.words.CompareAndSwap(nil, new(filterWords))
	err := s.store.Scan([]byte{tombstonePrefix}, []byte{tombstonePrefix + 1}, func(key, _ []byte) error {
		s.tombstones.addSubject(wire.Subject(key[1:]))
		return ctx.Err()
	})
	s.tombstones.isComplete.Store(err == nil)
	return err
}
