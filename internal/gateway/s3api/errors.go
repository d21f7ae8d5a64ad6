package s3api

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/harbornote/shredstore/internal/wire"
)

// Error is an error response. S3 requests receive it as XML, and admin requests
// as JSON: {"code": ..., "message": ...}.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// WithMessage returns a copy of e with a formatted message. The message is sent
// to the client and never logged.
func (e *Error) WithMessage(format string, arguments ...any) *Error {
	return &Error{Status: e.Status, Code: e.Code, Message: fmt.Sprintf(format, arguments...)}
}

// Errors that a Backend or an admin handler may return.
var (
	ErrAccessDenied       = &Error{http.StatusForbidden, "AccessDenied", "Access denied."}
	ErrBucketNotEmpty     = &Error{http.StatusConflict, "BucketNotEmpty", "The bucket is not empty."}
	ErrConflict           = &Error{http.StatusConflict, "ConditionalRequestConflict", "A concurrent write conflicted with the request. Retry it."}
	ErrInvalidArgument    = &Error{http.StatusBadRequest, "InvalidArgument", "An argument is invalid."}
	ErrInvalidRequest     = &Error{http.StatusBadRequest, "InvalidRequest", "The request is invalid."}
	ErrMethodNotAllowed   = &Error{http.StatusMethodNotAllowed, "MethodNotAllowed", "The method is not allowed on this resource."}
	ErrNoSuchBucket       = &Error{http.StatusNotFound, "NoSuchBucket", "The bucket does not exist."}
	ErrNoSuchKey          = &Error{http.StatusNotFound, "NoSuchKey", "The key does not exist."}
	ErrNoSuchUpload       = &Error{http.StatusNotFound, "NoSuchUpload", "The upload does not exist. It may have been completed or aborted."}
	ErrNoSuchVersion      = &Error{http.StatusNotFound, "NoSuchVersion", "The version does not exist."}
	ErrNotImplemented     = &Error{http.StatusNotImplemented, "NotImplemented", "The operation is not supported."}
	ErrPreconditionFailed = &Error{http.StatusPreconditionFailed, "PreconditionFailed", "A precondition does not hold."}
)

var (
	errInternal      = &Error{http.StatusInternalServerError, "InternalError", "An internal error occurred. The gateway's log has the cause."}
	errNotFound      = &Error{http.StatusNotFound, "NotFound", "The resource does not exist."}
	errQuotaExceeded = &Error{http.StatusForbidden, "QuotaExceeded", "The request exceeds a quota."}
	errSlowDown      = &Error{http.StatusServiceUnavailable, "SlowDown", "The service is overloaded. Retry with backoff."}
	errUnavailable   = &Error{http.StatusServiceUnavailable, "ServiceUnavailable", "The service is unavailable. The outcome of a write is unknown."}
	errUserErased    = &Error{http.StatusGone, "UserErased", "The user has been erased."}
)

// errorMappings gives the response for each error class, in order of priority.
var errorMappings = []struct {
	class    error
	response *Error
	// keepsText sends the error's own text in place of the response's message.
	keepsText bool
}{
	{wire.ErrErased, errUserErased, false},
	{wire.ErrOverloaded, errSlowDown, false},
	{wire.ErrUnavailable, errUnavailable, false},
	{wire.ErrNotLeader, errUnavailable, false},
	{wire.ErrStale, errUnavailable, false},
	{context.Canceled, errUnavailable, false},
	{context.DeadlineExceeded, errUnavailable, false},
	{wire.ErrInvalid, ErrInvalidArgument, true},
	{wire.ErrDenied, ErrAccessDenied, true},
	{wire.ErrQuota, errQuotaExceeded, true},
	{wire.ErrNotFound, errNotFound, true},
	{wire.ErrConflict, ErrConflict, true},
}

// classifyError returns the response for err, which is errInternal if err
// belongs to no known class.
func classifyError(err error) *Error {
	if response, ok := errors.AsType[*Error](err); ok {
		return response
	}
	for _, mapping := range errorMappings {
		if !errors.Is(err, mapping.class) {
			continue
		}
		if mapping.keepsText {
			return mapping.response.WithMessage("%v", err)
		}
		return mapping.response
	}
	return errInternal
}
