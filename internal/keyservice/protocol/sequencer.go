package protocol

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Sequencer builds every change to the key tree. Several epochs may be in flight,
// but a creation is alone: the caller builds one only while no epoch is in flight,
// and waits for its outcome. It is not safe for concurrent use.
type Sequencer struct {
	unlocked *Unlocked
	clock    Clock
	pacer    *RemovalPacer
	// dueSince is when work for the next epoch was first seen, if hasWork.
	dueSince time.Duration
	hasWork  bool
	// inFlight holds the epochs that await FinishEpoch, oldest first.
	inFlight []builtEpoch
	// hasFailed means that a predecessor of inFlight failed, so all of them will.
	hasFailed bool
}

// NewSequencer returns the sequencer of one leadership term.
func NewSequencer(unlocked *Unlocked, clock Clock, pacer *RemovalPacer) *Sequencer {
	return &Sequencer{unlocked: unlocked, clock: clock, pacer: pacer}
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
func (c *Creation) ListStates(value any) []keyapi.UserState {
	erasedSubjects, _ := value.([]wire.Subject)
	for _, subject := range erasedSubjects {
		delete(c.firstIndexes, subject)
	}
	states := make([]keyapi.UserState, len(c.subjects))
	for index, subject := range c.subjects {
		switch _, isLive := c.firstIndexes[subject]; {
		case !isLive:
			states[index] = keyapi.UserErased
		case c.listingEntries[index] != nil:
			states[index] = keyapi.UserCreated
		default:
			states[index] = keyapi.UserExists
		}
	}
	return states
}
