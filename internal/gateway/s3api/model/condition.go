package model

import (
	"strings"
	"time"
)

// Condition is the precondition of a write. The backend must decide it
// atomically with the write. A zero field requires nothing.
type Condition struct {
	// IfMatch and IfNoneMatch are lists of ETags, in which "*" matches any object.
	IfMatch, IfNoneMatch string
	// SourceRevision is the ObjectInfo.Revision that a copy onto its own source has read.
	SourceRevision uint64
	// The remaining fields hold for an absent object. Times are in whole seconds.
	UnmodifiedSince, LastModified time.Time
	Size                          *int64
}

// IsZero reports whether the write is unconditional.
func (c *Condition) IsZero() bool { return *c == Condition{} }

// Check returns the S3 error for a write under c. current has an empty ETag if the
// object is absent or is a delete marker.
func (c *Condition) Check(current *ObjectInfo) error {
	switch lastModified := current.LastModified.Truncate(time.Second); {
	case c.SourceRevision != 0 && (c.SourceRevision != current.Revision || current.ETag == ""):
		return ErrCopySourceChanged
	case current.ETag == "" && c.IfMatch != "":
		return ErrNoSuchKey
	case current.ETag == "":
		return nil
	case c.IfMatch != "" && !ContainsETag(c.IfMatch, current.ETag),
		c.IfNoneMatch != "" && ContainsETag(strings.ReplaceAll(c.IfNoneMatch, "W/", ""), current.ETag),
		c.IfMatch == "" && !c.UnmodifiedSince.IsZero() && !current.IsUnmodifiedSince(c.UnmodifiedSince),
		!c.LastModified.IsZero() && !lastModified.Equal(c.LastModified),
		c.Size != nil && *c.Size != current.Size:
		return ErrPreconditionFailed
	}
	return nil
}

// DateRange is an inclusive range of Unix times in seconds. The zero value is empty.
type DateRange struct{ First, Last int64 }

// IsModifiedSince evaluates If-Modified-Since. A date that a deleted version may have had does not prove that
// the client has this one.
func (i *ObjectInfo) IsModifiedSince(since time.Time) bool {
	date := since.Unix()
	return i.LastModified.Unix() > date || i.EarlierDates.Last != 0 && date >= i.EarlierDates.First && date <= i.EarlierDates.Last
}

// IsUnmodifiedSince evaluates If-Unmodified-Since. The version's own date always passes, or a client that reads
// the date and retries would never succeed.
func (i *ObjectInfo) IsUnmodifiedSince(since time.Time) bool {
	return since.Unix() == i.LastModified.Unix() || !i.IsModifiedSince(since)
}
