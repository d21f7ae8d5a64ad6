package client

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// Error classes, for errors.Is.
var (
	// ErrUnavailable means overload, no quorum or no answer. The outcome is unknown.
	ErrUnavailable = errors.New("cluster unavailable")
	// ErrInvalid means that the request was malformed. Nothing changed.
	ErrInvalid = adminapi.ErrInvalid
	// ErrDenied means that the credential is wrong or lacks a permission.
	ErrDenied = errors.New("access denied")
	// ErrNotFound means that the named item does not exist.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that the cluster's state forbids the request.
	ErrConflict = errors.New("conflict")
	// ErrErased means that the user's erasure has been requested.
	ErrErased = errors.New("user erased")
	// ErrQuota means that the access key's daily erasure quota, or the user's Quota, is exhausted.
	ErrQuota = errors.New("quota exceeded")
)

// errorClassByCode has priority over errorClassByStatus. KMS gives the status 400 to all of its codes.
var errorClassByCode = map[string]error{
	"QuotaExceeded":               ErrQuota, // Any other 429 is a proxy's rate limit, which a retry can pass.
	"PreconditionFailed":          ErrPreconditionFailed,
	"CursorExpired":               ErrCursorExpired,
	"InvalidCiphertextException":  ErrInvalidCiphertext,
	"NotFoundException":           ErrNotFound,
	"AccessDeniedException":       ErrDenied,
	"KMSInvalidStateException":    ErrDenied,
	"UnrecognizedClientException": ErrDenied,
	"InvalidSignatureException":   ErrDenied,
}

var errorClassByStatus = map[int]error{
	http.StatusBadRequest:         ErrInvalid,
	http.StatusForbidden:          ErrDenied,
	http.StatusNotFound:           ErrNotFound,
	http.StatusConflict:           ErrConflict,
	http.StatusPreconditionFailed: ErrConflict,
	http.StatusGone:               ErrErased,
	http.StatusTooManyRequests:    ErrUnavailable,
	http.StatusBadGateway:         ErrUnavailable,
	http.StatusServiceUnavailable: ErrUnavailable,
	http.StatusGatewayTimeout:     ErrUnavailable,
}

// Error is an error response from a gateway. It wraps the class of its code or its status.
type Error struct {
	StatusCode int    `json:"-" xml:"-"`
	Code       string `json:"code" xml:"Code"`
	Message    string `json:"message" xml:"Message"`

	// minSigningTime and position are the values of adminapi.MinSigningTimeHeader and PositionHeader, or empty.
	minSigningTime, position string
}

func (e *Error) Error() string {
	if e.Message == "" {
		return fmt.Sprintf("HTTP %d %s", e.StatusCode, http.StatusText(e.StatusCode))
	}
	return fmt.Sprintf("%s (HTTP %d %s)", e.Message, e.StatusCode, e.Code)
}

func (e *Error) Unwrap() error {
	return cmp.Or(errorClassByCode[e.Code], errorClassByStatus[e.StatusCode])
}

// decodeError accepts the JSON of an admin route and the XML of S3. Any other
// body, such as a proxy's, leaves only the status code.
func decodeError(statusCode int, body []byte) *Error {
	decoded := &Error{StatusCode: statusCode}
	if json.Unmarshal(body, decoded) != nil && xml.Unmarshal(body, decoded) != nil {
		return &Error{StatusCode: statusCode}
	}
	return decoded
}

func isUnavailable(err error) bool { return errors.Is(err, ErrUnavailable) }

func isOverloaded(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Code == "SlowDown"
}

// isMisconfigured reports whether one endpoint refused the request unread, because of its
// certificate, scheme or clock. Another endpoint may accept it, but no retry can.
func isMisconfigured(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch) || isRefusal && refusal.Code == "RequestTimeTooSkewed"
}

// classifyTransportError marks err as ErrUnavailable unless it is a
// configuration error that no retry can fix.
func classifyTransportError(err error) error {
	if isMisconfigured(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

func isDialError(err error) bool {
	operationErr, ok := errors.AsType[*net.OpError](err)
	return ok && operationErr.Op == "dial"
}
