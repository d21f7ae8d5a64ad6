package export

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// migrationProgressTag precedes a MigrationProgress. No ciphertext starts with it, because its Meta is longer than one byte.
const migrationProgressTag = 1

// MigrationProgress is the part of a config that changes without its settings. It is stored
// beside their ciphertext, so that a merge needs no key for it. It needs wire.ClusterVersion4.
type MigrationProgress struct {
	IsEnded bool
	// Run, unless it is empty, is the only run of `shredstore migrate` that may write.
	Run string
}

// Merge returns a progress that permits only the writes that both p and other permit.
func (p MigrationProgress) Merge(other MigrationProgress) MigrationProgress {
	if p != other {
		return MigrationProgress{IsEnded: p.IsEnded || other.IsEnded}
	}
	return p
}

// ConfigValue is the parsed value of a storageapi.UserConfig.
type ConfigValue struct {
	// Settings is a result of storageapi.JoinConfig.
	Settings []byte
	Progress MigrationProgress
	// previousRevision is that of the config that AddProgress has replaced, or zero.
	previousRevision storageapi.Revision
}

// ParseConfigValue copies value. A malformed one becomes Settings, and fails to decrypt.
func ParseConfigValue(value []byte) ConfigValue {
	if history, remainder, err := storageapi.SplitConfig(value); err == nil && len(remainder) > 0 && remainder[0] == migrationProgressTag {
		decoder := wire.NewDecoder(remainder[1:])
		parsed := ConfigValue{previousRevision: decoder.Uvarint(), Progress: MigrationProgress{IsEnded: decoder.Bool(), Run: string(decoder.Bytes())}}
		if decoder.Err() == nil {
			parsed.Settings = storageapi.JoinConfig(history, slices.Clone(remainder[1+decoder.Offset():]))
			return parsed
		}
	}
	return ConfigValue{Settings: slices.Clone(value)}
}

// Encode is the inverse of ParseConfigValue. It omits a zero Progress.
func (v ConfigValue) Encode() []byte {
	history, ciphertext, err := storageapi.SplitConfig(v.Settings)
	if err != nil || v.Progress == (MigrationProgress{}) {
		return v.Settings
	}
	prefix := wire.AppendUvarint([]byte{migrationProgressTag}, v.previousRevision)
	prefix = wire.AppendBytes(wire.AppendBool(prefix, v.Progress.IsEnded), []byte(v.Progress.Run))
	return storageapi.JoinConfig(history, append(prefix, ciphertext...))
}

// GetMarkerKey returns the key of the tombstone which records that a user's config derives from v.Settings.
func (v ConfigValue) GetMarkerKey() []byte { return NewMarkerKey(v.Settings) }

// AddProgress makes commit change only the progress of v, the config at commit.ConfigRevision.
func (v ConfigValue) AddProgress(commit *storageapi.Commit, progress MigrationProgress) {
	v.Progress, v.previousRevision = progress, commit.ConfigRevision
	commit.NewConfig = v.Encode()
	commit.Mutations = append(slices.Clip(commit.Mutations), storageapi.Mutation{Operation: storageapi.OperationDelete, Key: v.getProgressMarkerKey()})
}

func (v ConfigValue) getProgressMarkerKey() []byte {
	return NewMarkerKey([]byte("progress"), v.Encode())
}

// FindSettingsRevision returns a revision at which user's config had v.Settings already, given that it is v at revision.
// A restore may have copied v from another log, so previousRevision counts only with the tombstone of the same commit.
func (v ConfigValue) FindSettingsRevision(target Target, user wire.StorageID, revision storageapi.Revision) (storageapi.Revision, error) {
	if v.previousRevision == 0 {
		return revision, nil
	}
	marker, err := target.ReadObjectState(user, v.getProgressMarkerKey())
	if err == nil && len(marker.Records) > 0 && marker.Records[0].Revision == revision {
		return v.previousRevision, nil
	}
	return revision, err
}
