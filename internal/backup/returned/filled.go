package returned

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// BackupReadTimeout bounds a read of the partition's backup. A merge continues without it.
	BackupReadTimeout = 30 * time.Second
	// minVersionedSequence separates the null sequences in microseconds, of writes to a versioned
	// bucket, from those in milliseconds, of writes that preceded its versioning.
	minVersionedSequence = 1 << 47
)

// isFilledCopy is comparison.isFilledCopy. It fails only if the partition does. After a failure of FindFilled it proves nothing any more.
func (m *Merge) isFilledCopy(ctx context.Context, user wire.StorageID, stored *export.Version, filledIndex uint64) (bool, error) {
	if m.isBackupUnreadable.Load() {
		return false, ctx.Err()
	}
	readContext, cancel := context.WithTimeout(ctx, BackupReadTimeout)
	defer cancel()
	filled, err := m.FindFilled(readContext, user, stored.Key)
	if err != nil {
		m.isBackupUnreadable.Store(true)
		return false, ctx.Err()
	} else if !filled.HasLabel {
		return false, nil
	}
	config, err := m.fetchConfig(ctx, user)
	if errors.Is(err, wire.ErrLostInBackup) {
		return false, nil
	}
	return err == nil && matchesFilledLabel(stored, filled.Label, storageapi.GetEntryIndex(config.Revision) <= filledIndex), err
}

// matchesFilledLabel reports whether stored has the write and the tags of filled, which has the same ID.
func matchesFilledLabel(stored *export.Version, filled storageapi.VersionLabel, isConfigUnchanged bool) bool {
	switch sequence := stored.Label.GetSequence(); {
	case !stored.HasLabel || sequence == 0 || stored.Label.TagChangeCount != filled.TagChangeCount:
		return false
	case filled.GetSequence() != 0:
		return sequence == filled.GetSequence()
	default:
		// Both were written without versioning. The bucket is versioned now, so it has been since the fill if its config is unchanged.
		return sequence < minVersionedSequence && isConfigUnchanged
	}
}
