package s3api

import (
	"net/http"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

func (x *exchange) parseWriteCondition() (condition model.Condition, err error) {
	if !x.hasConditions {
		return condition, nil
	}
	for _, header := range x.HTTP.Headers {
		switch header.Name {
		case "if-match":
			condition.IfMatch = header.Value
		case "if-none-match":
			condition.IfNoneMatch = header.Value
		case "if-unmodified-since":
			condition.UnmodifiedSince, err = validation.ParseConditionTime(header.Name, header.Value)
		case "x-amz-if-match-last-modified-time":
			condition.LastModified, err = validation.ParseConditionTime(header.Name, header.Value)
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

// evaluateReadConditions applies RFC 9110 section 13.2.2 to the conditional
// headers whose names start with prefix. It returns 200, 304 or 412.
func (x *exchange) evaluateReadConditions(prefix string, info *model.ObjectInfo) (status int) {
	if etags := x.GetHeader(prefix + "if-match"); etags != "" {
		if !model.ContainsETag(etags, info.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if since, ok := x.getTimeHeader(prefix + "if-unmodified-since"); ok && !info.IsUnmodifiedSince(since) {
		return http.StatusPreconditionFailed
	}
	if etags := x.GetHeader(prefix + "if-none-match"); etags != "" {
		if model.ContainsETag(strings.ReplaceAll(etags, "W/", ""), info.ETag) {
			return http.StatusNotModified
		}
	} else if since, ok := x.getTimeHeader(prefix + "if-modified-since"); ok && !info.IsModifiedSince(since) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// matchesIfRange reports whether a Range header applies.
func (x *exchange) matchesIfRange(info *model.ObjectInfo) bool {
	if date, ok := x.getTimeHeader("if-range"); ok {
		return date.Equal(info.LastModified.Truncate(time.Second))
	}
	validator := x.GetHeader("if-range")
	return validator == "" || model.UnquoteETag(validator) == info.ETag
}

// getTimeHeader treats an invalid date as absent, as RFC 9110 requires.
func (x *exchange) getTimeHeader(name string) (value time.Time, ok bool) {
	text := x.GetHeader(name)
	if text == "" {
		return value, false
	}
	value, err := http.ParseTime(text)
	return value, err == nil
}
