package keyservice

import (
	"context"
	"sync"

	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/receipt"
)

// markSealStore returns the store's signing key once its medium has recorded generation.
func (o *storeOwner) markSealStore(_ context.Context, _ transport.Peer, generation uint64) (receipt.PublicKey, error) {
	if err := o.store.RaiseMirrorGeneration(generation); err != nil {
		return receipt.PublicKey{}, err
	}
	return erasure.GetSigningKey(o.store), o.store.Verify()
}

// storeMarks tracks the seal stores that have recorded one generation.
type storeMarks struct {
	generation uint64
	mutex      sync.Mutex
	// isMarked is false for a store whose call is pending.
	isMarked map[receipt.PublicKey]bool
}

// firstMirrorsMark precedes every generation. It only says that an archive which names no mirror is outdated.
const firstMirrorsMark = 1

// markSealStores has every member record the result of selectMark. A majority of the members
// suffices, but hosts that all have the mark also recover from the same source.
func (s *mirrorSet) markSealStores() {
	marks := &storeMarks{}
	s.repeatStep(func(view *state.View) {
		generation := s.selectMark(view)
		if generation == 0 {
			return
		}
		if marks.generation != generation {
			marks = &storeMarks{generation: generation, isMarked: map[receipt.PublicKey]bool{}}
		}
		for _, member := range view.ListParticipants() {
			s.startMarking(marks, member)
		}
		if marks.hasMajority(view) && s.markedGeneration.raise(marks.generation) {
			s.changed.Broadcast()
		}
	})
}

// selectMark returns zero until a copy that a recovery would read has the record that the mark demands.
func (s *mirrorSet) selectMark(view *state.View) uint64 {
	record, archivedSequence := &view.Archive.Mirrors, s.term.logic.GetArchivedSequence()
	switch {
	case record.IsRequired && s.getMirroredSequence(view) >= record.Sequence:
		return record.Generation
	case record.MayLag() && (archivedSequence >= record.Sequence || (s.term.archiver.isFailing() && s.getMirroredSequence(view) >= record.Sequence)):
		return record.LagGeneration
	case record.IsRequired && s.awaitedSequence.Load() > s.securedSequence.Load():
		s.awaitedSequence.raise(record.Sequence)
		s.demand.requestAtOnce(record.Sequence)
	case !record.IsRequired && !record.MayLag() && len(record.Nodes) > 0 && archivedSequence >= record.FirstSequence:
		return firstMirrorsMark
	}
	return 0
}

func (s *mirrorSet) startMarking(marks *storeMarks, member *state.Member) {
	marks.mutex.Lock()
	defer marks.mutex.Unlock()
	expectedKey := member.Signer.PublicKey
	if _, isStarted := marks.isMarked[expectedKey]; isStarted {
		return
	}
	marks.isMarked[expectedKey] = false
	s.term.logic.Go(func() {
		callee := s.term.Endpoint.To(member.Node)
		signingKey, err := callWithTimeout[receipt.PublicKey](s.term.ctx, mirrorWaitTimeout, callee, methodMarkSealStore, marks.generation)
		isMarked := err == nil && signingKey == expectedKey
		if !isMarked {
			waitForEvent(s.term.ctx, mirrorRetryDelay, nil)
		}
		marks.mutex.Lock()
		defer marks.mutex.Unlock()
		if marks.isMarked[expectedKey] = true; !isMarked {
			delete(marks.isMarked, expectedKey)
		}
		s.changed.Broadcast()
	})
}

// hasMajority needs one of the members both before and after a pending replacement, since either can recover.
func (m *storeMarks) hasMajority(view *state.View) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var beforeCount, afterCount int
	for _, member := range view.ListParticipants() {
		if m.isMarked[member.Signer.PublicKey] && !view.IsIncoming(member) {
			beforeCount++
		}
		if m.isMarked[member.Signer.PublicKey] && !view.IsOutgoing(member) {
			afterCount++
		}
	}
	return min(beforeCount, afterCount) >= view.Majority()
}
