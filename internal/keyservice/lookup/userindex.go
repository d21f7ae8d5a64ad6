package lookup

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// maxIndexStepEntries bounds one state.IndexUsers to about 80 KiB, so that it delays no epoch.
const maxIndexStepEntries = 4096

// BuildIndexStep returns the command that extends the user index, or nil if that covers the whole listing.
func (u *Unlocked) BuildIndexStep() (*state.IndexUsers, error) {
	firstChunk, endChunk := u.state.View().GetUnindexedChunks()
	if firstChunk == endChunk {
		return nil, nil
	}
	step := &state.IndexUsers{FirstChunk: firstChunk, EndChunk: firstChunk}
	var users []keyapi.ListedUser
	for entryCount := 0; entryCount < maxIndexStepEntries && step.EndChunk < endChunk; step.EndChunk++ {
		entries, createdAt, err := u.readListingChunk(step.EndChunk)
		for index := 0; index < len(entries) && err == nil; index++ {
			if users, err = u.appendListedUser(users[:0], entries[index], step.EndChunk, createdAt); len(users) > 0 {
				position := step.EndChunk*listingChunkEntryCount + uint64(index)
				step.Users = append(step.Users, state.IndexedUser{StorageID: users[0].StorageID, ListingPosition: position})
			}
		}
		if err != nil {
			return nil, err
		}
		entryCount += len(entries)
	}
	return step, nil
}

// FindUserIDs returns, in order of creation, the IDs of the live users among storageIDs that the user index has.
func (u *Unlocked) FindUserIDs(storageIDs []wire.StorageID) ([]string, error) {
	var positions []uint64
	for _, storageID := range storageIDs {
		if position, found, err := u.state.FindListingPosition(storageID); err != nil {
			return nil, err
		} else if found {
			positions = append(positions, position)
		}
	}
	slices.Sort(positions)
	var users []keyapi.ListedUser
	for len(positions) > 0 {
		chunkIndex := positions[0] / listingChunkEntryCount
		entries, createdAt, err := u.readListingChunk(chunkIndex)
		for ; err == nil && len(positions) > 0 && positions[0]/listingChunkEntryCount == chunkIndex; positions = positions[1:] {
			entryIndex := int(positions[0] % listingChunkEntryCount)
			if entryIndex >= len(entries) {
				return nil, fmt.Errorf("the user index names entry %d of chunk %d, which has %d: %w", entryIndex, chunkIndex, len(entries), wire.ErrCorrupt)
			}
			users, err = u.appendListedUser(users, entries[entryIndex], chunkIndex, createdAt)
		}
		if err != nil {
			return nil, err
		}
	}
	userIDs := make([]string, len(users))
	for index := range users {
		userIDs[index] = users[index].ID
	}
	return userIDs, nil
}
