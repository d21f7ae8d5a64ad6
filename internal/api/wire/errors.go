package wire

import (
	"context"
	"errors"
	"fmt"
)

// Error classes. errors.Is recognizes each of them across an RPC.
var (
	// ErrUnavailable means that no answer arrived. The outcome is unknown.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded means that a bounded queue was full. Nothing changed.
	ErrOverloaded = errors.New("overloaded")
	// ErrNotLeader means that another node must be asked; see NotLeaderError.
	ErrNotLeader = errors.New("not the leader")
	// ErrNotFound means that the named item does not exist.
	ErrNotFound = errors.New("not found")
	// ErrErased means that the user's erasure has been requested.
	ErrErased = errors.New("user erased")
	// ErrConflict means that a condition did not hold. Nothing changed.
	ErrConflict = errors.New("conflict")
	// ErrInvalid means that the input is malformed. Nothing changed.
	ErrInvalid = errors.New("invalid argument")
	// ErrDenied means that the caller is not authorized.
	ErrDenied = errors.New("permission denied")
	// ErrCorrupt means that stored data failed its checksum or authentication.
	ErrCorrupt = errors.New("corrupt data")
	// ErrStale means that the caller's or callee's state is out of date.
	ErrStale = errors.New("stale state")
	// ErrQuota means that the request exceeds a quota. Nothing changed.
	ErrQuota = errors.New("quota exceeded")
	// ErrWrongRange means that a split has moved the user to another partition.
	// Nothing changed.
	ErrWrongRange = errors.New("the user is outside the partition's range")
)

// ErrDiskFull means that no disk that could take the data has space. It matches
// ErrOverloaded, as which release 0.3.0 decodes it.
var ErrDiskFull error = &remoteError{message: "the disk is full", class: ErrOverloaded}

// ErrLostInBackup means that the answer depends on data that a restore could not read. It matches ErrCorrupt.
var ErrLostInBackup error = &remoteError{message: "the data may have been in a damaged part of the backup that was restored", class: ErrCorrupt}

// These mark an encoded ErrOverloaded as ErrDiskFull, and an ErrCorrupt as ErrLostInBackup.
const (
	diskFullDetail     = 1
	lostInBackupDetail = 1
)

// outOfOrderDetail plus OutOfOrderError.MinSigningTime marks an encoded ErrStale as ErrOutOfOrder.
const outOfOrderDetail = 1

// errorClasses is indexed by the encoded error code; append only.
var errorClasses = []error{
	nil, ErrNotLeader, ErrUnavailable, ErrOverloaded, ErrNotFound, ErrErased,
	ErrConflict, ErrInvalid, ErrDenied, ErrCorrupt, ErrStale, ErrQuota, ErrWrongRange,
}

// NotLeaderError redirects a request. It matches ErrNotLeader.
type NotLeaderError struct {
	// Leader is the presumed leader, or zero if none is known.
	Leader NodeID
}

func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "not the leader, and no leader is known"
	}
	return fmt.Sprintf("not the leader, which is node %s", e.Leader)
}

func (e *NotLeaderError) Unwrap() error { return ErrNotLeader }

// GetLeaderHint returns the leader that err names, or zero.
func GetLeaderHint(err error) NodeID {
	if redirect, ok := errors.AsType[*NotLeaderError](err); ok {
		return redirect.Leader
	}
	return 0
}

// IsTransient reports whether an idempotent request that failed with err may
// succeed when it is retried.
func IsTransient(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotLeader) || errors.Is(err, ErrOverloaded)
}

type remoteError struct {
	message string
	class   error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.class }

// IsRemoteError reports whether err is the answer of another node, rather than a failure to reach it.
func IsRemoteError(err error) bool {
	var remote *remoteError
	return errors.As(err, &remote)
}

// AppendError encodes the class and message of a non-nil err. A context error
// becomes ErrUnavailable, because the context was the callee's.
func AppendError(buffer []byte, err error) []byte {
	classified := err
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		classified = ErrUnavailable
	}
	var code byte
	for index, class := range errorClasses[1:] {
		if errors.Is(classified, class) {
			code = byte(index + 1)
			break
		}
	}
	detail := uint64(GetLeaderHint(err))
	if errors.Is(errorClasses[code], ErrOverloaded) && errors.Is(err, ErrDiskFull) {
		detail = diskFullDetail
	} else if errors.Is(errorClasses[code], ErrCorrupt) && errors.Is(err, ErrLostInBackup) {
		detail = lostInBackupDetail
	} else if errors.Is(errorClasses[code], ErrStale) && errors.Is(err, ErrOutOfOrder) {
		detail = outOfOrderDetail + uint64(max(GetMinSigningTime(err), 0))
	} else if outdated, ok := errors.AsType[*OutdatedPositionError](err); ok && errors.Is(errorClasses[code], ErrConflict) {
		detail = outdated.Position
	}
	buffer = AppendUvarint(append(buffer, code), detail)
	return AppendString(buffer, err.Error())
}

// RemoteError decodes the output of AppendError.
func (d *Decoder) RemoteError() error {
	code, detail, message := int(d.Byte()), d.Uvarint(), d.Text()
	if d.err != nil {
		return d.err
	}
	decoded := &remoteError{message: message}
	if code < len(errorClasses) {
		decoded.class = errorClasses[code]
	}
	switch {
	case errors.Is(decoded.class, ErrNotLeader):
		decoded.class = &NotLeaderError{Leader: NodeID(detail)}
	case errors.Is(decoded.class, ErrOverloaded) && detail == diskFullDetail:
		decoded.class = ErrDiskFull
	case errors.Is(decoded.class, ErrCorrupt) && detail == lostInBackupDetail:
		decoded.class = ErrLostInBackup
	case errors.Is(decoded.class, ErrConflict) && detail != 0:
		decoded.class = &OutdatedPositionError{Position: detail}
	case errors.Is(decoded.class, ErrStale) && detail >= outOfOrderDetail:
		decoded.class = &OutOfOrderError{MinSigningTime: int64(detail - outOfOrderDetail)}
	case errors.Is(decoded.class, ErrStale):
		decoded.class = decodeLegacyStaleError(message)
	}
	return decoded
}
