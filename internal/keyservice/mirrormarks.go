package keyservice

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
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
		if marks.generation < generation {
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
	isAwaited := s.awaitedGeneration.Load() > s.markedGeneration.Load()
	switch {
	case record.IsRequired && s.getMirroredSequence(view) >= record.Sequence:
		return record.Generation
	case isAwaited && archivedSequence >= record.Sequence && (record.MayLag() || s.getMirroredSequence(view) >= record.Sequence):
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

// newLaterMarkCondition returns a condition for s.changed, which requests and awaits the mark of a generation that follows the command
// at sequence. A copy or a state without that command then has an earlier generation than a majority of the seal stores.
func (s *mirrorSet) newLaterMarkCondition(sequence uint64) func(*state.MirrorRecord) bool {
	var generation uint64
	return func(record *state.MirrorRecord) bool {
		if generation == 0 && record.Sequence >= sequence {
			generation = record.Generation
		}
		if (generation == 0 && s.precedingSequence.raise(sequence)) || s.awaitedGeneration.raise(generation) {
			s.changed.Broadcast()
		}
		return generation != 0 && generation <= s.markedGeneration.Load()
	}
}

// waitForLaterMark reports whether, within timeout, a recovery refuses every copy that lacks the command at sequence.
// A cluster without mirrors has no generations, and returns true.
func (s *mirrorSet) waitForLaterMark(ctx context.Context, sequence uint64, timeout time.Duration) bool {
	hasLaterMark := s.newLaterMarkCondition(sequence)
	return s.changed.waitUntil(ctx, timeout, func() bool {
		view := s.term.state.View()
		return !s.hasGenerations(view) || hasLaterMark(&view.Archive.Mirrors)
	})
}

// hasGenerations reports whether the seal stores can record what the mirrors of view lack.
func (s *mirrorSet) hasGenerations(view *state.View) bool {
	return s.isEnabled() && view.Version >= wire.ClusterVersion6 && len(view.Archive.Mirrors.Nodes) > 0
}

// canMarkEachChange is false if that would wear out a TPM, or exhaust the generations of the incarnation.
func canMarkEachChange(view *state.View) bool {
	const maxGenerationCount = state.MirrorGenerationsPerIncarnation / 2
	return getMarkInterval(view) == minRequiredDuration && view.Archive.Mirrors.Generation < view.GetFirstMirrorGeneration()+maxGenerationCount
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
