package s3api

import (
	"net/http"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// validateCondition refuses a value that a read would ignore, since a write must not.
func validateCondition(header model.Field) (err error) {
	if header.Value == "" {
		return model.ErrInvalidArgument.WithMessage("The header %s is empty.", header.Name)
	}
	if strings.HasSuffix(header.Name, "-since") {
		_, err = parseConditionTime(header.Name, header.Value)
	}
	return err
}

func (x *exchange) parseWriteCondition() (condition model.Condition, err error) {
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
		return value, model.ErrInvalidArgument.WithMessage("%s is %q, not an HTTP date.", name, text)
	}
	return value, nil
}

// evaluateReadConditions applies RFC 9110 section 13.2.2 to the conditional
// headers whose names start with prefix. It returns 200, 304 or 412.
func (x *exchange) evaluateReadConditions(prefix string, info *model.ObjectInfo) (status int) {
	lastModified := info.LastModified.Truncate(time.Second)
	if etags := x.getHeader(prefix + "if-match"); etags != "" {
		if !model.ContainsETag(etags, info.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if since, ok := x.getTimeHeader(prefix + "if-unmodified-since"); ok && lastModified.After(since) {
		return http.StatusPreconditionFailed
	}
	if etags := x.getHeader(prefix + "if-none-match"); etags != "" {
		if model.ContainsETag(strings.ReplaceAll(etags, "W/", ""), info.ETag) {
			return http.StatusNotModified
		}
	} else if since, ok := x.getTimeHeader(prefix + "if-modified-since"); ok && !lastModified.After(since) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// matchesIfRange reports whether a Range header applies.
func (x *exchange) matchesIfRange(info *model.ObjectInfo) bool {
	if date, ok := x.getTimeHeader("if-range"); ok {
		return date.Equal(info.LastModified.Truncate(time.Second))
	}
	validator := x.getHeader("if-range")
	return validator == "" || model.UnquoteETag(validator) == info.ETag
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
