package state

import (
	"math"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// cancellationIndex holds the key of each RequestOutcome whose first byte is that of a cancellation. An erasure
// request looks for a cancellation of each of its users, and nearly always finds none, which in the store
// would cost a search of every level. Only Open and Apply use it.
type cancellationIndex map[wire.RequestID]struct{}

func isCancellationID(id wire.RequestID) bool {
	return changeKind(id[0]) == changeCancellation || changeKind(id[0]) == changeRequesterCancellation
}

// mayContain returns false only if the store has no outcome of id.
func (i cancellationIndex) mayContain(id wire.RequestID) bool {
	if !isCancellationID(id) {
		return true
	}
	_, found := i[id]
	return found
}

// followWrite takes each write of a committed transaction.
func (i cancellationIndex) followWrite(key, value []byte) {
	if key[0] != outcomePrefix || !isCancellationID(wire.RequestID(key[1:])) {
		return
	}
	if value == nil {
		delete(i, wire.RequestID(key[1:]))
	} else {
		i[wire.RequestID(key[1:])] = struct{}{}
	}
}

func (s *State) loadCancellationIndex() error {
	s.cancellations = cancellationIndex{}
	for _, kind := range []changeKind{changeCancellation, changeRequesterCancellation} {
		err := s.scanRange([]byte{outcomePrefix, byte(kind)}, []byte{outcomePrefix, byte(kind) + 1}, math.MaxInt, func(key, value []byte) error {
			s.cancellations.followWrite(key, value)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
