package export

import (
	"bytes"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The tags of the parts that precede the ciphertext. None starts a ciphertext, because its Meta is longer than three bytes.
const (
	// migrationProgressTag precedes a MigrationProgress.
	migrationProgressTag = 1
	// needsPassTag stands for ConfigValue.NeedsPass, and comes first.
	needsPassTag = 2
	// graceEndTag precedes ConfigValue.GraceEnd, which comes second.
	graceEndTag = 3
)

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
	// NeedsPass means that the bucket's lifecycle rules or versioning state have changed, and that no gateway has stored the
	// new expiry hints yet. A merge, which cannot decrypt Settings, sets it from wire.ClusterVersion5, and a gateway
	// from wire.ClusterVersion6.
	NeedsPass bool
	// GraceEnd, unless zero, is the Unix time before which no rule expires a version of the bucket. A restore or a merge sets it
	// if a lost or missing replica may have replaced the rules. It needs wire.ClusterVersion5.
	GraceEnd int64
}

// GetGeneration returns the generation of the bucket's lifecycle rules, or zero if Settings is malformed.
func (v ConfigValue) GetGeneration() int64 {
	history, _, err := storageapi.SplitConfig(v.Settings)
	if err != nil {
		return 0
	}
	return history.GetGeneration()
}

// IsPassNeeded returns the NeedsPass of an encoded ConfigValue, without copying value.
func IsPassNeeded(value []byte) bool {
	_, remainder, err := storageapi.SplitConfig(value)
	return err == nil && len(remainder) > 0 && remainder[0] == needsPassTag
}

// ParseConfigValue copies value. A malformed one becomes Settings, and fails to decrypt.
func ParseConfigValue(value []byte) (parsed ConfigValue) {
	history, remainder, err := storageapi.SplitConfig(value)
	ciphertext, needsPass := bytes.CutPrefix(remainder, []byte{needsPassTag})
	if graceEnd, hasGraceEnd := bytes.CutPrefix(ciphertext, []byte{graceEndTag}); hasGraceEnd && err == nil {
		decoder := wire.NewDecoder(graceEnd)
		parsed.GraceEnd = int64(decoder.Uvarint())
		ciphertext, err = graceEnd[decoder.Offset():], decoder.Err()
	}
	if progress, hasProgress := bytes.CutPrefix(ciphertext, []byte{migrationProgressTag}); hasProgress && err == nil {
		decoder := wire.NewDecoder(progress)
		decoder.Uvarint() // Release 0.5.0 stored a revision here.
		parsed.Progress = MigrationProgress{IsEnded: decoder.Bool(), Run: string(decoder.Bytes())}
		ciphertext, err = progress[decoder.Offset():], decoder.Err()
	}
	if err != nil || len(ciphertext) == len(remainder) {
		return ConfigValue{Settings: slices.Clone(value)}
	}
	parsed.Settings, parsed.NeedsPass = storageapi.JoinConfig(history, slices.Clone(ciphertext)), needsPass
	return parsed
}

// Encode is the inverse of ParseConfigValue. It omits a zero Progress.
func (v ConfigValue) Encode() []byte {
	var prefix []byte
	if v.NeedsPass {
		prefix = []byte{needsPassTag}
	}
	if v.GraceEnd != 0 {
		prefix = wire.AppendUvarint(append(prefix, graceEndTag), uint64(v.GraceEnd))
	}
	if v.Progress != (MigrationProgress{}) {
		prefix = wire.AppendBytes(wire.AppendBool(append(prefix, migrationProgressTag, 0), v.Progress.IsEnded), []byte(v.Progress.Run))
	}
	history, ciphertext, err := storageapi.SplitConfig(v.Settings)
	if err != nil || len(prefix) == 0 {
		return v.Settings
	}
	return storageapi.JoinConfig(history, append(prefix, ciphertext...))
}

// AddProgress makes commit change only the progress of v, the config at commit.ConfigRevision.
func (v ConfigValue) AddProgress(commit *storageapi.Commit, progress MigrationProgress) {
	v.Progress = progress
	commit.NewConfig = v.Encode()
}
