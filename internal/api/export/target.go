package export

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Target is the leader's replica of a partition that is being restored.
type Target interface {
	// GetFill includes every change that was acknowledged before the call.
	GetFill(ctx context.Context) (storageapi.Fill, error)
	// ChangeFill returns nil once a majority has synced a command for which kind.IsFill
	// is true, and it has taken its full effect. user must be in the partition's range.
	ChangeFill(ctx context.Context, kind storageapi.CommandKind, user wire.StorageID, change storageapi.Fill) error
	// RequestedUsers receives, possibly repeatedly, the awaited users who send requests.
	RequestedUsers() <-chan wire.StorageID
	ListLeftovers() (Leftovers, error)
	// IsChangedSinceFill reports whether an object, or with an empty objectID the user's
	// config, has been written or deleted since the incarnation got its first contents. It
	// fails with wire.ErrStale if the deletions since then are no longer known.
	IsChangedSinceFill(user wire.StorageID, objectID []byte) (bool, error)
	// IsChangedSince is IsChangedSinceFill for the entries after index.
	IsChangedSince(user wire.StorageID, objectID []byte, index uint64) (bool, error)
	GetAppliedIndex() uint64
	IsHeld(user wire.StorageID) bool
	// GetRetainedKey returns the key under which a hold keeps record.
	GetRetainedKey(record *storageapi.Record) []byte
}

// Leftovers is what a partition holds from the time before its last storageapi.CommandBeginFill.
type Leftovers struct {
	// Users have a config or records.
	Users []wire.StorageID
	// Writers maps each user who has written to the ID of the backup that the user came from.
	Writers map[wire.StorageID]string
}
