package state

import (
	"math"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// unremovedSet holds the subjects that have a tombstone and await their epoch. It
// spares key lookups and polls for receipts the read of a tombstone, however long
// the backlog is (journal/large-run.md).
type unremovedSet [256]unremovedShard

type unremovedShard struct {
	mutex sync.Mutex
	// existed is Tombstone.Existed of each subject.
	existed map[wire.Subject]bool
}

func (s *unremovedSet) addErasure(erasure PendingErasure) {
	shard := &s[erasure.Subject[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.existed == nil {
		shard.existed = map[wire.Subject]bool{}
	}
	shard.existed[erasure.Subject] = erasure.Existed()
}

func (s *unremovedSet) deleteSubject(subject wire.Subject) {
	shard := &s[subject[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if delete(shard.existed, subject); len(shard.existed) == 0 {
		shard.existed = nil // A map never shrinks.
	}
}

// loadUnremoved reads the backlog of the epochs, which is usually empty.
func (s *State) loadUnremoved() error {
	return s.scanIndexed(pendingPrefix, s.View().RemovedCount, math.MaxInt, func(sequence uint64, value []byte) error {
		erasure, err := decodePending(sequence, value)
		s.unremoved.addErasure(erasure)
		return err
	})
}

// FindUnremoved reports whether the erasure of subject awaits its epoch, and if so,
// whether the user had a key. It does not read the store. If found is false, a key of
// subject that is read afterwards had no tombstone at the time of the call.
func (s *State) FindUnremoved(subject wire.Subject) (existed, found bool) {
	shard := &s.unremoved[subject[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	existed, found = shard.existed[subject]
	return existed, found
}
