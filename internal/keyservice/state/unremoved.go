package state

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/wire"
)

// unremovedFilter counts, by a part of the subject, the users who have a tombstone
// and are still in the key tree. It spares most lookups the read of a tombstone.
type unremovedFilter [1 << 16]atomic.Int32

func (f *unremovedFilter) getCounter(subject wire.Subject) *atomic.Int32 {
	return &f[binary.BigEndian.Uint16(subject[:])]
}

// loadUnremoved reads the backlog of the epochs, which is usually empty.
func (s *State) loadUnremoved() error {
	return s.scanIndexed(pendingPrefix, s.View().RemovedCount, math.MaxInt, func(sequence uint64, value []byte) error {
		erasure, err := decodePending(sequence, value)
		s.unremoved.getCounter(erasure.Subject).Add(1)
		return err
	})
}

// MayAwaitRemoval returns false only if a key of subject that is read afterwards
// had no tombstone at the time of the call.
func (s *State) MayAwaitRemoval(subject wire.Subject) bool {
	return s.unremoved.getCounter(subject).Load() != 0
}
