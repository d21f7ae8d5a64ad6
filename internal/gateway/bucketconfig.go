package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// bucketConfig is the plaintext of a user's config record.
type bucketConfig struct {
	s3api.BucketConfig
	bucketClosures
	Migration migrationState `json:"migration,omitempty"`
	// ruleHistory is stored beside the ciphertext, and policy is derived when the config is opened.
	ruleHistory storageapi.RuleHistory
	policy      bucketPolicy
}

// bucketPolicy is the part of a bucketConfig that every write needs. It is cached
// beside the user key and may be out of date: storage refuses a commit whose
// configRevision is not current.
type bucketPolicy struct {
	configRevision storageapi.Revision
	flags          uint64
}

// The flags of a bucketPolicy.
const (
	policyVersioningEnabled = 1 << iota
	policyVersioningSuspended
	// policyHasLifecycle means that the config has lifecycle rules or a history of them.
	policyHasLifecycle
	policyClosed
	policyMigrating

	policyFlagCount = iota
)

func newBucketPolicy(revision storageapi.Revision, config *bucketConfig) bucketPolicy {
	policy := bucketPolicy{configRevision: revision}
	switch config.Versioning {
	case s3api.VersioningEnabled:
		policy.flags = policyVersioningEnabled
	case s3api.VersioningSuspended:
		policy.flags = policyVersioningSuspended
	}
	if len(config.Lifecycle) > 0 || len(config.ruleHistory) > 0 {
		policy.flags |= policyHasLifecycle
	}
	if config.isClosed() {
		policy.flags |= policyClosed
	}
	if config.Migration.isActive() {
		policy.flags |= policyMigrating
	}
	return policy
}

func (p bucketPolicy) hasFlag(mask uint64) bool { return p.flags&mask != 0 }

// isVersioned reports whether versioning has ever been enabled.
func (p bucketPolicy) isVersioned() bool {
	return p.hasFlag(policyVersioningEnabled | policyVersioningSuspended)
}

// getPolicy returns the cached policy. Without one it assumes that the user has
// no config record.
func (r *userRequest) getPolicy() bucketPolicy {
	hint := r.keyHandle.GetHint()
	if hint == 0 && r.config.Settings.Versioning {
		hint = policyVersioningEnabled
	}
	return bucketPolicy{configRevision: hint >> policyFlagCount, flags: hint & (1<<policyFlagCount - 1)}
}

func (r *userRequest) cachePolicy(policy bucketPolicy) {
	r.keyHandle.SetHint(policy.configRevision<<policyFlagCount | policy.flags)
}

// getWritePolicy is getPolicy for a bucket that must accept writes.
func (r *userRequest) getWritePolicy() (bucketPolicy, error) {
	if err := r.checkWritable(); err != nil {
		return bucketPolicy{}, err
	}
	policy := r.getPolicy()
	return policy, r.guardMigration(policy)
}

// loadConfig reads the user's configuration and caches its policy.
func (r *userRequest) loadConfig() (*bucketConfig, error) {
	stored, err := r.storage.GetConfig(r.ctx, r.keyHandle.StorageID())
	if err != nil {
		return nil, err
	}
	return r.decryptConfig(stored)
}

// decryptConfig decrypts stored in place and caches its policy.
func (r *userRequest) decryptConfig(stored storageapi.UserConfig) (*bucketConfig, error) {
	config := new(bucketConfig)
	if r.config.Settings.Versioning {
		config.Versioning = s3api.VersioningEnabled
	}
	if err := r.keyHandle.UseKey(func(userKey keymem.UserKey) error { return decodeConfig(userKey, stored, config) }); err != nil {
		return nil, err
	}
	config.policy = newBucketPolicy(stored.Revision, config)
	r.cachePolicy(config.policy)
	return config, nil
}

// decodeConfig zeroes stored, and leaves config unchanged if the user has none.
func decodeConfig(userKey keymem.UserKey, stored storageapi.UserConfig, config *bucketConfig) error {
	if len(stored.Value) == 0 {
		return nil
	}
	defer clear(stored.Value)
	history, ciphertext, splitErr := storageapi.SplitConfig(stored.Value)
	config.ruleHistory = history
	plaintext, err := envelope.DecryptConfig(userKey, ciphertext)
	if splitErr != nil || err != nil || json.Unmarshal(plaintext, config) != nil {
		return fmt.Errorf("open bucket config at revision %d: %w", stored.Revision, wire.ErrCorrupt)
	}
	return nil
}

// updateConfig atomically applies update. It fails with
// storageapi.ErrConditionFailed unless conditions hold.
func (r *userRequest) updateConfig(update func(*bucketConfig), conditions ...storageapi.Condition) error {
	for {
		config, err := r.loadConfig()
		if err != nil {
			return err
		}
		update(config)
		commit := storageapi.Commit{User: r.keyHandle.StorageID(), ConfigRevision: config.policy.configRevision, Conditions: conditions}
		err = r.keyHandle.UseKey(func(userKey keymem.UserKey) error {
			plaintext, err := json.Marshal(config)
			commit.NewConfig = storageapi.JoinConfig(config.ruleHistory, envelope.EncryptConfig(userKey, plaintext))
			return err
		})
		if err != nil {
			return err
		}
		revision, err := r.storage.Commit(r.ctx, &commit)
		if err == nil {
			r.cachePolicy(newBucketPolicy(revision, config))
		}
		if _, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); !isConfigChange {
			return err
		}
	}
}

func (b *backend) GetBucketConfig(ctx context.Context, bucket string) (s3api.BucketConfig, error) {
	config, err := serveUser(ctx, b, bucket, (*userRequest).loadOpenConfig)
	if err != nil {
		return s3api.BucketConfig{}, err
	}
	return b.addDefaults(config.BucketConfig), nil
}

func (b *backend) UpdateBucketConfig(ctx context.Context, bucket string, update func(*s3api.BucketConfig)) error {
	// An older gateway would drop these parts of a rule, and then expire too much.
	return b.runForUser(ctx, bucket, func(r *userRequest) error {
		if _, err := r.loadOpenConfig(); err != nil {
			return err
		}
		return r.updateConfig(func(config *bucketConfig) {
			previous := config.BucketConfig
			update(&config.BucketConfig)
			hasHistory := len(config.ruleHistory) > 0 || b.storage.StoresRuleGenerations()
			if hasHistory && b.changesExpiry(previous, config.BucketConfig) {
				config.ruleHistory = config.ruleHistory.AddGeneration(time.Now())
			}
		})
	})
}

// changesExpiry reports whether a change of a config supersedes the stored expiry times.
// Versioning decides whether an expiration deletes a version or adds a delete marker.
func (b *backend) changesExpiry(previous, next s3api.BucketConfig) bool {
	expiresCurrent := slices.ContainsFunc(b.addDefaults(next).Lifecycle, func(rule s3api.LifecycleRule) bool { return rule.ExpiresCurrent() })
	return !reflect.DeepEqual(previous.Lifecycle, next.Lifecycle) || expiresCurrent && previous.Versioning != next.Versioning
}
