package s3api

import (
	"net/http"
	"strings"
	"time"
)

// ErrCopySourceChanged refuses a copy that would revert a write to its own source.
var ErrCopySourceChanged = errUnavailable.WithMessage("The object changed while it was copied onto itself. Repeat the request.")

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
	case c.IfMatch != "" && !containsETag(c.IfMatch, current.ETag),
		c.IfNoneMatch != "" && containsETag(strings.ReplaceAll(c.IfNoneMatch, "W/", ""), current.ETag),
		c.IfMatch == "" && !c.UnmodifiedSince.IsZero() && lastModified.After(c.UnmodifiedSince),
		!c.LastModified.IsZero() && !lastModified.Equal(c.LastModified),
		c.Size != nil && *c.Size != current.Size:
		return ErrPreconditionFailed
	}
	return nil
}

// validateCondition refuses a value that a read would ignore, since a write must not.
func validateCondition(header Field) (err error) {
	if header.Value == "" {
		return ErrInvalidArgument.WithMessage("The header %s is empty.", header.Name)
	}
	if strings.HasSuffix(header.Name, "-since") {
		_, err = parseConditionTime(header.Name, header.Value)
	}
	return err
}

func (x *exchange) parseWriteCondition() (condition Condition, err error) {
	if !x.hasConditions {
		return condition, nil
	}
	for _, header := range x.request.Headers {
		switch header.Name {
		case "if-match":
			condition.IfMatch = header.Value
		case "if-none-match":
			condition.IfNoneMatch = header.Value
		case "if-unmodified-since":
			condition.UnmodifiedSince, err = parseConditionTime(header.Name, header.Value)
		case "x-amz-if-match-last-modified-time":
			condition.LastModified, err = parseConditionTime(header.Name, header.Value)
		case "x-amz-if-match-size":
			condition.Size = new(int64)
			*condition.Size, err = x.getIntegerHeader(header.Name, 0)
		}
		if err != nil {
			return condition, err
		}
	}
	return condition, nil
}

// parseConditionTime returns the zero time for an empty text.
func parseConditionTime(name, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	value, err := http.ParseTime(text)
	if err != nil || value.IsZero() {
		return value, ErrInvalidArgument.WithMessage("%s is %q, not an HTTP date.", name, text)
	}
	return value, nil
}

// evaluateReadConditions applies RFC 9110 section 13.2.2 to the conditional
// headers whose names start with prefix. It returns 200, 304 or 412.
func (x *exchange) evaluateReadConditions(prefix string, info *ObjectInfo) (status int) {
	lastModified := info.LastModified.Truncate(time.Second)
	if etags := x.getHeader(prefix + "if-match"); etags != "" {
		if !containsETag(etags, info.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if since, ok := x.getTimeHeader(prefix + "if-unmodified-since"); ok && lastModified.After(since) {
		return http.StatusPreconditionFailed
	}
	if etags := x.getHeader(prefix + "if-none-match"); etags != "" {
		if containsETag(strings.ReplaceAll(etags, "W/", ""), info.ETag) {
			return http.StatusNotModified
		}
	} else if since, ok := x.getTimeHeader(prefix + "if-modified-since"); ok && !lastModified.After(since) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// matchesIfRange reports whether a Range header applies.
func (x *exchange) matchesIfRange(info *ObjectInfo) bool {
	if date, ok := x.getTimeHeader("if-range"); ok {
		return date.Equal(info.LastModified.Truncate(time.Second))
	}
	validator := x.getHeader("if-range")
	return validator == "" || unquoteETag(validator) == info.ETag
}

// getTimeHeader treats an invalid date as absent, as RFC 9110 requires.
func (x *exchange) getTimeHeader(name string) (value time.Time, ok bool) {
	text := x.getHeader(name)
	if text == "" {
		return value, false
	}
	value, err := http.ParseTime(text)
	return value, err == nil
}

func containsETag(etags, etag string) bool {
	for candidate := range strings.SplitSeq(etags, ",") {
		if candidate = unquoteETag(candidate); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}
