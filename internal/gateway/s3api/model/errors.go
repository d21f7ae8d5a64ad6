package model

import (
	"context"
	"errors"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Error is an error response. S3 requests receive it as XML, and admin requests
// as JSON: {"code": ..., "message": ...}.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// NewError returns the error response with the given HTTP status, S3 error code and message.
func NewError(status int, code, message string) *Error {
	return &Error{Status: status, Code: code, Message: message}
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// WithMessage returns a copy of e with a formatted message. The message is sent
// to the client and never logged. It may quote a user's text, so the collector zeroes it.
func (e *Error) WithMessage(format string, arguments ...any) *Error {
	response := &Error{Status: e.Status, Code: e.Code}
	keymem.Protect(func() { response.Message = wipe.Sprintf(format, arguments...) })
	return response
}

// Errors that a Backend or an admin handler may return.
var (
	ErrAccessDenied       = NewError(http.StatusForbidden, "AccessDenied", "Access denied.")
	ErrBucketNotEmpty     = NewError(http.StatusConflict, "BucketNotEmpty", "The bucket is not empty.")
	ErrConflict           = NewError(http.StatusConflict, "ConditionalRequestConflict", "A concurrent write conflicted with the request. Retry it.")
	ErrInvalidArgument    = NewError(http.StatusBadRequest, "InvalidArgument", "An argument is invalid.")
	ErrInvalidRequest     = NewError(http.StatusBadRequest, "InvalidRequest", "The request is invalid.")
	ErrMethodNotAllowed   = NewError(http.StatusMethodNotAllowed, "MethodNotAllowed", "The method is not allowed on this resource.")
	ErrNoSuchBucket       = NewError(http.StatusNotFound, "NoSuchBucket", "The bucket does not exist.")
	ErrNoSuchKey          = NewError(http.StatusNotFound, "NoSuchKey", "The key does not exist.")
	ErrNoSuchUpload       = NewError(http.StatusNotFound, "NoSuchUpload", "The upload does not exist. It may have been completed or aborted.")
	ErrNoSuchVersion      = NewError(http.StatusNotFound, "NoSuchVersion", "The version does not exist.")
	ErrNotImplemented     = NewError(http.StatusNotImplemented, "NotImplemented", "The operation is not supported.")
	ErrPreconditionFailed = NewError(http.StatusPreconditionFailed, "PreconditionFailed", "A precondition does not hold.")
	ErrUserSuspended      = NewError(http.StatusForbidden, "UserSuspended", "The user is suspended.")
)

// Errors of the protocol layer, and the responses for the classes of errors in package wire.
var (
	ErrBadDigest           = NewError(http.StatusBadRequest, "BadDigest", "The Content-MD5 does not match the payload.")
	ErrContentHashMismatch = NewError(http.StatusBadRequest, "XAmzContentSHA256Mismatch", "The x-amz-content-sha256 header does not match the payload.")
	ErrDocumentTooLarge    = NewError(http.StatusBadRequest, "MaxMessageLengthExceeded", "The request body exceeds 4 MiB.")
	ErrEntityTooLarge      = NewError(http.StatusBadRequest, "EntityTooLarge", "The payload exceeds 5 GiB. Use a multipart upload.")
	ErrEntityTooSmall      = NewError(http.StatusBadRequest, "EntityTooSmall", "A part other than the last is smaller than 5 MiB.")
	ErrHeadTooLarge        = NewError(http.StatusBadRequest, "RequestHeaderSectionTooLarge", "The request line and headers exceed 16 KiB.")
	ErrIncompleteBody      = NewError(http.StatusBadRequest, "IncompleteBody", "The payload does not have its declared length.")
	ErrInvalidAccessKey    = NewError(http.StatusForbidden, "InvalidAccessKeyId", "The access key ID does not exist.")
	ErrInvalidBucketName   = NewError(http.StatusBadRequest, "InvalidBucketName", "A bucket name has 1 to 63 characters of a-z, 0-9, '.', '_' and '-', and starts with a letter or digit.")
	ErrInvalidDigest       = NewError(http.StatusBadRequest, "InvalidDigest", "The Content-MD5 is not the base64 encoding of 16 bytes.")
	ErrInvalidPart         = NewError(http.StatusBadRequest, "InvalidPart", "A listed part was not uploaded.")
	ErrInvalidPartNumber   = NewError(http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "The object has no such part.")
	ErrInvalidPartOrder    = NewError(http.StatusBadRequest, "InvalidPartOrder", "The parts are not in ascending order.")
	ErrInvalidRange        = NewError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The range is not satisfiable.")
	ErrInvalidTag          = NewError(http.StatusBadRequest, "InvalidTag", "A tag is invalid.")
	ErrInvalidURI          = NewError(http.StatusBadRequest, "InvalidURI", "The URI is not percent-encoded UTF-8.")
	ErrKeyTooLong          = NewError(http.StatusBadRequest, "KeyTooLongError", "The key exceeds 1024 bytes.")
	ErrMalformedHTTP       = NewError(http.StatusBadRequest, "BadRequest", "The request is not valid HTTP/1.1.")
	ErrMalformedTrailer    = NewError(http.StatusBadRequest, "MalformedTrailerError", "The trailers are not those that x-amz-trailer declares.")
	ErrMalformedXML        = NewError(http.StatusBadRequest, "MalformedXML", "The XML is not well-formed or does not match the schema.")
	ErrMetadataTooLarge    = NewError(http.StatusBadRequest, "MetadataTooLarge", "The user metadata exceeds 2 KiB, or all stored headers exceed 8 KiB.")
	ErrMissingLength       = NewError(http.StatusLengthRequired, "MissingContentLength", "The request needs Content-Length or, with aws-chunked, x-amz-decoded-content-length.")
	ErrNoSuchCORS          = NewError(http.StatusNotFound, "NoSuchCORSConfiguration", "The bucket has no CORS configuration.")
	ErrNoSuchLifecycle     = NewError(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration.")
	ErrNoSuchTagSet        = NewError(http.StatusNotFound, "NoSuchTagSet", "The bucket has no tags.")
	ErrOriginForbidden     = NewError(http.StatusForbidden, "AccessForbidden", "No CORS rule allows this origin, method and headers.")
	ErrRequestTimeout      = NewError(http.StatusBadRequest, "RequestTimeout", "The request was sent too slowly.")
	ErrInternal            = NewError(http.StatusInternalServerError, "InternalError", "An internal error occurred. The gateway's log has the cause.")
	errNotFound            = NewError(http.StatusNotFound, "NotFound", "The resource does not exist.")
	errQuotaExceeded       = NewError(http.StatusTooManyRequests, "QuotaExceeded", "The request exceeds a quota.")
	ErrSlowDown            = NewError(http.StatusServiceUnavailable, "SlowDown", "The service is overloaded. Retry with backoff.")
	ErrUnavailable         = NewError(http.StatusServiceUnavailable, "ServiceUnavailable", "The service is unavailable. The outcome of a write is unknown.")
	ErrUserErased          = NewError(http.StatusGone, "UserErased", "The user has been erased.")
)

// ErrTooManyRuleChanges is a 503, because another copy of the request may still succeed later.
var ErrTooManyRuleChanges = ErrSlowDown.WithMessage("Too many changes of the lifecycle rules are still being applied. Retry later, or remove all lifecycle rules.")

// ErrDamaged answers an S3 request that needs a record of which no replica has an intact copy.
var ErrDamaged = ErrUnavailable.WithMessage("This data is damaged. An operator must restore or delete it.")

// errorMappings gives the response for each error class, in order of priority.
var errorMappings = []struct {
	class    error
	response *Error
	// keepsText sends the error's own text in place of the response's message.
	keepsText bool
}{
	{wire.ErrErased, ErrUserErased, false},
	{wire.ErrDiskFull, ErrSlowDown.WithMessage("The disks that would store this data are full. Delete data or add storage."), false},
	{wire.ErrLostInBackup, ErrUnavailable.WithMessage("This data may have been in a damaged part of a backup. An operator must restore or delete it."), false},
	{wire.ErrOverloaded, ErrSlowDown, false},
	{wire.ErrUnavailable, ErrUnavailable, false},
	{wire.ErrNotLeader, ErrUnavailable, false},
	{wire.ErrStale, ErrUnavailable, false},
	{context.Canceled, ErrUnavailable, false},
	{context.DeadlineExceeded, ErrUnavailable, false},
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

// ClassifyError returns the response for err, which is ErrInternal if err
// belongs to no known class.
func ClassifyError(err error) *Error {
	if response, ok := errors.AsType[*Error](err); ok {
		return response
	}
	if outdated, ok := errors.AsType[*wire.OutdatedPositionError](err); ok {
		return NewError(http.StatusConflict, adminapi.OutdatedPositionCode, outdated.Error())
	}
	if errors.Is(err, wire.ErrOutOfOrder) {
		return NewError(http.StatusServiceUnavailable, adminapi.OutOfOrderCode, wire.ErrOutOfOrder.Error())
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
	return ErrInternal
}

// ErrCopySourceChanged refuses a copy that would revert a write to its own source.
var ErrCopySourceChanged = ErrUnavailable.WithMessage("The object changed while it was copied onto itself. Repeat the request.")
