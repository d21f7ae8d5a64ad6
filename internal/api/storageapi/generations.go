package storageapi

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// CommandSetDefaultsGeneration raises the partition's generation of the default lifecycle rules to Argument. It fails
// with StatusDefaultsDiffer if that is higher already. Its User only selects the partition. It needs wire.ClusterVersion5.
const CommandSetDefaultsGeneration CommandKind = 64

// CommandSuspendOutdatedRules suspends the lifecycle rules of a user whose config precedes the generation Argument.
// It needs wire.ClusterVersion6.
const CommandSuspendOutdatedRules CommandKind = 66

// ErrDefaultsDiffer means that a command names another generation of the default rules than its partition has.
var ErrDefaultsDiffer = fmt.Errorf("the partition has another generation of the default lifecycle rules: %w", wire.ErrConflict)

// NotSuperseded is the time of supersession of the rules that are in effect.
const NotSuperseded int64 = math.MaxInt64

// RuleHistory lists generations of a set of lifecycle rules in ascending order. A generation is the Unix time in
// milliseconds at which the rules were set, and the first ever is zero. The empty history has only that one.
// The last is in effect, and the others concern only records without Expiry.IsHint.
type RuleHistory []int64

// GetGeneration returns the generation in effect.
func (h RuleHistory) GetGeneration() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1]
}

// GetGenerationTime returns the Unix time in seconds at which generation began.
func GetGenerationTime(generation int64) int64 { return time.UnixMilli(generation).Unix() }

// String returns the generations, separated by spaces.
func (h RuleHistory) String() string {
	texts := make([]string, len(h))
	for index, generation := range h {
		texts[index] = strconv.FormatInt(generation, 10)
	}
	return strings.Join(texts, " ")
}

// ParseRuleHistory reads the output of RuleHistory.String.
func ParseRuleHistory(text string) (history RuleHistory, _ error) {
	for field := range strings.FieldsSeq(text) {
		generation, err := strconv.ParseInt(field, 10, 64)
		if err != nil {
			return nil, err
		}
		history = append(history, generation)
	}
	return history, nil
}

// RuleHistories are the two histories that concern one user.
type RuleHistories struct{ Bucket, Defaults RuleHistory }

// GetSupersededAt returns the time up to which the times of expiry hold, or NotSuperseded.
// A gateway must evaluate the later ones again.
func (h RuleHistories) GetSupersededAt(expiry *Expiry, now int64) int64 {
	hasCurrentDefaults := expiry.Source == SourceBucketRules || expiry.DefaultsGeneration == h.Defaults.GetGeneration()
	switch {
	case expiry.Source == SourceFixed:
		return NotSuperseded
	case expiry.SupersededAt != 0:
		return expiry.SupersededAt
	case !expiry.IsHint:
		return h.getLegacySupersededAt(expiry, now)
	case hasCurrentDefaults && expiry.BucketGeneration == h.Bucket.GetGeneration():
		return NotSuperseded
	}
	return 0
}

// FindDueOperation is Expiry.FindDueOperation for the times that hold at now.
func (h RuleHistories) FindDueOperation(expiry *Expiry, now int64) (operation Operation, isDue bool) {
	return expiry.FindDueOperation(min(now, h.GetSupersededAt(expiry, now)))
}

// NewExpiryCommit returns the commit of the operation that RuleHistories.FindDueOperation has found for stored, by
// the bucket's history in the config at configRevision. It fails if the record or the rules of its hint have changed.
func NewExpiryCommit(user wire.StorageID, stored *Record, operation Operation, configRevision Revision) Commit {
	expiry := &stored.Expiry
	commit := Commit{
		User: user, IgnoreConfig: true, IsInternal: true,
		Conditions: []Condition{{Key: stored.Key, Revision: stored.Revision}}, Mutations: []Mutation{{Operation: operation, Key: stored.Key}},
	}
	if expiry.IsHint && expiry.Source != SourceFixed && expiry.SupersededAt == 0 {
		commit.IgnoreConfig, commit.ConfigRevision = false, configRevision
		commit.ChecksDefaults, commit.DefaultsGeneration = expiry.Source != SourceBucketRules, expiry.DefaultsGeneration
	}
	if expiry.IsMarker && operation == OperationDelete {
		commit.Conditions = append(commit.Conditions, Condition{Key: NewNoncurrentPrefix(stored.Key), Prefix: true})
	}
	return commit
}

// JoinConfig returns the value of a UserConfig. It starts with the history of the bucket's
// rules, which storage nodes must be able to read. No ciphertext starts with a zero byte.
func JoinConfig(history RuleHistory, ciphertext []byte) []byte {
	if len(history) == 0 {
		return ciphertext
	}
	value := wire.AppendUvarint([]byte{0}, uint64(len(history)))
	for _, generation := range history {
		value = wire.AppendUvarint(value, uint64(generation))
	}
	return append(value, ciphertext...)
}

// SplitConfig is the inverse of JoinConfig.
func SplitConfig(value []byte) (history RuleHistory, ciphertext []byte, _ error) {
	if len(value) == 0 || value[0] != 0 {
		return nil, value, nil
	}
	decoder := wire.NewDecoder(value[1:])
	for range decoder.Count(1) {
		history = append(history, int64(decoder.Uvarint()))
	}
	return history, value[1+decoder.Offset():], decoder.Err()
}
