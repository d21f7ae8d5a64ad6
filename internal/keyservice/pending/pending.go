// Package pending pages unfinished erasures from the state and queues their fences, in
// bounded memory. It decides nothing about when an erasure is complete.
package pending

import (
	"slices"

	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// MaxPageCount bounds the erasures that one step loads or logs.
const MaxPageCount = 8192

// ListRange returns at most limit pending erasures from firstSequence up to
// endSequence, and the sequence at which to continue.
func ListRange(current *state.State, firstSequence, endSequence uint64, limit int) (_ []state.PendingErasure, nextSequence uint64, _ error) {
	if firstSequence >= endSequence {
		return nil, firstSequence, nil
	}
	erasures, err := current.ListPending(firstSequence, int(min(endSequence-firstSequence, uint64(limit))))
	if err != nil {
		return nil, firstSequence, err
	}
	erasures = slices.DeleteFunc(erasures, func(erasure state.PendingErasure) bool { return erasure.Sequence >= endSequence })
	if len(erasures) == limit {
		endSequence = erasures[limit-1].Sequence + 1
	}
	return erasures, endSequence, nil
}
