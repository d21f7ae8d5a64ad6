package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// bucketConfig is the plaintext of a user's config record.
type bucketConfig struct {
	model.BucketConfig
	bucketClosures
	Migration migrationState `json:"migration,omitempty"`
	// MigrationRun is the only run of `shredstore migrate` that may write. It is stored as
	// export.MigrationProgress, and is in the JSON only of configs that precede that type.
	MigrationRun string `json:"migration_run,omitempty"`
	// MigrationIncarnation is the order of the partition's incarnation in which an open migration may write.
	MigrationIncarnation uint64 `json:"migration_incarnation,omitempty"`
	ruleChange
	// FrozenGenerationCount is the legacy.History.FrozenCount of ruleHistory.
	FrozenGenerationCount int `json:"frozen_generation_count,omitempty"`
	// SettingTimes has the times of the latest change of each model.SettingChange.Setting.
	SettingTimes map[string]wire.RequestTime `json:"setting_times,omitempty"`
	// ruleHistory is stored beside the ciphertext, and cachedFlags are derived when the config is opened.
	ruleHistory storageapi.RuleHistory
	cachedFlags cachedBucketFlags
	// stored is the value that the config was loaded from. It has no settings if the user has no config.
	stored export.ConfigValue
	// isProgressUpdate makes commitConfig keep the stored settings, and write only the export.MigrationProgress.
	isProgressUpdate bool
}

// cachedBucketFlags is the part of a bucketConfig that every write needs. It is cached
// beside the user key and may be out of date: storage refuses a commit whose
// configRevision is not current.
type cachedBucketFlags struct {
	configRevision storageapi.Revision
	bits           uint64
}

// The bits of cachedBucketFlags.
const (
	flagVersioningEnabled = 1 << iota
	flagVersioningSuspended
	flagHasOwnRules
	// flagHasRuleHistory means that the bucket's generation is not zero.
	flagHasRuleHistory
	flagClosed
	flagMigrating
	// flagApplyingRules stands for ruleChange.IsApplyingRules.
	flagApplyingRules

	bucketFlagCount = iota
)

func getVersioningFlag(status model.VersioningStatus) uint64 {
	switch status {
	case model.VersioningEnabled:
		return flagVersioningEnabled
	case model.VersioningSuspended:
		return flagVersioningSuspended
	}
	return 0
}

func newBucketFlags(revision storageapi.Revision, config *bucketConfig) cachedBucketFlags {
	bucketFlags := cachedBucketFlags{configRevision: revision, bits: getVersioningFlag(config.Versioning)}
	if config.IsApplyingRules {
		bucketFlags.bits |= flagApplyingRules
	}
	if len(config.Lifecycle) > 0 {
		bucketFlags.bits |= flagHasOwnRules
	}
	if len(config.ruleHistory) > 0 {
		bucketFlags.bits |= flagHasRuleHistory
	}
	if config.isClosed() {
		bucketFlags.bits |= flagClosed
	}
	if config.isMigrating() {
		bucketFlags.bits |= flagMigrating
	}
	return bucketFlags
}

func (f cachedBucketFlags) hasFlag(mask uint64) bool { return f.bits&mask != 0 }

// isVersioned reports whether versioning has ever been enabled.
func (f cachedBucketFlags) isVersioned() bool {
	return f.hasFlag(flagVersioningEnabled | flagVersioningSuspended)
}

func (f cachedBucketFlags) getVersioning() expiry.Versioning {
	switch {
	case f.hasFlag(flagVersioningEnabled):
		return expiry.VersioningEnabled
	case f.hasFlag(flagVersioningSuspended):
		return expiry.VersioningSuspended
	}
	return expiry.VersioningOff
}

// getBucketFlags returns the cached flags. Without them it assumes that the user has
// no config record.
func (r *userRequest) getBucketFlags() cachedBucketFlags {
	hint := r.keyHandle.GetHint()
	if hint == 0 && r.config.Settings.Versioning {
		hint = flagVersioningEnabled
	}
	return cachedBucketFlags{configRevision: hint >> bucketFlagCount, bits: hint & (1<<bucketFlagCount - 1)}
}

func (r *userRequest) cacheBucketFlags(bucketFlags cachedBucketFlags) {
	r.keyHandle.SetHint(bucketFlags.configRevision<<bucketFlagCount | bucketFlags.bits)
}

// getFlagsForWrite is getBucketFlags for a bucket that must accept writes.
func (r *userRequest) getFlagsForWrite() (cachedBucketFlags, error) {
	if err := r.checkWritable(); err != nil {
		return cachedBucketFlags{}, err
	}
	bucketFlags := r.getBucketFlags()
	return bucketFlags, r.guardMigration(bucketFlags)
}

// loadConfig reads the user's configuration and caches its flags.
func (r *userRequest) loadConfig() (*bucketConfig, error) {
	stored, err := r.storage.GetConfig(r.ctx, r.keyHandle.StorageID())
	if err != nil {
		return nil, err
	}
	return r.decryptConfig(stored)
}

// decryptConfig decrypts stored in place and caches its flags.
func (r *userRequest) decryptConfig(stored storageapi.UserConfig) (*bucketConfig, error) {
	config := new(bucketConfig)
	if r.config.Settings.Versioning {
		config.Versioning = model.VersioningEnabled
	}
	if err := r.keyHandle.UseKey(func(userKey keymem.UserKey) error { return decodeConfig(userKey, stored, config) }); err != nil {
		return nil, err
	}
	config.cachedFlags = newBucketFlags(stored.Revision, config)
	r.cacheBucketFlags(config.cachedFlags)
	return config, nil
}

// decodeConfig zeroes stored, and leaves config unchanged if the user has none.
func decodeConfig(userKey keymem.UserKey, stored storageapi.UserConfig, config *bucketConfig) error {
	if len(stored.Value) == 0 {
		return nil
	}
	defer clear(stored.Value)
	config.stored = export.ParseConfigValue(stored.Value)
	// The decryption works in place, so it gets a copy in the buffer that is zeroed.
	history, ciphertext, splitErr := storageapi.SplitConfig(stored.Value[:copy(stored.Value, config.stored.Settings)])
	config.ruleHistory = history
	plaintext, err := envelope.DecryptConfig(userKey, ciphertext)
	if splitErr != nil || err != nil || json.Unmarshal(plaintext, config) != nil {
		return fmt.Errorf("open bucket config at revision %d: %w", stored.Revision, wire.ErrCorrupt)
	}
	if progress := config.stored.Progress; progress.IsEnded {
		config.Migration, config.MigrationRun = migrationEnded, ""
	} else if progress.Run != "" {
		config.MigrationRun = progress.Run
	}
	return nil
}

// updateConfig atomically applies update. It fails with
// storageapi.ErrConditionFailed unless conditions hold.
func (r *userRequest) updateConfig(update func(*bucketConfig), conditions ...storageapi.Condition) error {
	return r.transactConfig(storageapi.Commit{Conditions: conditions}, func(config *bucketConfig) error {
		update(config)
		return nil
	})
}

// transactConfig is updateConfig for an update that can fail. It completes commit.
func (r *userRequest) transactConfig(commit storageapi.Commit, update func(*bucketConfig) error) error {
	for {
		config, err := r.loadConfig()
		if err == nil {
			wasMigrating := config.isMigrating()
			err = update(config)
			// Only its tag shows a migration of an earlier release, and a client's write must still end it.
			if wasMigrating && config.Migration == migrationNotStarted && !config.isMigrating() && r.getClusterVersion() >= wire.ClusterVersion4 {
				config.Migration = migrationAdditive
			}
		}
		if err == nil {
			err = r.commitConfig(config, commit)
		}
		if _, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); !isConfigChange {
			return err
		}
	}
}

// commitConfig completes commit so that it replaces the revision that config was loaded from.
func (r *userRequest) commitConfig(config *bucketConfig, commit storageapi.Commit) error {
	commit.User, commit.ConfigRevision = r.keyHandle.StorageID(), config.cachedFlags.configRevision
	if config.isProgressUpdate {
		config.stored.AddProgress(&commit, config.getMigrationProgress())
	} else if err := r.addEncryptedConfig(&commit, *config); err != nil {
		return err
	}
	revision, err := r.storage.Commit(r.ctx, &commit)
	if err == nil {
		r.cacheBucketFlags(newBucketFlags(revision, config))
	}
	return err
}

// addEncryptedConfig makes commit replace the settings and the migration's progress with those of config.
func (r *userRequest) addEncryptedConfig(commit *storageapi.Commit, config bucketConfig) error {
	value := export.ConfigValue{Progress: config.getMigrationProgress()}
	config.MigrationRun = ""
	return r.keyHandle.UseKey(func(userKey keymem.UserKey) error {
		plaintext, err := json.Marshal(&config)
		value.Settings = storageapi.JoinConfig(config.ruleHistory, envelope.EncryptConfig(userKey, plaintext))
		commit.NewConfig = value.Encode()
		return err
	})
}

func (b *backend) GetBucketConfig(ctx context.Context, bucket string) (model.BucketConfig, error) {
	config, err := serveUser(ctx, b, bucket, (*userRequest).loadOpenConfig)
	if err != nil {
		return model.BucketConfig{}, err
	}
	return b.addDefaults(config.BucketConfig), nil
}

func (b *backend) UpdateBucketConfig(ctx context.Context, bucket string, change model.SettingChange) error {
	return b.runForUser(ctx, bucket, func(r *userRequest) error {
		r.settleClock()
		clockOffset, _ := r.storage.GetClockOffset(b.clock.Now()) // It is zero after an error.
		current, err := r.loadOpenConfig()
		if err != nil {
			return err
		}
		next := current.BucketConfig
		if change.Update(&next); changesExpiry(current.BucketConfig, next) {
			r.expireBeforeRuleChange()
		}
		return r.transactConfig(storageapi.Commit{}, func(config *bucketConfig) error {
			previous := config.BucketConfig
			if err := config.applySettingChange(change, b.clock.Now(), clockOffset); err != nil {
				return err
			}
			hasHistory := len(config.ruleHistory) > 0 || b.storage.StoresRuleGenerations()
			if hasHistory && changesExpiry(previous, config.BucketConfig) {
				return r.startBucketGeneration(config, previous)
			}
			return nil
		})
	})
}

// applySettingChange records the time of change even if the setting keeps its value, since an earlier attempt may still
// arrive. The local clock, which gives now and change.ReceivedAt, is clockOffset ahead of the cluster time.
func (c *bucketConfig) applySettingChange(change model.SettingChange, now time.Time, clockOffset time.Duration) error {
	// A small lead may be the lag of the gateway's reading, and a large one a step of all clocks.
	if clockOffset < 0 || clockOffset > clustertime.Tolerance && clockOffset <= wire.MaxClockOffset {
		change.ReceivedAt = change.ReceivedAt.Add(-clockOffset)
	}
	requestTime := wire.RequestTime{ReceivedAtMillis: change.ReceivedAt.UnixMilli(), SignedAtMillis: change.SignedAt.UnixMilli()}
	previous, latest := c.BucketConfig, c.SettingTimes[change.Setting]
	change.Update(&c.BucketConfig)
	// The check takes the later clock, because a resumed gateway may hold an outdated reading of the cluster time.
	if err := requestTime.CheckOrder(latest, now.Add(-min(clockOffset, 0)).UnixMilli()); err != nil && !reflect.DeepEqual(previous, c.BucketConfig) {
		return err
	}
	if c.SettingTimes == nil {
		c.SettingTimes = map[string]wire.RequestTime{}
	}
	c.SettingTimes[change.Setting] = latest.AddRequest(requestTime, now.Add(-clockOffset).UnixMilli())
	return nil
}

// changesExpiry reports whether a change of a config voids the stored hints. Versioning decides
// whether an expiration deletes a version, also by a default rule that this gateway does not know yet.
func changesExpiry(previous, next model.BucketConfig) bool {
	return !reflect.DeepEqual(previous.Lifecycle, next.Lifecycle) || previous.Versioning != next.Versioning
}
