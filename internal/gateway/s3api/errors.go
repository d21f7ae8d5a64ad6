package s3api

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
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
	ErrUserSuspended      = &Error{http.StatusForbidden, "UserSuspended", "The user is suspended."}
)

var (
	errBadDigest           = &Error{http.StatusBadRequest, "BadDigest", "The Content-MD5 does not match the payload."}
	errContentHashMismatch = &Error{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "The x-amz-content-sha256 header does not match the payload."}
	errDocumentTooLarge    = &Error{http.StatusBadRequest, "MaxMessageLengthExceeded", "The request body exceeds 4 MiB."}
	errEntityTooLarge      = &Error{http.StatusBadRequest, "EntityTooLarge", "The payload exceeds 5 GiB. Use a multipart upload."}
	errEntityTooSmall      = &Error{http.StatusBadRequest, "EntityTooSmall", "A part other than the last is smaller than 5 MiB."}
	errHeadTooLarge        = &Error{http.StatusBadRequest, "RequestHeaderSectionTooLarge", "The request line and headers exceed 16 KiB."}
	errIncompleteBody      = &Error{http.StatusBadRequest, "IncompleteBody", "The payload does not have its declared length."}
	errInvalidAccessKey    = &Error{http.StatusForbidden, "InvalidAccessKeyId", "The access key ID does not exist."}
	errInvalidBucketName   = &Error{http.StatusBadRequest, "InvalidBucketName", "A bucket name has 1 to 63 characters of a-z, 0-9, '.', '_' and '-', and starts with a letter or digit."}
	errInvalidDigest       = &Error{http.StatusBadRequest, "InvalidDigest", "The Content-MD5 is not the base64 encoding of 16 bytes."}
	errInvalidPart         = &Error{http.StatusBadRequest, "InvalidPart", "A listed part was not uploaded."}
	errInvalidPartNumber   = &Error{http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "The object has no such part."}
	errInvalidPartOrder    = &Error{http.StatusBadRequest, "InvalidPartOrder", "The parts are not in ascending order."}
	errInvalidRange        = &Error{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The range is not satisfiable."}
	errInvalidTag          = &Error{http.StatusBadRequest, "InvalidTag", "A tag is invalid."}
	errInvalidURI          = &Error{http.StatusBadRequest, "InvalidURI", "The URI is not percent-encoded UTF-8."}
	errKeyTooLong          = &Error{http.StatusBadRequest, "KeyTooLongError", "The key exceeds 1024 bytes."}
	errMalformedHTTP       = &Error{http.StatusBadRequest, "BadRequest", "The request is not valid HTTP/1.1."}
	errMalformedTrailer    = &Error{http.StatusBadRequest, "MalformedTrailerError", "The trailers are not those that x-amz-trailer declares."}
	errMalformedXML        = &Error{http.StatusBadRequest, "MalformedXML", "The XML is not well-formed or does not match the schema."}
	errMetadataTooLarge    = &Error{http.StatusBadRequest, "MetadataTooLarge", "The user metadata exceeds 2 KiB, or all stored headers exceed 8 KiB."}
	errMissingLength       = &Error{http.StatusLengthRequired, "MissingContentLength", "The request needs Content-Length or, with aws-chunked, x-amz-decoded-content-length."}
	errNoSuchCORS          = &Error{http.StatusNotFound, "NoSuchCORSConfiguration", "The bucket has no CORS configuration."}
	errNoSuchLifecycle     = &Error{http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration."}
	errNoSuchTagSet        = &Error{http.StatusNotFound, "NoSuchTagSet", "The bucket has no tags."}
	errOriginForbidden     = &Error{http.StatusForbidden, "AccessForbidden", "No CORS rule allows this origin, method and headers."}
	errRequestTimeout      = &Error{http.StatusBadRequest, "RequestTimeout", "The request was sent too slowly."}
	errInternal            = &Error{http.StatusInternalServerError, "InternalError", "An internal error occurred. The gateway's log has the cause."}
	errNotFound            = &Error{http.StatusNotFound, "NotFound", "The resource does not exist."}
	errQuotaExceeded       = &Error{http.StatusTooManyRequests, "QuotaExceeded", "The request exceeds a quota."}
	errSlowDown            = &Error{http.StatusServiceUnavailable, "SlowDown", "The service is overloaded. Retry with backoff."}
	errUnavailable         = &Error{http.StatusServiceUnavailable, "ServiceUnavailable", "The service is unavailable. The outcome of a write is unknown."}
	errUserErased          = &Error{http.StatusGone, "UserErased", "The user has been erased."}
)

// ErrTooManyRuleChanges is a 503, because another copy of the request may still succeed later.
var ErrTooManyRuleChanges = errSlowDown.WithMessage("Too many changes of the lifecycle rules are still being applied. Retry later, or remove all lifecycle rules.")

// errorMappings gives the response for each error class, in order of priority.
var errorMappings = []struct {
	class    error
	response *Error
	// keepsText sends the error's own text in place of the response's message.
	keepsText bool
}{
	{wire.ErrErased, errUserErased, false},
	{wire.ErrDiskFull, errSlowDown.WithMessage("The disks that would store this data are full. Delete data or add storage."), false},
	{wire.ErrLostInBackup, errUnavailable.WithMessage("This data may have been in a damaged part of a backup. An operator must restore or delete it."), false},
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
	{sigv4.ErrUnsigned, ErrAccessDenied, true},
	{sigv4.ErrMissingDate, ErrAccessDenied, true},
	{sigv4.ErrExpired, ErrAccessDenied.WithMessage("Request has expired"), false},
	{sigv4.ErrUnsignedHeader, ErrAccessDenied, true},
	{sigv4.ErrUnsupportedAlgorithm, ErrInvalidRequest, true},
	{sigv4.ErrMalformedChunk, ErrInvalidRequest, true},
	{sigv4.ErrMalformedHeader, &Error{Status: http.StatusBadRequest, Code: "AuthorizationHeaderMalformed"}, true},
	{sigv4.ErrMalformedQuery, &Error{Status: http.StatusBadRequest, Code: "AuthorizationQueryParametersError"}, true},
	{sigv4.ErrClockSkew, &Error{Status: http.StatusForbidden, Code: "RequestTimeTooSkewed"}, true},
	{sigv4.ErrSignatureMismatch, &Error{Status: http.StatusForbidden, Code: "SignatureDoesNotMatch"}, true},
}

// classifyError returns the response for err, which is errInternal if err
// belongs to no known class.
func classifyError(err error) *Error {
	if response, ok := errors.AsType[*Error](err); ok {
		return response
	}
	if outdated, ok := errors.AsType[*wire.OutdatedPositionError](err); ok {
		return &Error{http.StatusConflict, adminapi.OutdatedPositionCode, outdated.Error()}
	}
	if errors.Is(err, wire.ErrOutOfOrder) {
		return &Error{http.StatusServiceUnavailable, adminapi.OutOfOrderCode, wire.ErrOutOfOrder.Error()}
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
