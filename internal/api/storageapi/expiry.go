package storageapi

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// RuleSource says which lifecycle rules gave an Expiry its times. Its values are stored.
type RuleSource uint8

// The sources of an Expiry.
const (
	// SourceUnknown is that of a record from before wire.ClusterVersion3, which has
	// generation zero of both the bucket's and the default rules.
	SourceUnknown RuleSource = iota
	SourceDefaultRules
	SourceBucketRules
	// SourceFixed means that no change of the rules affects the times.
	SourceFixed
)

// Expiry is what lifecycle rules have decided about a record. Its times are Unix times in
// seconds, and zero means never. Every field but At needs wire.ClusterVersion3.
type Expiry struct {
	// At is when the record ceases to exist. Storage nodes delete it later.
	At int64
	// MarkerAt is when a current version becomes noncurrent, below an implicit delete marker.
	MarkerAt int64
	// ValueAt is when the version below that marker ceases to exist. Storage nodes later
	// drop the record's Value and Blobs, and set HasNoValue.
	ValueAt    int64
	HasNoValue bool
	// NotBefore is the earliest time that any rules may give a restored record.
	NotBefore int64

	// Source and the two generations name the rules. See RuleHistory.
	Source                               RuleSource
	BucketGeneration, DefaultsGeneration int64
	// SupersededAt, unless zero, overrides the generations: a restore has found that the
	// times hold only up to then.
	SupersededAt int64
	// ChangedAtMillis is the cluster time, in Unix milliseconds, of the last write or tag change, or zero if that
	// is unknown. Rules that had ended by then do not apply. It needs wire.ClusterVersion4.
	ChangedAtMillis int64
	// PayloadRevision is zero unless an internal commit has followed the last change by a client.
	// See Record.GetChangeRevision. Reads do not return it.
	PayloadRevision int64
}

// HasTimes reports whether anything ever expires.
func (e *Expiry) HasTimes() bool { return e.At != 0 || e.MarkerAt != 0 || e.ValueAt != 0 }

// HasPassed reports whether expiresAt, which is zero for never, is at or before now.
func HasPassed(expiresAt, now int64) bool { return expiresAt != 0 && expiresAt <= now }

// FindNextTime returns the earliest of times that is after now, or zero.
func FindNextTime(now int64, times ...int64) (next int64) {
	for _, candidate := range times {
		if candidate > now && (next == 0 || candidate < next) {
			next = candidate
		}
	}
	return next
}

// ClearTimesAfter removes the times that had not passed at limit.
func (e *Expiry) ClearTimesAfter(limit int64) {
	if e.At > limit {
		e.At = 0
	}
	if e.HasNoValue {
		return
	}
	if e.MarkerAt > limit {
		e.MarkerAt = 0
	}
	if e.ValueAt > limit {
		e.ValueAt = 0
	}
}

// GetDueTime returns the first time at which storage nodes have something to free, or zero.
func (e *Expiry) GetDueTime() int64 {
	if e.ValueAt != 0 && !e.HasNoValue {
		return e.ValueAt
	}
	return e.At
}

// FindDueOperation returns the operation that frees what had expired at limit, if any.
func (e *Expiry) FindDueOperation(limit int64) (operation Operation, isDue bool) {
	if HasPassed(e.At, limit) {
		return OperationDelete, true
	}
	return OperationDropValue, HasPassed(e.GetDueTime(), limit)
}

// extendedExpiryCode replaces At in the encoding of an Expiry that has other fields too.
// No earlier release stored a time this small.
const extendedExpiryCode = 127

// The flags in the encoding of such an Expiry.
const (
	expiryNoValueFlag byte = 1 << iota
	expiryChangeTimeFlag
)

func (e *Expiry) encodeFlags() (flags byte) {
	if e.HasNoValue {
		flags |= expiryNoValueFlag
	}
	if e.ChangedAtMillis != 0 {
		flags |= expiryChangeTimeFlag
	}
	return flags
}

func (e *Expiry) listTimes() [8]*int64 {
	return [...]*int64{&e.At, &e.MarkerAt, &e.ValueAt, &e.NotBefore, &e.BucketGeneration, &e.DefaultsGeneration, &e.SupersededAt, &e.PayloadRevision}
}

// Append encodes the expiry.
func (e *Expiry) Append(buffer []byte) []byte {
	if *e == (Expiry{At: e.At}) && e.At != extendedExpiryCode {
		return wire.AppendUvarint(buffer, uint64(e.At))
	}
	buffer = append(buffer, extendedExpiryCode, byte(e.Source), e.encodeFlags())
	for _, field := range e.listTimes() {
		buffer = wire.AppendUvarint(buffer, uint64(*field))
	}
	if e.ChangedAtMillis != 0 {
		buffer = wire.AppendUvarint(buffer, uint64(e.ChangedAtMillis))
	}
	return buffer
}

// DecodeExpiry reads the output of Expiry.Append.
func DecodeExpiry(decoder *wire.Decoder) (expiry Expiry) {
	if expiry.At = int64(decoder.Uvarint()); expiry.At != extendedExpiryCode {
		return expiry
	}
	expiry.Source = RuleSource(decoder.Byte())
	flags := decoder.Flags(expiryNoValueFlag | expiryChangeTimeFlag)
	expiry.HasNoValue = flags&expiryNoValueFlag != 0
	for _, field := range expiry.listTimes() {
		*field = int64(decoder.Uvarint())
	}
	if flags&expiryChangeTimeFlag != 0 {
		expiry.ChangedAtMillis = int64(decoder.Uvarint())
	}
	return expiry
}

const (
	// NotSuperseded is the time of supersession of the rules that are in effect.
	NotSuperseded int64 = math.MaxInt64

	maxGenerationCount = 64
	// maxPropagationSeconds bounds how long a node that serves requests can be unaware of
	// a generation. An older one that it does not know was lost in a recovery.
	maxPropagationSeconds = 60
)

// RuleHistory lists the recent generations of a set of lifecycle rules in ascending order.
// A generation is the Unix time in milliseconds at which the rules were set, and the first ever is
// zero. The empty history has only that one.
type RuleHistory []int64

// GetGeneration returns the generation in effect.
func (h RuleHistory) GetGeneration() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1]
}

// AddGeneration returns the history after a change of the rules at now.
func (h RuleHistory) AddGeneration(now time.Time) RuleHistory {
	if len(h) == 0 {
		h = RuleHistory{0}
	}
	kept := h[max(len(h)+1-maxGenerationCount, 0):]
	return append(slices.Clone(kept), max(now.UnixMilli(), h.GetGeneration()+1))
}

// CanAddGeneration reports whether another generation, and then one more for the removal of all rules, would
// drop only generations that no record names. No complete pass has followed the last unappliedCount changes.
// If there are few enough of those, RuleHistories.AreNearlyFull was true for the last pass.
func (h RuleHistory) CanAddGeneration(unappliedCount int) bool {
	const addedCount = 2
	return len(h)+addedCount <= maxGenerationCount || unappliedCount+addedCount < maxGenerationCount/2
}

// PostponeNewGeneration returns h, in which a generation after those of previous starts no earlier than the second of now.
// That prolongs the previous rules, so it ignores a delay of over wire.MaxClockOffset, which suggests a wrong clock.
func (h RuleHistory) PostponeNewGeneration(previous RuleHistory, now time.Time) RuleHistory {
	delay := time.Duration(now.Unix()-GetGenerationTime(h.GetGeneration())) * time.Second
	if h.GetGeneration() <= previous.GetGeneration() || delay <= 0 || delay > wire.MaxClockOffset {
		return h
	}
	return append(slices.Clone(h[:len(h)-1]), now.UnixMilli())
}

// getSupersededAt returns the start of generation if that is unknown, so that no later time holds.
func (h RuleHistory) getSupersededAt(generation, now int64) int64 {
	current := h.GetGeneration()
	if generation == current || generation > current && now < GetGenerationTime(generation)+maxPropagationSeconds {
		return NotSuperseded
	}
	if index, isKnown := slices.BinarySearch(h, generation); isKnown {
		return GetGenerationTime(h[index+1])
	}
	return GetGenerationTime(generation)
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

// AreNearlyFull reports whether further changes will soon drop a generation, whose passed times then no longer stand.
func (h RuleHistories) AreNearlyFull() bool {
	return max(len(h.Bucket), len(h.Defaults)) > maxGenerationCount/2
}

// GetSupersededAt returns when the rules that expiry names were replaced, or NotSuperseded.
// Its times up to then hold for good. A gateway must evaluate the later ones again.
func (h RuleHistories) GetSupersededAt(expiry *Expiry, now int64) int64 {
	switch {
	case expiry.Source == SourceFixed:
		return NotSuperseded
	case expiry.SupersededAt != 0:
		return expiry.SupersededAt
	}
	supersededAt := h.Bucket.getSupersededAt(expiry.BucketGeneration, now)
	if expiry.Source == SourceBucketRules {
		return supersededAt
	}
	return min(supersededAt, h.Defaults.getSupersededAt(expiry.DefaultsGeneration, now))
}

// FindDueOperation is Expiry.FindDueOperation for the times that hold at now.
func (h RuleHistories) FindDueOperation(expiry *Expiry, now int64) (operation Operation, isDue bool) {
	return expiry.FindDueOperation(min(now, h.GetSupersededAt(expiry, now)))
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
