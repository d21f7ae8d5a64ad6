package s3api

import (
	"net/http"
	"strings"
	"time"
)

// parseWriteCondition reads If-Match and If-None-Match.
func (x *exchange) parseWriteCondition() (Condition, error) {
	if x.headerGroups&etagConditionHeaders == 0 {
		return Condition{}, nil
	}
	condition := Condition{
		IfAbsent: x.headerGroups&ifNoneMatchHeader != 0,
		IfMatch:  unquoteETag(x.getHeader("if-match")),
	}
	switch {
	case condition.IfAbsent && unquoteETag(x.getHeader("if-none-match")) != "*":
		return condition, ErrNotImplemented.WithMessage("If-None-Match supports only * on a write.")
	case strings.Contains(condition.IfMatch, ","):
		return condition, ErrNotImplemented.WithMessage("If-Match supports only one ETag on a write.")
	case condition.IfMatch == "" && x.headerGroups&ifMatchHeader != 0:
		return condition, ErrInvalidArgument.WithMessage("If-Match is empty.")
	}
	return condition, nil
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
