package lookup

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// The user listing is a sequence of chunks: a creation time, then entries. An
// entry is a prefix of the subject and the user ID encrypted under the user's
// own key, so that it is erased with that key.
const (
	listingChunkEntryCount = state.ListingChunkEntryCount
	listingSubjectBytes    = 6
	// maxListingScanCount bounds the entries, live or not, that one page reads.
	maxListingScanCount = 4 * keyapi.MaxBatchUserCount
)

func encodeListingChunks(entries [][]byte, createdAt time.Time) [][]byte {
	var chunks [][]byte
	for group := range slices.Chunk(entries, listingChunkEntryCount) {
		chunk := wire.AppendUvarint(nil, uint64(createdAt.Unix()))
		for _, entry := range group {
			chunk = wire.AppendBytes(chunk, entry)
		}
		chunks = append(chunks, chunk)
	}
	return chunks
}

func (u *Unlocked) readListingChunk(index uint64) (entries [][]byte, createdAt time.Time, err error) {
	chunk, err := u.state.GetListingChunk(index)
	if err != nil {
		return nil, time.Time{}, err
	}
	decoder := wire.NewDecoder(chunk)
	createdAt = time.Unix(int64(decoder.Uvarint()), 0).UTC()
	for decoder.Remaining() > 0 {
		entries = append(entries, decoder.Bytes())
	}
	return entries, createdAt, decoder.Err()
}

// appendListedUser appends the user of entry if she is live.
func (u *Unlocked) appendListedUser(users []keyapi.ListedUser, entry []byte, chunkIndex uint64, createdAt time.Time) ([]keyapi.ListedUser, error) {
	err := u.state.Tree().VisitSubjects(entry[:listingSubjectBytes], func(subject wire.Subject) error {
		key, userState, err := u.LookupUser(subject)
		if userState != keyapi.UserExists {
			return err
		}
		defer key.Destroy()
		userID := decodeListingEntry(entry, key)
		if derived, _ := u.DeriveSubject(userID); derived == subject {
			users = append(users, keyapi.ListedUser{ID: userID, StorageID: key.StorageID(), CreatedAt: createdAt, ChunkIndex: chunkIndex})
		}
		return nil
	})
	return users, err
}

// ListUsers returns one page of live users in order of creation.
func (u *Unlocked) ListUsers(request keyapi.ListUsersRequest) (page keyapi.UserPage, err error) {
	position, err := strconv.ParseUint("0"+request.Cursor, 10, 64)
	if err != nil || request.Limit < 1 || request.Limit > keyapi.MaxBatchUserCount {
		return page, fmt.Errorf("cursor is malformed or limit %d is not 1 to %d: %w",
			request.Limit, keyapi.MaxBatchUserCount, wire.ErrInvalid)
	}
	page.UpgradeChunkCount = u.state.View().UpgradeChunkCount
	scannedCount := 0
	firstEntry := position % listingChunkEntryCount
	for chunkIndex := position / listingChunkEntryCount; chunkIndex < u.state.View().ListingChunkCount; chunkIndex++ {
		entries, createdAt, err := u.readListingChunk(chunkIndex)
		for entryIndex := firstEntry; entryIndex < uint64(len(entries)) && err == nil; entryIndex++ {
			if scannedCount++; len(page.Users) == request.Limit || scannedCount > maxListingScanCount {
				page.NextCursor = strconv.FormatUint(chunkIndex*listingChunkEntryCount+entryIndex, 10)
				return page, nil
			}
			page.Users, err = u.appendListedUser(page.Users, entries[entryIndex], chunkIndex, createdAt)
		}
		if err != nil {
			return keyapi.UserPage{}, err
		}
		firstEntry = 0
	}
	return page, nil
}
