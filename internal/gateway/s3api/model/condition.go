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
		c.IfMatch == "" && !c.UnmodifiedSince.IsZero() && lastModified.After(c.UnmodifiedSince),
		!c.LastModified.IsZero() && !lastModified.Equal(c.LastModified),
		c.Size != nil && *c.Size != current.Size:
		return ErrPreconditionFailed
	}
	return nil
}
