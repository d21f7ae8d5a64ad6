package export

import (
	"bytes"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The tags of the parts that precede the ciphertext. None starts a ciphertext, because its Meta is longer than four bytes.
const (
	// migrationProgressTag precedes a MigrationProgress.
	migrationProgressTag = 1
	// needsPassTag stands for ConfigValue.NeedsPass, and comes first.
	needsPassTag = 2
	// graceEndTag precedes ConfigValue.GraceEnd, which comes second.
	graceEndTag = 3
	// lostGenerationTag precedes ConfigValue.LostGeneration, which comes third.
	lostGenerationTag = 4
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
	// LostGeneration, unless zero, is that of acknowledged lifecycle rules which were lost with the partition. No
	// rule, not even a default, then applies to the bucket until a client sets its rules. It needs wire.ClusterVersion6.
	LostGeneration int64
}

// HasSettings is false for an absent config, and for one that SuspendOutdatedRules has created.
func (v ConfigValue) HasSettings() bool {
	_, ciphertext, err := storageapi.SplitConfig(v.Settings)
	return err != nil || len(ciphertext) > 0
}

// LacksRules reports whether SuspendOutdatedRules would change v.
func (v ConfigValue) LacksRules(generation int64) bool {
	history, _, err := storageapi.SplitConfig(v.Settings)
	return err == nil && history.GetGeneration() < generation
}

// SuspendOutdatedRules sets LostGeneration if the rules of v precede generation. It then adds a later
// generation, which voids the stored expiry hints, and which the lost rules do not have if they return.
func (v *ConfigValue) SuspendOutdatedRules(generation int64) {
	if !v.LacksRules(generation) {
		return
	}
	history, ciphertext, _ := storageapi.SplitConfig(v.Settings)
	if len(history) == 0 {
		history = storageapi.RuleHistory{0}
	}
	v.Settings, v.LostGeneration = storageapi.JoinConfig(append(history, generation+1), ciphertext), generation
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
	cutNumber := func(tag byte) (number int64) {
		if encoded, hasTag := bytes.CutPrefix(ciphertext, []byte{tag}); hasTag && err == nil {
			decoder := wire.NewDecoder(encoded)
			number = int64(decoder.Uvarint())
			ciphertext, err = encoded[decoder.Offset():], decoder.Err()
		}
		return number
	}
	parsed.GraceEnd, parsed.LostGeneration = cutNumber(graceEndTag), cutNumber(lostGenerationTag)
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
	if v.LostGeneration != 0 {
		prefix = wire.AppendUvarint(append(prefix, lostGenerationTag), uint64(v.LostGeneration))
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
