package keyservice

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	mirrorStepInterval = 250 * time.Millisecond
	// mirrorWaitTimeout is how long a creation that the repository lacks waits for the mirrors.
	mirrorWaitTimeout = 5 * time.Second
	// creationCopyTimeout is how long a creation that the repository has waits for them. After that
	// timeout, none waits for creationCopyPause.
	creationCopyTimeout, creationCopyPause = 500 * time.Millisecond, 10 * time.Second
)

var errNoKeyStorage = fmt.Errorf("the key archive and a majority of its mirrors are %w, so a recovery could lose the change", wire.ErrUnavailable)

var errUnmarkedLag = fmt.Errorf("a majority of the key archive's mirrors is %w, and the seal stores have not recorded that", wire.ErrUnavailable)

// mirrorSet writes the key archive to storage nodes during one term. While the repository works, callers wait
// only for mirrors that work too. A creation that the repository lacks is acknowledged in these steps:
//  1. The state records that the mirrors are required, which starts a generation.
//  2. A majority of the mirrors stores that record.
//  3. A majority of the seal stores records the generation, so that no recovery omits the mirrors.
//  4. A majority of the mirrors stores the creation.
//
// Only the first creation of an outage waits for steps 1 to 3. A change that the repository has and the mirrors
// lack waits for the same three steps, with the repository in step 2, so that no recovery relies on the mirrors alone.
// File seal stores repeat them for each such change, which exposes every copy and every state that lacks one.
type mirrorSet struct {
	term *term
	// changed covers awaitedSequence, markedGeneration and the progress of the writers.
	changed signal
	// awaitedSequence is the largest sequence that a caller has waited for, and timedOutSequence
	// the largest for which a wait has timed out.
	awaitedSequence, timedOutSequence atomicMaximum
	// laggingSequence is the largest sequence that a caller would acknowledge without the
	// mirrors, and copiedSequence the largest that a majority of them has had.
	laggingSequence, copiedSequence atomicMaximum
	// uncopiedSequence is the largest that a caller would acknowledge without any mirror.
	uncopiedSequence atomicMaximum
	// markedGeneration has passed step 3, and securedSequence step 4.
	markedGeneration atomicMaximum
	securedSequence  atomicMaximum
	// Conditions of newLaterMarkCondition wait for a generation that follows precedingSequence, and for the mark of awaitedGeneration.
	precedingSequence, awaitedGeneration atomicMaximum
	// demand also covers what the repository is writing, although nothing depends on that.
	demand segmentDemand
	// copyTimedOutAt is the last expiry of creationCopyTimeout, or nil.
	copyTimedOutAt atomic.Pointer[time.Time]
	// newerAddresses is keyapi.ArchiveStatus.NewerMirrors, or nil.
	newerAddresses atomic.Pointer[[]string]

	mutex   sync.Mutex
	writers map[wire.NodeID]*mirrorWriter
}

// atomicMaximum only grows.
type atomicMaximum struct{ atomic.Uint64 }

func (m *atomicMaximum) raise(value uint64) (hasGrown bool) {
	for current := m.Load(); value > current; current = m.Load() {
		if m.CompareAndSwap(current, value) {
			return true
		}
	}
	return false
}

func (s *mirrorSet) isEnabled() bool {
	return s.term.machine.unmirrored != nil && s.term.state.View().Version >= wire.ClusterVersion5
}

func (s *mirrorSet) start() {
	if s.term.machine.unmirrored != nil {
		s.term.logic.Go(s.followRecord)
		s.term.logic.Go((&mirrorPlanner{mirrorSet: s}).run)
		s.term.logic.Go(s.markSealStores)
		s.term.logic.Go(s.watchOrigins)
	}
}

// repeatStep calls step after each change, and at least every mirrorStepInterval.
func (s *mirrorSet) repeatStep(step func(*state.View)) {
	for isRunning := true; isRunning; {
		changed := s.changed.Subscribe()
		if s.isEnabled() && s.term.mirrorComparison.hasSucceeded() {
			step(s.term.state.View())
		}
		isRunning = waitForEvent(s.term.ctx, mirrorStepInterval, changed)
	}
}

// followRecord runs a writer for each mirror of the state, and publishes their progress.
func (s *mirrorSet) followRecord() {
	s.repeatStep(func(view *state.View) {
		s.updateWriters(view.Archive.Mirrors.MirrorPlan)
		sequence := s.getMirroredSequence(view)
		s.term.logic.SetMirroredSequence(sequence)
		s.copiedSequence.raise(sequence)
		record := &view.Archive.Mirrors
		if record.IsRequired && record.Generation == s.markedGeneration.Load() && s.securedSequence.raise(sequence) {
			s.term.archiver.advanced.Broadcast()
		}
	})
}

// registerPeer makes mirror reachable before the controller, which names the storage nodes, has started.
func (s *mirrorSet) registerPeer(mirror state.Mirror) {
	if _, isKnown := s.term.Endpoint.GetPeer(mirror.Node); !isKnown && mirror.Address != "" {
		s.term.Endpoint.SetPeer(transport.PeerInfo{ID: mirror.Node, Role: wire.RoleStorage, Address: mirror.Address})
	}
}

func (s *mirrorSet) updateWriters(plan state.MirrorPlan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writers := map[wire.NodeID]*mirrorWriter{}
	for _, mirror := range plan.Nodes {
		s.registerPeer(mirror)
		if writers[mirror.Node] = s.writers[mirror.Node]; writers[mirror.Node] == nil {
			writers[mirror.Node] = s.startWriter(mirror.Node)
		}
	}
	for node, writer := range s.writers {
		if writers[node] == nil {
			writer.stop()
		}
	}
	s.writers = writers
}

func (s *mirrorSet) findWriter(node wire.NodeID) *mirrorWriter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writers[node]
}

// getMirroredSequence returns the sequence that a majority of the mirrors of view has. It stops at
// view, because a later command may have named other mirrors.
func (s *mirrorSet) getMirroredSequence(view *state.View) uint64 {
	record := &view.Archive.Mirrors
	var sequences []uint64
	for _, mirror := range record.Nodes {
		if writer := s.findWriter(mirror.Node); writer != nil {
			sequences = append(sequences, writer.getSequence())
		}
	}
	if len(sequences) < record.Majority() || record.SignersHash != view.Archive.SignersHash {
		return 0
	}
	slices.Sort(sequences)
	return min(sequences[len(sequences)-record.Majority()], view.Mark.Sequence)
}

// waitForRepository delays a write to a mirror until a working repository has the command at sequence.
// It returns at once while the mirrors are required, because a recovery then reads them.
func (s *mirrorSet) waitForRepository(ctx context.Context, sequence uint64) {
	if record := &s.term.state.View().Archive; !record.Mirrors.IsRequired && record.Sequence < sequence {
		s.term.archiver.waitForRepository(ctx, sequence)
	}
}

// isStored reports whether a recovery would find the command at sequence.
func (s *mirrorSet) isStored(sequence uint64) bool {
	return max(s.term.logic.GetArchivedSequence(), s.securedSequence.Load()) >= sequence
}

// checkAvailability fails from the timeout of a wait until the awaited command is stored.
func (s *mirrorSet) checkAvailability() error {
	if !s.isStored(s.timedOutSequence.Load()) {
		return errNoKeyStorage
	}
	return nil
}

// countWorkingMirrors counts the mirrors of view that are complete and answer, or are being opened by a new leader.
func (s *mirrorSet) countWorkingMirrors(view *state.View) (workingCount int) {
	for _, mirror := range view.Archive.Mirrors.Nodes {
		if writer := s.findWriter(mirror.Node); writer == nil || writer.isWorking() {
			workingCount++
		}
	}
	return workingCount
}

func (s *mirrorSet) hasWorkingMajority(view *state.View) bool {
	record := &view.Archive.Mirrors
	return s.countWorkingMirrors(view) >= record.Majority() && record.SignersHash == view.Archive.SignersHash
}

// waitForCopy lets the command at sequence, which the repository has, survive the loss of the repository.
// It returns true once a majority of the mirrors has the command or no majority works, and false after timeout.
func (s *mirrorSet) waitForCopy(ctx context.Context, sequence uint64, timeout time.Duration) bool {
	s.demand.requestAtOnce(sequence)
	return s.changed.waitUntil(ctx, timeout, func() bool {
		view := s.term.state.View()
		return s.getMirroredSequence(view) >= sequence || !s.isEnabled() || !s.hasWorkingMajority(view)
	})
}

// waitForCopyUnlessPaused is waitForCopy with creationCopyTimeout and creationCopyPause.
func (s *mirrorSet) waitForCopyUnlessPaused(ctx context.Context, sequence uint64) {
	timedOutAt := s.copyTimedOutAt.Load()
	isPaused := timedOutAt != nil && time.Since(*timedOutAt) < creationCopyPause
	if !isPaused && !s.waitForCopy(ctx, sequence, creationCopyTimeout) && ctx.Err() == nil {
		s.copyTimedOutAt.Store(new(time.Now()))
	}
}

// waitForCopyOrMark follows waitForCopy. It returns true once a recovery from the mirrors alone finds the command at sequence, or is refused.
func (s *mirrorSet) waitForCopyOrMark(ctx context.Context, sequence uint64, timeout time.Duration) bool {
	isCopied := func(view *state.View) bool {
		return !s.hasGenerations(view) || max(s.getMirroredSequence(view), s.copiedSequence.Load()) >= sequence
	}
	// While one mirror or a later mark covers each change, all mirrors together can still verify the state.
	s.changed.waitUntil(ctx, min(timeout/2, creationCopyTimeout), func() bool {
		view := s.term.state.View()
		furthest := s.getFurthestSequence(view)
		doAllLag := view.Archive.Mirrors.MayAllLag || furthest < s.precedingSequence.Load() || s.countWorkingMirrors(view) == 0
		return isCopied(view) || doAllLag || furthest >= sequence
	})
	hasLaterMark := s.newLaterMarkCondition(sequence)
	return s.changed.waitUntil(ctx, timeout, func() bool {
		view := s.term.state.View()
		if isCopied(view) {
			return true
		}
		if s.laggingSequence.raise(sequence) {
			s.changed.Broadcast()
		}
		record := &view.Archive.Mirrors
		isLagMarked := record.MayLag() && record.LagGeneration <= s.markedGeneration.Load()
		if canMarkEachChange(view) {
			return hasLaterMark(record) && isLagMarked
		}
		hasAnyCopy := s.getFurthestSequence(view) >= sequence
		if !hasAnyCopy && s.uncopiedSequence.raise(sequence) {
			s.changed.Broadcast()
		}
		return isLagMarked && (hasAnyCopy || record.MayAllLag)
	})
}

// getFurthestSequence returns the largest sequence that any mirror of view has.
func (s *mirrorSet) getFurthestSequence(view *state.View) (sequence uint64) {
	for _, mirror := range view.Archive.Mirrors.Nodes {
		if writer := s.findWriter(mirror.Node); writer != nil {
			sequence = max(sequence, writer.getSequence())
		}
	}
	return sequence
}

// waitUntilStored returns nil once isStored holds for sequence, and the mirrors have it or the seal stores have recorded their lag.
func (s *mirrorSet) waitUntilStored(ctx context.Context, sequence uint64) error {
	if err := s.waitForAnyCopy(ctx, sequence); err != nil {
		return err
	}
	if s.waitForCopyUnlessPaused(ctx, sequence); !s.waitForCopyOrMark(ctx, sequence, mirrorWaitTimeout) {
		return errUnmarkedLag
	}
	return nil
}

// waitForAnyCopy returns nil once isStored holds for sequence.
func (s *mirrorSet) waitForAnyCopy(ctx context.Context, sequence uint64) error {
	if s.isStored(sequence) {
		return nil
	}
	s.demand.requestAtOnce(sequence)
	if s.awaitedSequence.raise(sequence) {
		s.changed.Broadcast()
	}
	if err := s.checkAvailability(); err != nil {
		return err
	}
	if s.term.archiver.advanced.waitUntil(ctx, mirrorWaitTimeout, func() bool { return s.isStored(sequence) }) {
		return nil
	}
	if ctx.Err() == nil {
		s.timedOutSequence.raise(sequence)
	}
	return errNoKeyStorage
}

func (s *mirrorSet) getStatus(view *state.View) (statuses []keyapi.MirrorStatus) {
	for _, mirror := range view.Archive.Mirrors.Nodes {
		status := keyapi.MirrorStatus{Address: mirror.Address, Problem: mirrorNotOpenProblem}
		if writer := s.findWriter(mirror.Node); writer != nil {
			status.Problem = writer.describeProblem()
		}
		statuses = append(statuses, status)
	}
	return statuses
}
