package storageapi

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The two causes of wire.ErrConflict from Commit.
var (
	// ErrConditionFailed means that one of Commit.Conditions did not hold.
	ErrConditionFailed = fmt.Errorf("commit condition failed: %w", wire.ErrConflict)
	// ErrBlobUnavailable means that a blob's upload expired or was aborted, or
	// that the record which owned the blob has changed.
	ErrBlobUnavailable = fmt.Errorf("blob is no longer available: %w", wire.ErrConflict)
)
