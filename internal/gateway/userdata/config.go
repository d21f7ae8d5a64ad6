package userdata

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// BucketConfig is the plaintext of a user's config record.
type BucketConfig struct {
	model.BucketConfig
	PendingBucketDeletions
	Migration migrationState `json:"migration,omitempty"`
	// MigrationRun is the only run of `shredstore migrate` that may write. It is stored as
	// export.MigrationProgress, and is in the JSON only of configs that precede that type.
	MigrationRun string `json:"migration_run,omitempty"`
	// MigrationIncarnation is the order of the partition's incarnation in which an open migration may write.
	MigrationIncarnation uint64 `json:"migration_incarnation,omitempty"`
	RuleChange
	// FrozenGenerationCount is the legacy.History.FrozenCount of RuleHistory.
	FrozenGenerationCount int `json:"frozen_generation_count,omitempty"`
	// SettingTimes has the times of the latest change of each model.SettingChange.Setting.
	SettingTimes map[string]wire.RequestTime `json:"setting_times,omitempty"`
	// RuleHistory is stored beside the ciphertext, and CachedFlags are derived when the config is opened.
	RuleHistory storageapi.RuleHistory `json:"-"`
	CachedFlags CachedBucketFlags      `json:"-"`
	// stored is the value that the config was loaded from. It has no settings if the user has no config.
	stored export.ConfigValue
	// isProgressUpdate makes CommitConfig keep the stored settings, and write only the export.MigrationProgress.
	isProgressUpdate bool
	// isRuleChangeUnencrypted means that only export.ConfigValue.NeedsPass has set IsApplyingRules.
	isRuleChangeUnencrypted bool
}

// LoadConfig reads the user's configuration and caches its flags.
func (r *Request) LoadConfig() (*BucketConfig, error) {
	stored, err := r.Storage.GetConfigWithStages(r.Context, r.KeyHandle.StorageID(), r.Stages)
	if err != nil {
		return nil, err
	}
	return r.DecryptConfig(stored)
}

// DecryptConfig decrypts stored in place and caches its flags.
func (r *Request) DecryptConfig(stored storageapi.UserConfig) (*BucketConfig, error) {
	config := new(BucketConfig)
	if r.Settings.Versioning {
		config.Versioning = model.VersioningEnabled
	}
	if err := r.KeyHandle.UseKey(func(userKey keymem.UserKey) error { return DecodeConfig(userKey, stored, config) }); err != nil {
		return nil, err
	}
	config.CachedFlags = newBucketFlags(stored.Revision, config)
	r.CacheBucketFlags(config.CachedFlags)
	return config, nil
}

// DecodeConfig zeroes stored, and leaves config unchanged if the user has none.
func DecodeConfig(userKey keymem.UserKey, stored storageapi.UserConfig, config *BucketConfig) error {
	if len(stored.Value) == 0 {
		return nil
	}
	defer clear(stored.Value)
	config.stored = export.ParseConfigValue(stored.Value)
	// The decryption works in place, so it gets a copy in the buffer that is zeroed.
	history, ciphertext, splitErr := storageapi.SplitConfig(stored.Value[:copy(stored.Value, config.stored.Settings)])
	config.RuleHistory = history
	if config.stored.HasSettings() || !config.AreRulesLost() {
		plaintext, err := envelope.DecryptConfig(userKey, ciphertext)
		if splitErr != nil || err != nil || json.Unmarshal(plaintext, config) != nil {
			return fmt.Errorf("open bucket config at revision %d: %w", stored.Revision, wire.ErrCorrupt)
		}
	}
	if config.AreRulesLost() {
		config.Lifecycle = nil
	}
	if config.stored.NeedsPass && !config.IsApplyingRules {
		config.IsApplyingRules, config.isRuleChangeUnencrypted = true, true
	}
	if progress := config.stored.Progress; progress.IsEnded {
		config.Migration, config.MigrationRun = migrationEnded, ""
	} else if progress.Run != "" {
		config.MigrationRun = progress.Run
	}
	return nil
}

// UpdateConfig atomically applies update. It fails with
// storageapi.ErrConditionFailed unless conditions hold.
func (r *Request) UpdateConfig(update func(*BucketConfig), conditions ...storageapi.Condition) error {
	return r.TransactConfig(storageapi.Commit{Conditions: conditions}, func(config *BucketConfig) error {
		update(config)
		return nil
	})
}

// TransactConfig is UpdateConfig for an update that can fail. It completes commit.
func (r *Request) TransactConfig(commit storageapi.Commit, update func(*BucketConfig) error) error {
	for {
		config, err := r.LoadConfig()
		if err == nil {
			wasMigrating := config.isMigrating()
			err = update(config)
			// Only its tag shows a migration of an earlier release, and a client's write must still end it.
			if wasMigrating && config.Migration == migrationNotStarted && !config.isMigrating() {
				config.Migration = migrationAdditive
			}
		}
		if err == nil {
			err = r.CommitConfig(config, commit)
		}
		if _, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); !isConfigChange {
			return err
		}
	}
}

// CommitConfig completes commit so that it replaces the revision that config was loaded from.
func (r *Request) CommitConfig(config *BucketConfig, commit storageapi.Commit) error {
	commit.User, commit.ConfigRevision = r.KeyHandle.StorageID(), config.CachedFlags.ConfigRevision
	if config.isProgressUpdate {
		config.stored.AddProgress(&commit, config.getMigrationProgress())
	} else if err := r.addEncryptedConfig(&commit, *config); err != nil {
		return err
	}
	revision, err := r.Storage.Commit(r.Context, &commit)
	if err == nil {
		r.CacheBucketFlags(newBucketFlags(revision, config))
	}
	return err
}

// addEncryptedConfig makes commit replace the settings and the migration's progress with those of config.
func (r *Request) addEncryptedConfig(commit *storageapi.Commit, config BucketConfig) error {
	value := export.ConfigValue{Progress: config.getMigrationProgress(), GraceEnd: config.stored.GraceEnd, LostGeneration: config.stored.LostGeneration}
	value.NeedsPass = config.IsApplyingRules && r.GetClusterVersion() >= wire.ClusterVersion6
	config.MigrationRun = ""
	return r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		plaintext, err := json.Marshal(&config)
		value.Settings = storageapi.JoinConfig(config.RuleHistory, envelope.EncryptConfig(userKey, plaintext))
		commit.NewConfig = value.Encode()
		return err
	})
}

// RuleChange is the part of a BucketConfig that records unfinished work.
type RuleChange struct {
	// IsApplyingRules means that some records may lack the hints of the current generation.
	IsApplyingRules  bool                    `json:"is_applying_rules,omitempty"`
	ReplacedSettings legacy.ReplacedSettings `json:"replaced_settings,omitempty"`
}

// EndRuleChange clears RuleChange. It keeps the ciphertext if it can, because a repeated merge compares that.
func (c *BucketConfig) EndRuleChange() {
	c.RuleChange, c.stored.NeedsPass, c.isProgressUpdate = RuleChange{}, false, c.isRuleChangeUnencrypted
}

// GetRuleHistory returns the generations of the bucket's own lifecycle rules.
func (c *BucketConfig) GetRuleHistory() legacy.History {
	return legacy.History{Generations: c.RuleHistory, Replaced: c.ReplacedSettings, FrozenCount: c.FrozenGenerationCount}
}

// AreRulesLost reports whether export.ConfigValue.LostGeneration is set. Lifecycle is then empty.
func (c *BucketConfig) AreRulesLost() bool { return c.stored.LostGeneration != 0 }

// EndRuleSuspension clears export.ConfigValue.LostGeneration. The caller must start a generation.
func (c *BucketConfig) EndRuleSuspension() { c.stored.LostGeneration = 0 }
