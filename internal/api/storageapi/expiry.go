package storageapi

import (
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

// DueAtOnce is a time that has passed by every clock.
const DueAtOnce = 1

// Expiry tells storage nodes when to propose the expiry of a record. Its times are Unix times in
// seconds, and zero means never. Every field but At needs wire.ClusterVersion3.
type Expiry struct {
	// At is when the record is due for deletion.
	At int64
	// MarkerAt is when a current version is due to become noncurrent below a delete marker, which only a gateway can write.
	MarkerAt int64
	// ValueAt is when the version below that marker is due. Storage nodes then drop the record's
	// Value and Blobs, and set HasNoValue. From then on the record stands only for the marker.
	ValueAt    int64
	HasNoValue bool
	// IsMarker means that At applies only while the object has no noncurrent version. It needs IsHint.
	IsMarker bool
	// IsHint means that the times are void once their rules have been replaced. It needs wire.ClusterVersion5.
	// Without it, a time stands if it passed before that, because release 0.5.0 hid the version from then on.
	IsHint bool
	// IsRetainedByExpiry marks a retained record that no hold has kept (Commit.IsExpiry). Scans return it only during one.
	IsRetainedByExpiry bool
	// IsAnnounced means that the leader has raised the record's revision after MarkerAt; see GetAnnouncementTime.
	// Reads do not return it, and a put clears it. It needs IsHint.
	IsAnnounced bool
	// NotBefore is the earliest time that any rules may give a restored record.
	NotBefore int64

	// Source and the two generations name the rules. See RuleHistory.
	Source                               RuleSource
	BucketGeneration, DefaultsGeneration int64
	// SupersededAt, unless zero, overrides the generations: a restore has found that the
	// times hold only up to then.
	SupersededAt int64
	// ChangedAtMillis is the cluster time, in Unix milliseconds, of the last write or tag change, or zero if that
	// is unknown. No expiry is dated earlier. It needs wire.ClusterVersion4.
	ChangedAtMillis int64
	// PayloadRevision is zero unless an internal commit has followed the last change by a client.
	// See Record.GetChangeRevision. Reads do not return it.
	PayloadRevision int64
}

// HasTimes reports whether anything ever expires.
func (e *Expiry) HasTimes() bool { return e.At != 0 || e.MarkerAt != 0 || e.ValueAt != 0 }

// GetFirstTime returns the earliest of the times, or zero.
func (e *Expiry) GetFirstTime() int64 { return FindNextTime(0, e.At, e.MarkerAt, e.ValueAt) }

// GetFixedTimes returns e with only those of its times that no rules can change.
func (e *Expiry) GetFixedTimes() Expiry {
	fixed := *e
	if e.Source != SourceFixed {
		fixed.ClearTimesAfter(e.SupersededAt)
	}
	return fixed
}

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

// GetAnnouncementTime returns when the leader sets IsAnnounced, or zero. Only a gateway that reads the record writes
// its delete marker, so without that change no change feed would learn of the expiry.
func (e *Expiry) GetAnnouncementTime() int64 {
	// By then the expiry is due by every gateway's reading of the cluster time too.
	const delaySeconds = 5
	if !e.IsHint || e.IsAnnounced || e.HasNoValue || e.MarkerAt == 0 {
		return 0
	}
	return e.MarkerAt + delaySeconds
}

// FindDueOperation returns the operation that frees what is due at limit, if any. With
// IsMarker, the caller of OperationDelete must require the absence of noncurrent versions.
func (e *Expiry) FindDueOperation(limit int64) (operation Operation, isDue bool) {
	if hasValueBelowMarker := e.IsMarker && e.MarkerAt != 0 && !e.HasNoValue; HasPassed(e.At, limit) && !hasValueBelowMarker {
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
	expiryHintFlag
	expiryMarkerFlag
	expiryRetainedFlag
	expiryAnnouncedFlag
)

func (e *Expiry) encodeFlags() (flags byte) {
	if e.HasNoValue {
		flags |= expiryNoValueFlag
	}
	if e.ChangedAtMillis != 0 {
		flags |= expiryChangeTimeFlag
	}
	if e.IsHint {
		flags |= expiryHintFlag
	}
	if e.IsMarker {
		flags |= expiryMarkerFlag
	}
	if e.IsRetainedByExpiry {
		flags |= expiryRetainedFlag
	}
	if e.IsAnnounced {
		flags |= expiryAnnouncedFlag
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
	flags := decoder.Flags(expiryNoValueFlag | expiryChangeTimeFlag | expiryHintFlag | expiryMarkerFlag | expiryRetainedFlag | expiryAnnouncedFlag)
	expiry.HasNoValue, expiry.IsRetainedByExpiry = flags&expiryNoValueFlag != 0, flags&expiryRetainedFlag != 0
	expiry.IsHint, expiry.IsMarker, expiry.IsAnnounced = flags&expiryHintFlag != 0, flags&expiryMarkerFlag != 0, flags&expiryAnnouncedFlag != 0
	for _, field := range expiry.listTimes() {
		*field = int64(decoder.Uvarint())
	}
	if flags&expiryChangeTimeFlag != 0 {
		expiry.ChangedAtMillis = int64(decoder.Uvarint())
	}
	return expiry
}
