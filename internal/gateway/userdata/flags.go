package userdata

import (
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// CachedBucketFlags is the part of a BucketConfig that every write needs. It is cached
// beside the user key and may be out of date: storage refuses a commit whose
// ConfigRevision is not current.
type CachedBucketFlags struct {
	ConfigRevision storageapi.Revision
	Bits           uint8
}

// The bits of CachedBucketFlags.
const (
	FlagVersioningEnabled = 1 << iota
	flagVersioningSuspended
	FlagHasOwnRules
	// FlagHasRuleHistory means that the bucket's generation is not zero.
	FlagHasRuleHistory
	flagClosed
	flagMigrating
	// FlagApplyingRules mirrors RuleChange.IsApplyingRules.
	FlagApplyingRules
	flagHasQuota
)

func getVersioningFlag(status model.VersioningStatus) uint8 {
	switch status {
	case model.VersioningEnabled:
		return FlagVersioningEnabled
	case model.VersioningSuspended:
		return flagVersioningSuspended
	}
	return 0
}

func newBucketFlags(revision storageapi.Revision, config *BucketConfig) CachedBucketFlags {
	bucketFlags := CachedBucketFlags{ConfigRevision: revision, Bits: getVersioningFlag(config.Versioning)}
	if config.IsApplyingRules {
		bucketFlags.Bits |= FlagApplyingRules
	}
	if len(config.Lifecycle) > 0 {
		bucketFlags.Bits |= FlagHasOwnRules
	}
	if len(config.RuleHistory) > 0 {
		bucketFlags.Bits |= FlagHasRuleHistory
	}
	if config.Quota != (adminapi.Quota{}) {
		bucketFlags.Bits |= flagHasQuota
	}
	if config.isClosed() {
		bucketFlags.Bits |= flagClosed
	}
	if config.isMigrating() {
		bucketFlags.Bits |= flagMigrating
	}
	return bucketFlags
}

// HasFlag reports whether any bit of mask is set.
func (f CachedBucketFlags) HasFlag(mask uint8) bool { return f.Bits&mask != 0 }

// IsVersioned reports whether versioning has ever been enabled.
func (f CachedBucketFlags) IsVersioned() bool {
	return f.HasFlag(FlagVersioningEnabled | flagVersioningSuspended)
}

func (f CachedBucketFlags) getVersioning() expiry.Versioning {
	switch {
	case f.HasFlag(FlagVersioningEnabled):
		return expiry.VersioningEnabled
	case f.HasFlag(flagVersioningSuspended):
		return expiry.VersioningSuspended
	}
	return expiry.VersioningOff
}

// GetBucketFlags returns the cached flags. Without them it assumes that the user has
// no config record.
func (r *Request) GetBucketFlags() CachedBucketFlags {
	hint := r.KeyHandle.GetHint()
	if hint == (keycache.Hint{}) && r.Settings.Versioning {
		hint.Flags = FlagVersioningEnabled
	}
	return CachedBucketFlags{ConfigRevision: hint.Revision, Bits: hint.Flags}
}

// CacheBucketFlags stores bucketFlags beside the user's cached key.
func (r *Request) CacheBucketFlags(bucketFlags CachedBucketFlags) {
	r.KeyHandle.SetHint(keycache.Hint{Revision: bucketFlags.ConfigRevision, Flags: bucketFlags.Bits})
}

// getFlagsForWrite returns the cached flags, or an error if a DeleteBucket or a migration forbids the request's
// write.
func (r *Request) getFlagsForWrite() (CachedBucketFlags, error) {
	if err := r.checkWritable(); err != nil {
		return CachedBucketFlags{}, err
	}
	bucketFlags := r.GetBucketFlags()
	if r.storesOnlyToken {
		return bucketFlags, nil
	}
	return bucketFlags, r.guardMigration(bucketFlags)
}
