package storageapi

import (
	"errors"
	"math"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// MethodGetUsage takes the partition and a user. The leader returns a UsageResult. Only gateways may
// call it. Like everything in this file, it needs wire.ClusterVersion5.
const MethodGetUsage = wire.AgentMethodBase + 137

// The errors of a Commit with a Quota. Nothing has changed.
var (
	ErrQuotaExceeded = errors.New("the commit exceeds the user's quota")
	// ErrSizesUnknown means that Usage.UnsizedCount is not zero. OperationSetSize resolves it.
	ErrSizesUnknown = errors.New("the user has records without a content size")
	// ErrCountIncomplete means that another commit with Commit.CountsInSteps must continue the user's counter.
	ErrCountIncomplete = errors.New("the user's usage counter is incomplete")
)

// ContentSize is what a record adds to its user's Usage. The zero value is that of an earlier release's record.
type ContentSize uint64

// NoContent is the ContentSize of a delete marker, and of the record of an idempotency token.
const NoContent ContentSize = 1

// NewContentSize returns the ContentSize of a version, an upload or a part with sizeBytes.
func NewContentSize(sizeBytes int64) ContentSize { return NoContent + 1 + ContentSize(sizeBytes) }

// Usage sums the records of one user.
type Usage struct {
	ObjectCount, ObjectBytes         int64
	NoncurrentCount, NoncurrentBytes int64
	DeleteMarkerCount                int64
	UploadCount, PartBytes           int64
	// UnsizedCount counts the records without a ContentSize, which the other fields leave out.
	UnsizedCount int64
}

// GetRecordUsage returns the share of the record at key. A version whose value an expiry has dropped awaits its delete marker.
func GetRecordUsage(key []byte, size ContentSize, expiry *Expiry) Usage {
	sizeBytes := int64(size - NewContentSize(0))
	switch hasContent := size != NoContent && !expiry.HasNoValue; {
	case !hasContent && IsUploadKey(key):
		return Usage{}
	case !hasContent:
		return Usage{DeleteMarkerCount: 1}
	case size == 0:
		return Usage{UnsizedCount: 1}
	case len(key) == ObjectIDBytes:
		return Usage{ObjectCount: 1, ObjectBytes: sizeBytes}
	case !IsUploadKey(key):
		return Usage{NoncurrentCount: 1, NoncurrentBytes: sizeBytes}
	case key[ObjectIDBytes] == uploadKeyKind:
		return Usage{UploadCount: 1}
	default:
		return Usage{PartBytes: sizeBytes}
	}
}

// listFields returns the fields in the order of their encoding.
func (u *Usage) listFields() [8]*int64 {
	return [...]*int64{
		&u.ObjectCount, &u.ObjectBytes, &u.NoncurrentCount, &u.NoncurrentBytes, &u.DeleteMarkerCount, &u.UploadCount, &u.PartBytes, &u.UnsizedCount,
	}
}

// Replace subtracts removed and adds added.
func (u *Usage) Replace(removed, added Usage) {
	removedFields, addedFields := removed.listFields(), added.listFields()
	for index, field := range u.listFields() {
		*field += *addedFields[index] - *removedFields[index]
	}
}

// GetChargedBytes returns what counts against Quota.Bytes.
func (u *Usage) GetChargedBytes() int64 { return u.ObjectBytes + u.NoncurrentBytes + u.PartBytes }

// GetChargedCount returns what counts against Quota.ObjectCount.
func (u *Usage) GetChargedCount() int64 { return u.ObjectCount + u.NoncurrentCount + u.UploadCount }

// Append encodes the usage.
func (u *Usage) Append(buffer []byte) []byte {
	for _, field := range u.listFields() {
		buffer = wire.AppendUvarint(buffer, uint64(*field))
	}
	return buffer
}

// DecodeUsage reads the output of Append.
func DecodeUsage(decoder *wire.Decoder) (usage Usage) {
	for _, field := range usage.listFields() {
		*field = int64(decoder.Uvarint())
	}
	return usage
}

// Quota limits a Usage. A field of zero sets no limit.
type Quota struct{ Bytes, ObjectCount int64 }

// CountingQuota refuses nothing. It only makes the partition keep a counter for the user.
var CountingQuota = Quota{Bytes: math.MaxInt64}

// Allows reports whether the usage may change from before to after. What exceeds its limit may stay or shrink.
func (q Quota) Allows(before, after *Usage) bool {
	allowsBytes := q.Bytes == 0 || after.GetChargedBytes() <= max(q.Bytes, before.GetChargedBytes())
	return allowsBytes && (q.ObjectCount == 0 || after.GetChargedCount() <= max(q.ObjectCount, before.GetChargedCount()))
}

// UsageResult is the reply of MethodGetUsage.
type UsageResult struct {
	Usage
	// HasCounter is false if the leader has summed the user's index entries.
	HasCounter     bool
	ConfigRevision Revision
}

// Append encodes the reply.
func (r *UsageResult) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendBool(r.Usage.Append(buffer), r.HasCounter), r.ConfigRevision)
}

// DecodeUsageResult reads the output of Append.
func DecodeUsageResult(body []byte) (UsageResult, error) {
	decoder := wire.NewDecoder(body)
	result := UsageResult{Usage: DecodeUsage(decoder), HasCounter: decoder.Bool(), ConfigRevision: decoder.Uvarint()}
	return result, decoder.Finish()
}
