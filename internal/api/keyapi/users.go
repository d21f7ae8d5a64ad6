package keyapi

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// MaxBatchUserCount bounds the users or storage IDs of one call.
	MaxBatchUserCount = 10_000
	// MaxUserIDBytes bounds the length of a user ID.
	MaxUserIDBytes = 63
)

// UserState is what the key service knows about a user ID.
type UserState uint8

// The states of a user ID.
const (
	// UserUnknown means neither created nor erased.
	UserUnknown UserState = iota
	// UserCreated means created by the call that returned the state.
	UserCreated
	// UserExists means created earlier and not erased.
	UserExists
	// UserErased means that erasure has been requested. It is permanent.
	UserErased
	// UserClosed and UserSuspended replace UserExists in the reply to a key lookup while a
	// DeleteBucket or a suspension is scheduled. Release 0.3.0 reads both as UserExists.
	UserClosed
	UserSuspended
	// UserHoldPending does so until the user's partition has a new hold. It needs wire.ClusterVersion4.
	UserHoldPending
	// UserUnverified replaces UserUnknown in that reply while the key service may be rolled back, and withholds
	// a key that a recovery could lose. It needs wire.ClusterVersion4.
	UserUnverified
)

// IsRestricted reports whether the user has a key, and must not be served over S3.
func (s UserState) IsRestricted() bool {
	return s == UserClosed || s == UserSuspended || s == UserHoldPending
}

// HasKey reports whether a key follows s in the reply to a key lookup.
func (s UserState) HasKey() bool { return s == UserExists || s.IsRestricted() }

func (s UserState) String() string {
	return [...]string{"unknown", "created", "exists", "erased", "closed", "suspended", "hold pending", "unverified"}[s]
}

// UserInfo describes a user without the key.
type UserInfo struct {
	State UserState `json:"state"`
	// StorageID is zero if the user never had a key.
	StorageID wire.StorageID `json:"storage_id"`
}

// ListedUser is a live user.
type ListedUser struct {
	ID        string         `json:"id"`
	StorageID wire.StorageID `json:"storage_id"`
	CreatedAt time.Time      `json:"created_at"`
	// ChunkIndex is the position of the user's chunk in the listing, which is append-only.
	ChunkIndex uint64 `json:"chunk_index,omitempty"`
}

// ArchivedUsers is the reply of MethodWaitUntilArchived.
type ArchivedUsers struct {
	// ListingChunkCount exceeds the ListedUser.ChunkIndex of each user who existed before the call. It is nil from releases up to 0.4.0.
	ListingChunkCount *uint64 `json:"listing_chunk_count,omitempty"`
}

// ListUsersRequest is the payload of MethodListUsers.
type ListUsersRequest struct {
	Cursor string `json:"cursor"`
	Limit  int    `json:"limit"`
}

// UserPage is one page of live users.
type UserPage struct {
	Users []ListedUser `json:"users"`
	// NextCursor is empty on the last page. Other pages may hold no user.
	NextCursor string `json:"next_cursor"`
	// UpgradeChunkCount, unless nil, exceeds the ChunkIndex of each user who was created below wire.ClusterVersion5.
	UpgradeChunkCount *uint64 `json:"upgrade_chunk_count,omitempty"`
}

// ValidateUserIDs checks MaxBatchUserCount and the length of each user ID.
func ValidateUserIDs(userIDs ...string) error {
	if len(userIDs) > MaxBatchUserCount {
		return fmt.Errorf("%d user IDs exceed the limit of %d: %w", len(userIDs), MaxBatchUserCount, wire.ErrInvalid)
	}
	for index, userID := range userIDs {
		if userID == "" || len(userID) > MaxUserIDBytes {
			return fmt.Errorf("user ID at index %d has %d bytes, expected 1 to %d: %w",
				index, len(userID), MaxUserIDBytes, wire.ErrInvalid)
		}
	}
	return nil
}

// AppendUserIDs encodes a list of user IDs.
func AppendUserIDs(buffer []byte, userIDs []string) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(userIDs)))
	for _, userID := range userIDs {
		buffer = wire.AppendString(buffer, userID)
	}
	return buffer
}

// DecodeUserIDs decodes and validates the output of AppendUserIDs, which must
// end the message.
func DecodeUserIDs(decoder *wire.Decoder) ([]string, error) {
	userIDs := make([]string, min(decoder.Count(2), MaxBatchUserCount+1))
	for index := range userIDs {
		userIDs[index] = decoder.Text()
	}
	if err := ValidateUserIDs(userIDs...); err != nil {
		return nil, err
	}
	return userIDs, decoder.Finish()
}
