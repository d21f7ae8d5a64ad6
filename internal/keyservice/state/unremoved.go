package state

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/harbornote/shredstore/internal/wire"
)

// unremovedFilter counts, by a 72-bit prefix of the subject, the users who have a
// tombstone and are still in the key tree. It spares other lookups the read of a
// tombstone, however long the backlog is (journal/large-run.md).
type unremovedFilter [256]unremovedShard

type unremovedShard struct {
	mutex  sync.Mutex
	counts map[uint64]int32
}

func (f *unremovedFilter) addCount(subject wire.Subject, delta int32) {
	shard, prefix := &f[subject[0]], binary.BigEndian.Uint64(subject[1:])
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.counts == nil {
		shard.counts = map[uint64]int32{}
	}
	if shard.counts[prefix] += delta; shard.counts[prefix] == 0 {
		delete(shard.counts, prefix)
	}
}

func (f *unremovedFilter) containsSubject(subject wire.Subject) bool {
	shard := &f[subject[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.counts[binary.BigEndian.Uint64(subject[1:])] != 0
}

// loadUnremoved reads the backlog of the epochs, which is usually empty.
func (s *State) loadUnremoved() error {
	return s.scanIndexed(pendingPrefix, s.View().RemovedCount, math.MaxInt, func(sequence uint64, value []byte) error {
		erasure, err := decodePending(sequence, value)
		s.unremoved.addCount(erasure.Subject, 1)
		return err
	})
}

// MayAwaitRemoval returns false only if a key of subject that is read afterwards
// had no tombstone at the time of the call.
func (s *State) MayAwaitRemoval(subject wire.Subject) bool {
	return s.unremoved.containsSubject(subject)
}
