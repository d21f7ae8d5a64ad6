package repository

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"

	"github.com/harbornote/shredstore/internal/api/wire"
)

var (
	// ErrArchived means that a file is in a storage class that cannot be read until the bucket's owner restores it.
	ErrArchived = errors.New("the file is in an archival storage class")
	// errRetryable marks an error after which the client has a reason of its own for another attempt.
	errRetryable = errors.New("another attempt may succeed")
	// errProtocol means that the server lacks a feature of S3 that the client needs.
	errProtocol = errors.New("the server does not follow the S3 protocol")
)

// ErrorClass is what the error of a Repository call says about its file.
type ErrorClass int

const (
	// ClassNone is the class of a nil error.
	ClassNone ErrorClass = iota
	// ClassAbsent means that the repository has answered that the file does not exist.
	ClassAbsent
	// ClassUnavailable means that nothing is known about the file, which may be intact.
	ClassUnavailable
	// ClassDamaged means that the file exists, but cannot be read until it is written again.
	ClassDamaged
)

// ClassifyError returns the class of an error of a Repository or of DecodeDocument.
func ClassifyError(err error) ErrorClass {
	switch {
	case err == nil:
		return ClassNone
	case errors.Is(err, wire.ErrCorrupt), errors.Is(err, ErrArchived):
		return ClassDamaged
	case errors.Is(err, wire.ErrNotFound):
		return ClassAbsent
	default:
		return ClassUnavailable
	}
}

// IsDenied reports whether err, which is of ClassUnavailable, means that the credentials, a retention
// lock or a read-only mount forbid the call. Repeating the call is useless until an operator intervenes.
func IsDenied(err error) bool { return err != nil && findCause(err) == causeDenied }

// IsThrottled reports whether err is an answer that asks the client to retry, and never comes from a file's content.
func IsThrottled(err error) bool {
	return err != nil && (findCause(err) == causeThrottled || findCause(err) == causeTransient)
}

// failureCause is why one attempt at a request failed.
type failureCause int

const (
	causeAbsent failureCause = iota
	causeArchived
	causeTruncated
	causeFull
	// causeThrottled is load, which S3 limits for each prefix separately. It is never damage.
	causeThrottled
	// causeThrottledOrDamaged is the answer of MinIO both to load and to a file that fails its checksum.
	causeThrottledOrDamaged
	// causeStalled is an attempt that transferred nothing for its stall timeout.
	causeStalled
	// causeTransient is a failure that S3 tells clients to retry, and that never comes from a file's content.
	causeTransient
	// causeFault is an error of the server, the connection or the medium. It may last for one file only.
	causeFault
	// causeDenied is a missing permission, or an unusable encryption key. It may apply to one file only.
	causeDenied
	// causeRejected is an error of the configuration or of the request, which no retry changes.
	causeRejected
)

// throttlingCodes are the codes that the AWS SDKs treat as throttling whatever their status, and those of KMS and MinIO.
var throttlingCodes = []string{
	"SlowDown", "SlowDownWrite", "ServiceUnavailable", "Throttling", "ThrottlingException", "ThrottledException",
	"RequestThrottled", "RequestThrottledException", "RequestLimitExceeded", "LimitExceededException", "BandwidthLimitExceeded",
	"TooManyRequests", "TooManyRequestsException", "PriorRequestNotComplete", "KMS.ThrottlingException",
}

// transientCodes have a status below 500, but ask for the same request again.
var transientCodes = []string{
	"OperationAborted", "ConditionalRequestConflict", "RequestTimeout", "RequestTimeoutException", "IncompleteBody", "BadDigest",
	"KMS.KMSInternalException", "KMS.DependencyTimeoutException", "KMS.KeyUnavailableException",
}

// statusBandwidthLimitExceeded is not registered, but some proxies throttle with it.
const statusBandwidthLimitExceeded = 509

// findCause is the only interpreter of the errors of S3 and of filesystems. err must not be nil.
func findCause(err error) failureCause {
	if errors.Is(err, errStalled) {
		return causeStalled
	}
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return findResponseCause(response.StatusCode, response.Code)
	}
	_, isFromFilesystem := errors.AsType[*fs.PathError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG), errors.Is(err, syscall.EUCLEAN):
		return causeFault
	case isFromFilesystem && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)):
		return causeDenied
	case isFromFilesystem, isUntrusted, errors.Is(err, http.ErrSchemeMismatch), errors.Is(err, errProtocol):
		return causeRejected
	case errors.Is(err, ErrNotMounted), errors.Is(err, wire.ErrInvalid), ClassifyError(err) != ClassUnavailable:
		return causeRejected // This package has already interpreted the error.
	default:
		return causeFault
	}
}

func findResponseCause(statusCode int, code string) failureCause {
	switch {
	case code == minio.NoSuchKey && statusCode == http.StatusNotFound:
		return causeAbsent
	case code == "InvalidObjectState":
		return causeArchived
	case statusCode == http.StatusRequestedRangeNotSatisfiable:
		return causeTruncated
	case statusCode == http.StatusInsufficientStorage, strings.HasSuffix(code, "QuotaExceeded"):
		return causeFull
	case code == "SlowDownRead":
		return causeThrottledOrDamaged
	case slices.Contains(throttlingCodes, code), statusCode == http.StatusServiceUnavailable,
		statusCode == http.StatusTooManyRequests, statusCode == statusBandwidthLimitExceeded:
		return causeThrottled
	case slices.Contains(transientCodes, code), statusCode == http.StatusRequestTimeout, statusCode == http.StatusTemporaryRedirect:
		return causeTransient
	case statusCode == http.StatusForbidden, statusCode == http.StatusMethodNotAllowed, strings.HasPrefix(code, "KMS."), code == "ObjectLocked":
		return causeDenied
	case statusCode == http.StatusNotImplemented, code == minio.NotImplemented:
		return causeRejected
	case statusCode >= http.StatusMultipleChoices && statusCode < http.StatusInternalServerError:
		return causeRejected
	default: // It includes an error document with a success status, and a response that the library cannot parse.
		return causeFault
	}
}

func (c failureCause) isThrottling() bool { return c == causeThrottled || c == causeThrottledOrDamaged }

func (c failureCause) isRetried() bool {
	return c.isThrottling() || c == causeStalled || c == causeTransient || c == causeFault
}

// mayBeDamage reports whether a read that keeps failing for this cause, while other reads do not, shows a damaged file.
func (c failureCause) mayBeDamage() bool {
	return c == causeFault || c == causeThrottledOrDamaged || c == causeDenied
}
