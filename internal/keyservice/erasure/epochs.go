package erasure

import (
	"cmp"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// maxInFlightCreationCount makes the requests of a burst share their commands.
	maxInFlightCreationCount = 8
	// The rotation of minParallelRemovalCount users takes as long as the encryption of the shares.
	minParallelRemovalCount = 32
)

// Sequencer orders the changes to the key tree in one leadership term. Each epoch or
// creation is built on those in flight. It is not safe for concurrent use.
type Sequencer struct {
	state   *state.State
	keyring *keytree.Keyring
	// updates holds the changes that await FinishUpdate, oldest first, and epochs
	// holds the epochs among them.
	updates []*keytree.Update
	epochs  []builtEpoch
	// hasFailed means that a predecessor of updates failed, so nothing may be built on them.
	hasFailed bool
}

// NewSequencer returns a sequencer for the state that keyring opens.
func NewSequencer(current *state.State, keyring *keytree.Keyring) *Sequencer {
	return &Sequencer{state: current, keyring: keyring}
}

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
	if len(s.epochs) == 0 {
		return epochBase{epoch: view.Epoch, removedCount: view.RemovedCount}
	}
	last := s.epochs[len(s.epochs)-1]
	return epochBase{epoch: last.ParentEpoch + 1, removedCount: last.removedCount, inFlightShares: last.SealedRoot.Shares}
}

func (b epochBase) hasUnusedSealKey(member state.Member) bool {
	usesKey := func(share seal.SealedShare) bool { return share.KeyID == member.SealKeyID }
	return member.HasUnusedSealKey() && !slices.ContainsFunc(b.inFlightShares, usesKey)
}

// EpochWork is what the next epoch would do.
type EpochWork struct {
	RemovalCount uint64
	// InFlightCount is the number of epochs that the next one would build on.
	InFlightCount int
	// HasUnusedKey means that a member has published a seal key that no epoch uses.
	HasUnusedKey bool
	// IsBlocked forbids an epoch until the key archive has advanced.
	IsBlocked bool
}

// GetWork returns false if no epoch is needed or it must wait for FinishUpdate. view must be
// read after the outcome of every finished command. releasedSequence is Leader.GetReleasedSequence.
func (s *Sequencer) GetWork(view *state.View, releasedSequence uint64) (work EpochWork, isNeeded bool) {
	base := s.getBase(view)
	work = EpochWork{
		RemovalCount:  view.RequestCount - base.removedCount,
		InFlightCount: len(s.epochs),
		HasUnusedKey:  slices.ContainsFunc(view.Members, base.hasUnusedSealKey),
		// A recovery that forgot the incoming member would not count its share.
		IsBlocked: view.Replacement != nil && (view.Replacement.AwaitsGrant || view.Replacement.Sequence > releasedSequence),
	}
	return work, (work.RemovalCount > 0 || work.HasUnusedKey) && !s.hasFailed
}

// BuildEpoch returns an epoch with a fresh root, without the users of at most removalLimit
// of the oldest erasure requests. view is one for which GetWork found unblocked work. The
// caller must propose epochs in order, and call FinishUpdate for each.
//
// The shares are encrypted to the committed seal keys of view, and the tree
// descends from that of view. So the root reaches no user whose removal precedes
// the checkpoint of one of those keys, whichever of the epochs in flight commit.
func (s *Sequencer) BuildEpoch(view *state.View, removalLimit uint64) (*state.CommitEpoch, error) {
	base := s.getBase(view)
	subjects, err := s.listSubjects(base.removedCount, min(view.RequestCount-base.removedCount, removalLimit))
	if err != nil {
		return nil, err
	}
	return s.buildEpoch(view, len(subjects), func(root keymem.Key) (*keytree.Update, error) {
		return s.keyring.BuildRemoval(subjects, root, s.updates...)
	})
}

// BuildDeepening is BuildEpoch for an epoch that removes nobody, and splits at most leafLimit leaves.
func (s *Sequencer) BuildDeepening(view *state.View, leafLimit int) (*state.CommitEpoch, error) {
	return s.buildEpoch(view, 0, func(root keymem.Key) (*keytree.Update, error) {
		return s.keyring.BuildDeepening(leafLimit, root, s.updates...)
	})
}

// CanDeepen reports whether BuildDeepening may be called, unless GetWork is blocked. Creations in the leaves
// of a deepening wait for its outcome, so only one is in flight, and the tree's shape is current.
func (s *Sequencer) CanDeepen() bool {
	return !s.hasFailed && !slices.ContainsFunc(s.updates, (*keytree.Update).IsDeepening)
}

func (s *Sequencer) buildEpoch(view *state.View, removalCount int, buildRotation func(root keymem.Key) (*keytree.Update, error),
) (*state.CommitEpoch, error) {
	root, encryptShares, err := seal.GenerateUnsealedRoot(s.state.Cluster(), listRecipients(view.Members))
	if err != nil {
		return nil, err
	}
	defer root.Destroy()
	var sealedRoot *seal.SealedRoot
	var encryptionErr error
	var encryption sync.WaitGroup
	if removalCount < minParallelRemovalCount {
		sealedRoot, encryptionErr = encryptShares()
	} else {
		encryption.Go(func() { sealedRoot, encryptionErr = encryptShares() })
	}
	update, err := buildRotation(root)
	encryption.Wait()
	if err = cmp.Or(err, encryptionErr); err != nil {
		return nil, err
	}
	base := s.getBase(view)
	epoch := &state.CommitEpoch{ParentEpoch: base.epoch, Update: update, SealedRoot: sealedRoot}
	s.updates = append(s.updates, update)
	s.epochs = append(s.epochs, builtEpoch{CommitEpoch: epoch, removedCount: base.removedCount + uint64(len(update.Removed))})
	return epoch, nil
}

// CanCreate reports whether a creation of subjects may be built on ListUpdates now.
// If not, it may be after a call of FinishUpdate.
func (s *Sequencer) CanCreate(subjects []wire.Subject) bool {
	isConflicting := func(update *keytree.Update) bool { return slices.ContainsFunc(subjects, update.AddsPathOf) }
	return !s.hasFailed && len(s.updates)-len(s.epochs) < maxInFlightCreationCount && !slices.ContainsFunc(s.updates, isConflicting)
}

// ListUpdates returns the changes in flight, oldest first. The caller must not modify them.
func (s *Sequencer) ListUpdates() []*keytree.Update { return s.updates }

// AddCreation records a creation that was built on ListUpdates. The caller must propose
// it next, and call FinishUpdate for it.
func (s *Sequencer) AddCreation(creation *state.CreateUsers) {
	s.updates = append(s.updates, creation.Update)
}

// FinishUpdate records the outcome of the oldest change in flight.
func (s *Sequencer) FinishUpdate(isAccepted bool) {
	if s.updates[0].IsRotation() {
		s.epochs = slices.Delete(s.epochs, 0, 1)
	}
	s.updates = slices.Delete(s.updates, 0, 1)
	s.hasFailed = len(s.updates) > 0 && (s.hasFailed || !isAccepted)
}

func (s *Sequencer) listSubjects(firstSequence, count uint64) ([]wire.Subject, error) {
	erasures, err := s.state.ListPending(firstSequence, int(count))
	subjects := make([]wire.Subject, len(erasures))
	for index, erasure := range erasures {
		subjects[index] = erasure.Subject
	}
	return subjects, err
}

// GenerateRoot gives every member a share, whether or not it is reachable.
func GenerateRoot(cluster wire.ClusterID, members []state.Member) (keymem.Key, *seal.SealedRoot, error) {
	return seal.GenerateRoot(cluster, listRecipients(members))
}

func listRecipients(members []state.Member) []seal.Recipient {
	recipients := make([]seal.Recipient, len(members))
	for index, member := range members {
		recipients[index] = seal.Recipient{Member: member.Node, PublicKey: member.SealKey}
	}
	return recipients
}
