package protocol

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// epochInterval is the time for which removals accumulate into one batch.
	epochInterval = 100 * time.Millisecond
	// minEpochInterval applies to unused seal keys. It lets the members'
	// publications of one round share an epoch.
	minEpochInterval = 15 * time.Millisecond
	// maxEpochBytes is small because lookups wait while an entry is sent and applied.
	maxEpochBytes = 512 << 10
	// maxInFlightEpochCount allows 10,000 removals/s among 40 million users if a
	// commit takes 120 ms. See journal/removal-cost.md.
	maxInFlightEpochCount = 6
)

type builtEpoch struct {
	*state.CommitEpoch
	// removedCount is the state's RemovedCount after the epoch.
	removedCount uint64
}

// epochBase is the state on which the next epoch is built: the applied one, after
// the epochs in flight.
type epochBase struct {
	epoch, removedCount uint64
	// inFlightShares are those of the last epoch in flight.
	inFlightShares []seal.SealedShare
}

func (s *Sequencer) getBase(view *state.View) epochBase {
	if len(s.inFlight) == 0 {
		return epochBase{epoch: view.Epoch, removedCount: view.RemovedCount}
	}
	last := s.inFlight[len(s.inFlight)-1]
	return epochBase{epoch: last.ParentEpoch + 1, removedCount: last.removedCount, inFlightShares: last.SealedRoot.Shares}
}

func (b epochBase) hasUnusedSealKey(member state.Member) bool {
	usesKey := func(share seal.SealedShare) bool { return share.KeyID == member.SealKeyID }
	return member.HasUnusedSealKey() && !slices.ContainsFunc(b.inFlightShares, usesKey)
}

func (s *Sequencer) getRemovalLimit(view *state.View) uint64 {
	_, pacedLimit := s.pacer.getAllowance()
	return min(pacedLimit, uint64(max(1, maxEpochBytes/s.unlocked.state.Tree().Shape().EstimateRemovalBytes(view.UserCount))))
}

// GetEpochDelay returns the time until the next epoch is due, or false if none is
// needed or it must wait for FinishEpoch. view must be read after the outcome of
// every finished command. releasedSequence is Leader.GetReleasedSequence.
func (s *Sequencer) GetEpochDelay(view *state.View, releasedSequence uint64) (delay time.Duration, isNeeded bool) {
	base, now := s.getBase(view), s.clock.GetMonotonicTime()
	removalCount := view.RequestCount - base.removedCount
	hasUnusedKey := slices.ContainsFunc(view.Members, base.hasUnusedSealKey)
	if (removalCount == 0 && !hasUnusedKey) || s.hasFailed || len(s.inFlight) == maxInFlightEpochCount {
		return 0, false
	}
	if view.Replacement != nil && view.Replacement.Sequence > releasedSequence {
		// A recovery that forgot the incoming member would not count its share.
		return minEpochInterval, true
	}
	if !s.hasWork {
		s.hasWork, s.dueSince = true, now
	}
	interval := epochInterval
	if removalCount >= s.getRemovalLimit(view) {
		interval = 0
	} else if hasUnusedKey {
		interval = minEpochInterval
	}
	nextEpochAt, _ := s.pacer.getAllowance()
	return max(0, s.dueSince+interval-now, nextEpochAt-now), true
}

// BuildEpoch returns an epoch with a fresh root, without the users of the oldest
// erasure requests. view is the one for which GetEpochDelay returned zero. The
// caller must propose epochs in order, and call FinishEpoch for each.
//
// The shares are encrypted to the committed seal keys of view, and the tree
// descends from that of view. So the root reaches no user whose removal precedes
// the checkpoint of one of those keys, whichever of the epochs in flight commit.
func (s *Sequencer) BuildEpoch(view *state.View) (*state.CommitEpoch, error) {
	s.hasWork = false
	base := s.getBase(view)
	subjects, err := s.listSubjects(base.removedCount, min(view.RequestCount-base.removedCount, s.getRemovalLimit(view)))
	if err != nil {
		return nil, err
	}
	s.pacer.recordEpoch(len(subjects))
	root, sealedRoot, err := generateRoot(s.unlocked.state.Cluster(), view.Members)
	if err != nil {
		return nil, err
	}
	defer root.Destroy()
	predecessors := make([]*keytree.Update, len(s.inFlight))
	for index, predecessor := range s.inFlight {
		predecessors[index] = predecessor.Update
	}
	update, err := s.unlocked.keyring.BuildRemoval(subjects, root, predecessors...)
	if err != nil {
		return nil, err
	}
	epoch := &state.CommitEpoch{ParentEpoch: base.epoch, Update: update, SealedRoot: sealedRoot}
	s.inFlight = append(s.inFlight, builtEpoch{CommitEpoch: epoch, removedCount: base.removedCount + uint64(len(subjects))})
	return epoch, nil
}

// FinishEpoch records the outcome of the oldest epoch in flight.
func (s *Sequencer) FinishEpoch(isAccepted bool) {
	s.inFlight = slices.Delete(s.inFlight, 0, 1)
	s.hasFailed = len(s.inFlight) > 0 && (s.hasFailed || !isAccepted)
}

func (s *Sequencer) listSubjects(firstSequence, count uint64) ([]wire.Subject, error) {
	erasures, err := s.unlocked.state.ListPending(firstSequence, int(count))
	subjects := make([]wire.Subject, len(erasures))
	for index, erasure := range erasures {
		subjects[index] = erasure.Subject
	}
	return subjects, err
}

// generateRoot gives every member a share, whether or not it is reachable.
func generateRoot(cluster wire.ClusterID, members []state.Member) (keymem.Key, *seal.SealedRoot, error) {
	recipients := make([]seal.Recipient, len(members))
	for index, member := range members {
		recipients[index] = seal.Recipient{Member: member.Node, PublicKey: member.SealKey}
	}
	return seal.GenerateRoot(cluster, recipients)
}
