package lookup

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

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
// erased. subjects are those of userIDs. predecessors are as in keytree.Keyring.BuildInsert.
func (u *Unlocked) BuildCreation(userIDs []string, subjects []wire.Subject, now time.Time, predecessors ...*keytree.Update) (*Creation, error) {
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
		switch _, isErased, err := u.state.GetTombstone(subject); {
		case err != nil:
			return nil, err
		case isErased:
			delete(creation.firstIndexes, subject)
		default:
			candidates = append(candidates, subject)
		}
	}
	storageIDs := make([]wire.StorageID, len(subjects))
	update, err := u.keyring.BuildObservedInsert(candidates, func(subject wire.Subject, key keymem.UserKey) {
		index := creation.firstIndexes[subject]
		creation.listingEntries[index], storageIDs[index] = encodeListingEntry(subject, key, userIDs[index]), key.StorageID()
	}, predecessors...)
	if err == nil && len(update.Users) > 0 {
		entries := slices.DeleteFunc(slices.Clone(creation.listingEntries), func(entry []byte) bool { return entry == nil })
		creation.Command = &state.CreateUsers{Update: update, ListingChunks: encodeListingChunks(entries, now)}
		if u.state.View().Version >= wire.ClusterVersion6 {
			creation.Command.IndexEntries = creation.buildIndexEntries(storageIDs)
		}
	}
	return creation, err
}

// buildIndexEntries returns state.CreateUsers.IndexEntries. storageIDs is indexed like c.listingEntries.
func (c *Creation) buildIndexEntries(storageIDs []wire.StorageID) []state.IndexedUser {
	positions, entryCount := make([]uint64, len(c.listingEntries)), uint64(0)
	for index, entry := range c.listingEntries {
		if entry != nil {
			positions[index] = entryCount
			entryCount++
		}
	}
	entries := make([]state.IndexedUser, 0, entryCount)
	for _, user := range c.Command.Update.Users {
		index := c.firstIndexes[user.Subject]
		entries = append(entries, state.IndexedUser{StorageID: storageIDs[index], ListingPosition: positions[index]})
	}
	return entries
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
