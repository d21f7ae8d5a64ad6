package userdata

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
)

// maxCachedRuleCount bounds the memory of one slot of the rule cache.
const maxCachedRuleCount = 8

// ruleCache holds the lifecycle rules and quotas of buckets that have their own, so that their requests need not read
// the config. It is direct-mapped by the first two bytes of the storage ID.
type ruleCache [1 << 16]atomic.Pointer[bucketRules]

type bucketRules struct {
	user        wire.StorageID
	bucketFlags CachedBucketFlags
	lifecycle   []expiry.Rule
	history     legacy.History
	graceEnd    int64
	quota       adminapi.Quota
	areLost     bool
}

// ExpiryRules are the rules in effect for one bucket.
type ExpiryRules struct {
	expiry.Rules
	// ConfigRevision is that of the config from which the rules came.
	ConfigRevision storageapi.Revision
	// AreApplied means that a pass has followed the last change, so a version without a hint does not expire.
	AreApplied bool
	Legacy     legacy.State
}

// LoadDefaults returns the bucket defaults. They arrive with the first placement update, which it waits for, because
// a starting gateway can get its key lease earlier.
func (r *Request) LoadDefaults() (*cluster.ParsedDefaults, error) {
	if r.Placement.GetMap().Version == (placement.Version{}) {
		if _, err := r.Storage.FetchDefaultRuleHistory(r.Context, time.Time{}); err != nil {
			return nil, err
		}
	}
	return r.GetParsedDefaults(), nil
}

// LoadExpiryRules returns rules at least as new as the cached flags. If they are newer than
// the flags of the request's transaction, storage refuses the commit.
func (r *Request) LoadExpiryRules() (ExpiryRules, error) {
	defaults, err := r.LoadDefaults()
	if err != nil {
		return ExpiryRules{}, err
	}
	own := &bucketRules{bucketFlags: r.GetBucketFlags()}
	if own.bucketFlags.HasFlag(FlagHasOwnRules | FlagHasRuleHistory) {
		if own, err = r.loadBucketRules(own.bucketFlags); err != nil {
			return ExpiryRules{}, err
		}
	}
	isApplying := own.bucketFlags.HasFlag(FlagApplyingRules)
	rules := ExpiryRules{
		Rules: expiry.Rules{
			Lifecycle: own.lifecycle, Versioning: own.bucketFlags.getVersioning(), NoncurrentDays: r.Settings.NoncurrentVersionDays,
			Source: storageapi.SourceBucketRules, BucketGeneration: own.history.Generations.GetGeneration(), NotBefore: own.graceEnd, UploadLifetime: r.UploadExpiry,
		},
		ConfigRevision: own.bucketFlags.ConfigRevision, AreApplied: !isApplying,
		Legacy: legacy.State{Bucket: own.history, Defaults: defaults.History, DefaultRules: defaults.Lifecycle, IsApplyingRules: isApplying},
	}
	if own.areLost {
		rules.NoncurrentDays = 0
		return rules, nil
	}
	if len(own.lifecycle) == 0 {
		rules.Lifecycle, rules.Source, rules.DefaultsGeneration = defaults.Lifecycle, storageapi.SourceDefaultRules, defaults.GetGeneration()
		rules.AreApplied = rules.AreApplied && defaults.AreApplied()
	}
	if len(own.lifecycle) == 0 && len(defaults.Lifecycle) > 0 {
		if partition := r.Placement.GetMap().FindPartition(r.KeyHandle.StorageID()); partition != nil {
			rules.NotBefore = max(rules.NotBefore, partition.GraceEnd)
		}
	}
	return rules, nil
}

func (r *Request) loadBucketRules(bucketFlags CachedBucketFlags) (*bucketRules, error) {
	user := r.KeyHandle.StorageID()
	slot := &r.rules[binary.BigEndian.Uint16(user[:])]
	own := slot.Load()
	if own == nil || own.user != user || own.bucketFlags != bucketFlags {
		config, err := r.LoadConfig()
		if err != nil {
			return nil, err
		}
		own = &bucketRules{user, config.CachedFlags, config.Lifecycle, config.GetRuleHistory(), config.stored.GraceEnd, config.Quota, config.AreRulesLost()}
		if len(own.lifecycle) <= maxCachedRuleCount && !own.history.Replaced.HasRules() {
			slot.Store(own)
		}
	}
	r.resumeRuleChange(own.bucketFlags, own.history.Generations)
	return own, nil
}

// LoadRulesAsOf is LoadExpiryRules for a read that saw the config at ConfigRevision.
func (r *Request) LoadRulesAsOf(configRevision storageapi.Revision) (ExpiryRules, error) {
	if configRevision != r.GetBucketFlags().ConfigRevision {
		if _, err := r.LoadConfig(); err != nil {
			return ExpiryRules{}, err
		}
	}
	return r.LoadExpiryRules()
}

// RuleChangeTimeout is how long other gateways wait before they finish a change of a bucket's rules that one gateway
// has begun.
const RuleChangeTimeout = 30 * time.Second

// resumeRuleChange reports the bucket on Store.GetUnfinishedBuckets if its change of rules is older than
// RuleChangeTimeout. It does not block: if the channel is full, a later request reports the bucket again.
func (r *Request) resumeRuleChange(bucketFlags CachedBucketFlags, generations storageapi.RuleHistory) {
	changedAt := time.UnixMilli(generations.GetGeneration())
	if bucketFlags.HasFlag(FlagApplyingRules) && r.EstimateClusterTime().Sub(changedAt).Abs() > RuleChangeTimeout {
		select {
		case r.unfinishedBuckets <- r.Bucket:
		default:
		}
	}
}
