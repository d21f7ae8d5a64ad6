package export

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Target is the leader's replica of a partition that is being restored.
type Target interface {
	// GetFill includes every change that was acknowledged before the call.
	GetFill(ctx context.Context) (storageapi.RecoveryState, error)
	// ChangeFill returns nil once a majority has synced a command for which kind.IsFill
	// is true, and it has taken its full effect. user must be in the partition's range.
	ChangeFill(ctx context.Context, kind storageapi.CommandKind, user wire.StorageID, change storageapi.RecoveryState) error
	// RequestedUsers receives, possibly repeatedly, the awaited users who send requests.
	RequestedUsers() <-chan wire.StorageID
	GetPreRecoveryState() (PreRecoveryState, error)
	// GetFilledIndex returns an index at which user had exactly the incarnation's first contents.
	// It is zero in the first incarnation.
	GetFilledIndex(user wire.StorageID) (uint64, error)
	// ReadObjectState reads the local index. It fails with wire.ErrErased if user is fenced.
	ReadObjectState(user wire.StorageID, objectID []byte) (ObjectState, error)
	// VisitEntries passes visit the ObjectState.Records of all objects in order. It must not retain the record's key.
	VisitEntries(visit func(wire.StorageID, storageapi.Record) error) error
	// ListExpiredVersions returns the retained versions of user that have storageapi.Expiry.IsRetainedByExpiry, with their stamps and without contents.
	ListExpiredVersions(user wire.StorageID) ([]storageapi.Record, error)
	// RecordDeletions commits storageapi.CommandRecordDeletions, and returns an applied index from then on
	// at which the partition held users. It fails with wire.ErrStale if some of them have moved.
	RecordDeletions(ctx context.Context, users wire.Range) (uint64, error)
	// KeepStaged keeps this replica from deleting the records that are staged with prefix, until release.
	KeepStaged(prefix []byte) (release func())
	GetIncarnationOrder() uint64
	// GetCoverage returns which commands the local replica reflects.
	GetCoverage() storageapi.Coverage
	// GetConfigStamps returns the stamps of the config of user, unless a later config has replaced the one at revision.
	GetConfigStamps(user wire.StorageID, revision storageapi.Revision) (storageapi.Stamps, error)
	// FetchWatermarks returns those of users from the key service, or none if the partition has never lost a write.
	FetchWatermarks(ctx context.Context, users wire.Range) (Watermarks, error)
	// SuspendOutdatedRules applies ConfigValue.SuspendOutdatedRules to the config of each user of watermarks.
	SuspendOutdatedRules(watermarks Watermarks) error
	IsHeld(user wire.StorageID) bool
	// GetRetainedKey returns the key under which a hold keeps record.
	GetRetainedKey(record *storageapi.Record) []byte
}

// PreRecoveryState is what a partition holds from the time before its last storageapi.CommandBeginFill.
type PreRecoveryState struct {
	// Users have a config or records.
	Users []wire.StorageID
	// Writers maps each user who has written to the ID of the backup that the user came from.
	Writers map[wire.StorageID]string
}
