package lookup

import "github.com/harbornote/shredstore/internal/api/wire"

// maxRecentChunkCount bounds the time and memory of FindRecentUsers, at 4 million users.
const maxRecentChunkCount = 1 << 14

// RecentUsers is the set of users at the end of the listing. A nil value stands for all users.
type RecentUsers struct {
	prefixes map[[listingSubjectBytes]byte]bool
}

// MayContain is false only if subject is not in the set.
func (r *RecentUsers) MayContain(subject wire.Subject) bool {
	return r == nil || r.prefixes[[listingSubjectBytes]byte(subject[:])]
}

// FindRecentUsers returns the users of the listing chunks from firstChunkIndex on. It returns nil
// after an error, if those are all chunks, or if they exceed maxRecentChunkCount.
func (u *Unlocked) FindRecentUsers(firstChunkIndex uint64) (*RecentUsers, error) {
	chunkCount := u.state.View().ListingChunkCount
	if firstChunkIndex == 0 || chunkCount-firstChunkIndex > maxRecentChunkCount {
		return nil, nil
	}
	users := &RecentUsers{prefixes: map[[listingSubjectBytes]byte]bool{}}
	for chunkIndex := firstChunkIndex; chunkIndex < chunkCount; chunkIndex++ {
		entries, _, err := u.readListingChunk(chunkIndex)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			users.prefixes[[listingSubjectBytes]byte(entry)] = true
		}
	}
	return users, nil
}
