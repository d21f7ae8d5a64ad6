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

// ConfigValue is the parsed value of a storageapi.UserConfig.
type ConfigValue struct {
	// Settings is a result of storageapi.JoinConfig.
	Settings []byte
	Progress MigrationProgress
}

// ParseConfigValue copies value. A malformed one becomes Settings, and fails to decrypt.
func ParseConfigValue(value []byte) ConfigValue {
	if history, remainder, err := storageapi.SplitConfig(value); err == nil && len(remainder) > 0 && remainder[0] == migrationProgressTag {
		decoder := wire.NewDecoder(remainder[1:])
		decoder.Uvarint() // Release 0.5.0 stored a revision here.
		parsed := ConfigValue{Progress: MigrationProgress{IsEnded: decoder.Bool(), Run: string(decoder.Bytes())}}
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
	prefix := wire.AppendBytes(wire.AppendBool([]byte{migrationProgressTag, 0}, v.Progress.IsEnded), []byte(v.Progress.Run))
	return storageapi.JoinConfig(history, append(prefix, ciphertext...))
}

// AddProgress makes commit change only the progress of v, the config at commit.ConfigRevision.
func (v ConfigValue) AddProgress(commit *storageapi.Commit, progress MigrationProgress) {
	v.Progress = progress
	commit.NewConfig = v.Encode()
}
