package wire

import (
	"errors"
	"fmt"
	"time"
)

// maxRequestTimeLead is how far a stored RequestTime may be ahead of the cluster time. One that is
// further ahead precedes a backward step of the clocks, and orders nothing.
const maxRequestTimeLead = 5 * time.Second

// accurateClockTolerance is how far the signature of a client with an accurate clock may be from the cluster time.
const accurateClockTolerance = 10 * time.Second

// ErrOutOfOrder refuses an attempt that may have been abandoned. A client that still waits repeats it.
// errors.Is recognizes it across an RPC.
var ErrOutOfOrder = fmt.Errorf("a later change came first, or the client's clock is behind; nothing was changed, so sign and send the request again: %w", ErrStale)

// OutOfOrderError is an ErrOutOfOrder that tells the client how to repeat the request.
type OutOfOrderError struct {
	// MinSigningTime is the earliest signing time, in Unix seconds, that passes the check. It is 0 if unknown.
	MinSigningTime int64
}

func (e *OutOfOrderError) Error() string {
	return fmt.Sprintf("%v; minimum signing time %d s", ErrOutOfOrder, e.MinSigningTime)
}

func (e *OutOfOrderError) Unwrap() error { return ErrOutOfOrder }

// GetMinSigningTime returns OutOfOrderError.MinSigningTime, or 0 for other errors.
func GetMinSigningTime(err error) int64 {
	if refusal, ok := errors.AsType[*OutOfOrderError](err); ok {
		return refusal.MinSigningTime
	}
	return 0
}

// RequestTime orders an attempt of a request against conflicting requests.
type RequestTime struct {
	// ReceivedAtMillis is when the attempt reached a gateway, by the later of its own and the cluster's clock.
	ReceivedAtMillis int64 `json:"received_at_millis,omitempty"`
	// SignedAtMillis is a whole second by the client's clock. Only it shows a delay before the gateway.
	SignedAtMillis int64 `json:"signed_at_millis,omitempty"`
	// FutureSignedAtMillis, in a result of AddFutureSignature, is the latest signature of a client whose clock was ahead.
	FutureSignedAtMillis int64 `json:"future_signed_at_millis,omitempty"`
}

func (t RequestTime) isAhead(nowMillis int64) bool {
	return t.ReceivedAtMillis > nowMillis+maxRequestTimeLead.Milliseconds()
}

// CheckOrder fails with ErrOutOfOrder if t precedes latest, which is a result of AddRequest.
func (t RequestTime) CheckOrder(latest RequestTime, nowMillis int64) error {
	minSignedAtMillis := latest.SignedAtMillis
	// A clock that is ahead must not delay the clients with accurate ones.
	if lead := time.Duration(t.SignedAtMillis-nowMillis) * time.Millisecond; lead.Abs() > accurateClockTolerance {
		minSignedAtMillis = max(minSignedAtMillis, latest.FutureSignedAtMillis)
	}
	if !latest.isAhead(nowMillis) && (t.ReceivedAtMillis < latest.ReceivedAtMillis || t.SignedAtMillis < minSignedAtMillis) {
		return &OutOfOrderError{MinSigningTime: time.UnixMilli(minSignedAtMillis).Unix()}
	}
	return nil
}

// MayPrecede reports whether t was signed by a clock that is ahead, and may therefore have been sent before latest, which
// is a result of AddRequest. maxLead is the largest lead with which that clock could sign a valid request.
func (t RequestTime) MayPrecede(latest RequestTime, nowMillis int64, maxLead time.Duration) bool {
	return t.isSignedAhead(nowMillis) && t.SignedAtMillis-maxLead.Milliseconds() <= latest.ReceivedAtMillis
}

func (t RequestTime) isSignedAhead(nowMillis int64) bool {
	return t.SignedAtMillis > nowMillis+accurateClockTolerance.Milliseconds()
}

// AddRequest returns the later times of t and of a request that is applied at nowMillis. It limits
// the latter to nowMillis, so that a clock that is ahead delays no other client.
func (t RequestTime) AddRequest(applied RequestTime, nowMillis int64) RequestTime {
	if t.isAhead(nowMillis) {
		t = RequestTime{}
	}
	receivedAtMillis := min(applied.ReceivedAtMillis, nowMillis)
	signedAtMillis := min(applied.SignedAtMillis, time.UnixMilli(receivedAtMillis).Truncate(time.Second).UnixMilli())
	t.ReceivedAtMillis, t.SignedAtMillis = max(t.ReceivedAtMillis, receivedAtMillis), max(t.SignedAtMillis, signedAtMillis)
	return t
}

// AddFutureSignature follows AddRequest, and keeps the signing time that it has limited. A client whose clock is ahead
// could otherwise undo the request with a delayed earlier one.
func (t RequestTime) AddFutureSignature(applied RequestTime, nowMillis int64) RequestTime {
	if applied.isSignedAhead(nowMillis) {
		t.FutureSignedAtMillis = max(t.FutureSignedAtMillis, time.UnixMilli(applied.SignedAtMillis).Truncate(time.Second).UnixMilli())
	}
	return t
}
