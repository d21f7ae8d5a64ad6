package protocol

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/keyclient"
	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/seal"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// epochInterval is the time for which removals accumulate into one batch.
	epochInterval = 100 * time.Millisecond
	// minEpochInterval applies to unused seal keys. It lets the members'
	// publications of one round share an epoch.
	minEpochInterval = 15 * time.Millisecond
	// fullEpochInterval only lets waiting creations go before a full batch.
	fullEpochInterval = time.Millisecond
	// fullEpochBytes of removals start an epoch early. Lookups queue behind an entry
	// while it is sent and applied, so a wave is better spread over many small ones.
	fullEpochBytes = 512 << 10
	// maxEpochBytes bounds an epoch, which grows with the round trip and with a backlog.
	maxEpochBytes = 3 << 20
)

// Sequencer builds every change to the key tree on the applied state. The caller
// must wait for each command's outcome before it builds the next. It is not safe
// for concurrent use.
type Sequencer struct {
	unlocked *Unlocked
	clock    Clock
	// dueSince is when work for the next epoch was first seen, if hasWork.
	dueSince time.Duration
	hasWork  bool
}

// NewSequencer returns the sequencer of one leadership term.
func NewSequencer(unlocked *Unlocked, clock Clock) *Sequencer {
	return &Sequencer{unlocked: unlocked, clock: clock}
}

// Creation is a batch of users to create.
type Creation struct {
	// Command is nil if no user is new.
	Command  *state.CreateUsers
	subjects []wire.Subject
	// firstIndexes locates the first occurrence of each subject without a tombstone.
	firstIndexes map[wire.Subject]int
	// listingEntries is set at the first index of each new subject.
	listingEntries [][]byte
}

// BuildCreation generates a key for each of userIDs that is neither live nor
// erased. subjects are those of userIDs.
func (s *Sequencer) BuildCreation(userIDs []string, subjects []wire.Subject) (*Creation, error) {
	creation := &Creation{
		subjects:       subjects,
		firstIndexes:   make(map[wire.Subject]int, len(subjects)),
		listingEntries: make([][]byte, len(subjects)),
	}
	for index, subject := range slices.Backward(subjects) {
		creation.firstIndexes[subject] = index
	}
	candidates := make([]wire.Subject, 0, len(subjects))
	for _, subject := range slices.SortedFunc(slices.Values(subjects), state.CompareSubjects) {
		switch _, isErased, err := s.unlocked.state.GetTombstone(subject); {
		case err != nil:
			return nil, err
		case isErased:
			delete(creation.firstIndexes, subject)
		default:
			candidates = append(candidates, subject)
		}
	}
	update, err := s.unlocked.keyring.BuildObservedInsert(candidates, func(subject wire.Subject, key keymem.UserKey) {
		index := creation.firstIndexes[subject]
		creation.listingEntries[index] = encodeListingEntry(subject, key, userIDs[index])
	})
	if err == nil && len(update.Users) > 0 {
		entries := slices.DeleteFunc(slices.Clone(creation.listingEntries), func(entry []byte) bool { return entry == nil })
		creation.Command = &state.CreateUsers{Update: update, ListingChunks: encodeListingChunks(entries, s.clock.GetWallTime())}
	}
	return creation, err
}

// ListStates returns the outcome for each user, given the value of the applied
// command, or nil if there was no command.
func (c *Creation) ListStates(value any) []keyclient.UserState {
	erasedSubjects, _ := value.([]wire.Subject)
	for _, subject := range erasedSubjects {
		delete(c.firstIndexes, subject)
	}
	states := make([]keyclient.UserState, len(c.subjects))
	for index, subject := range c.subjects {
		switch _, isLive := c.firstIndexes[subject]; {
		case !isLive:
			states[index] = keyclient.UserErased
		case c.listingEntries[index] != nil:
			states[index] = keyclient.UserCreated
		default:
			states[index] = keyclient.UserExists
		}
	}
	return states
}

// countRemovals returns how many removals an epoch of about epochBytes holds.
func (s *Sequencer) countRemovals(view *state.View, epochBytes int) uint64 {
	return uint64(max(1, epochBytes/s.unlocked.state.Tree().Shape().EstimateRemovalBytes(view.UserCount)))
}

// GetEpochDelay returns the time until the next epoch is due, or false if none is
// needed. releasedSequence is Leader.GetReleasedSequence.
func (s *Sequencer) GetEpochDelay(releasedSequence uint64) (delay time.Duration, isNeeded bool) {
	view, now := s.unlocked.state.View(), s.clock.GetMonotonicTime()
	removalCount := view.RequestCount - view.RemovedCount
	hasUnusedKey := slices.ContainsFunc(view.Members, state.Member.HasUnusedSealKey)
	if removalCount == 0 && !hasUnusedKey {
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
	if removalCount >= s.countRemovals(view, fullEpochBytes) {
		interval = fullEpochInterval
	} else if hasUnusedKey {
		interval = minEpochInterval
	}
	return max(0, s.dueSince+interval-now), true
}

// BuildEpoch returns an epoch with a fresh root, without the users of the oldest
// erasure requests.
func (s *Sequencer) BuildEpoch() (*state.CommitEpoch, error) {
	s.hasWork = false
	current := s.unlocked.state
	view := current.View()
	removalCount := min(view.RequestCount-view.RemovedCount, s.countRemovals(view, maxEpochBytes))
	erasures, err := current.ListPending(view.RemovedCount, int(removalCount))
	if err != nil {
		return nil, err
	}
	subjects := make([]wire.Subject, len(erasures))
	for index, erasure := range erasures {
		subjects[index] = erasure.Subject
	}
	root, sealedRoot, err := generateRoot(current.Cluster(), view.Members)
	if err != nil {
		return nil, err
	}
	defer root.Destroy()
	update, err := s.unlocked.keyring.BuildRemoval(subjects, root)
	return &state.CommitEpoch{ParentEpoch: view.Epoch, Update: update, SealedRoot: sealedRoot}, err
}

// generateRoot gives every member a share, whether or not it is reachable.
func generateRoot(cluster wire.ClusterID, members []state.Member) (keymem.Key, *seal.SealedRoot, error) {
	recipients := make([]seal.Recipient, len(members))
	for index, member := range members {
		recipients[index] = seal.Recipient{Member: member.Node, PublicKey: member.SealKey}
	}
	return seal.GenerateRoot(cluster, recipients)
}
