// Package schedule holds the rules of the stage before an erasure: scheduled
// requests, their cancellation, legal holds and the minimum delay. It is
// deterministic and performs no I/O; package state stores its records. Every time is
// in Unix milliseconds, and zero means never.
package schedule

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

const (
	// maxHistoryCount bounds the released holds, and the cancelled requests, that a Record keeps.
	maxHistoryCount = 16
	// maxReferenceCount bounds the references under which one access key has requests for one user.
	maxReferenceCount = 16
)

// trimHistory drops the oldest elements beyond maxHistoryCount.
func trimHistory[Element any](history []Element) []Element {
	return history[max(len(history)-maxHistoryCount, 0):]
}

// Request is what one access key has asked for one user under one reference.
type Request struct {
	AccessKeyID       string
	RequestedAtMillis int64
	DueAtMillis       int64
	// Closure, unless it is zero, numbers the DeleteBucket that closed the user's bucket.
	Closure uint64
	// SuspensionPosition, unless it is zero, marks a request that suspends the user. A gateway
	// that has applied the revocation feed up to this position no longer serves the user.
	SuspensionPosition uint64
	// Reference is empty before wire.ClusterVersion5.
	Reference events.Reference
}

// includes reports whether other asks for nothing that r does not.
func (r Request) includes(other Request) bool {
	return r.DueAtMillis <= other.DueAtMillis && r.Closure >= other.Closure && (r.SuspensionPosition != 0 || other.SuspensionPosition == 0)
}

// CancelledRequest is the history of a Request. It keeps no Closure or SuspensionPosition.
type CancelledRequest struct {
	Request
	CancelledAtMillis int64
}

// RequestSelector selects requests. The zero value selects all.
type RequestSelector struct {
	// AccessKeyID, unless it is empty, selects the requests of that key.
	AccessKeyID string
	// HasReference selects the requests with ReferenceHash. An empty hash is that of a request without a reference.
	HasReference  bool
	ReferenceHash []byte
}

// Matches reports whether s selects request.
func (s RequestSelector) Matches(request Request) bool {
	matchesKey := s.AccessKeyID == "" || request.AccessKeyID == s.AccessKeyID
	return matchesKey && (!s.HasReference || bytes.Equal(request.Reference.Hash, s.ReferenceHash))
}

// Hold is the latest period in which a user had at least one legal hold.
type Hold struct {
	StorageID                     wire.StorageID
	SetAtMillis, ReleasedAtMillis int64
	// UnconfirmedPosition is the position of the last change, until the user's
	// partition has committed it.
	UnconfirmedPosition uint64
}

// Record is everything that precedes one user's erasure. Keeping one request for each access
// key and reference lets those of a stolen key or a wrong file be cancelled without losing others.
type Record struct {
	Requests          []Request
	CancelledAtMillis int64
	// CancelledClosure is the largest Request.Closure that was cancelled.
	CancelledClosure uint64
	// CancelledKeyIDs are the access keys whose requests were cancelled at wire.ClusterVersion4 or later.
	CancelledKeyIDs []string
	Hold            Hold
	// Cases and CancelledRequests need wire.ClusterVersion5. Read Cases through ListCases.
	Cases             []Case
	CancelledRequests []CancelledRequest
	// IsStarted means that the user has a tombstone. The record no longer changes.
	IsStarted bool
}

// IsHeld reports whether a hold is in force.
func (r *Record) IsHeld() bool {
	return !r.IsStarted && r.Hold.SetAtMillis != 0 && r.Hold.ReleasedAtMillis == 0
}

// IsScheduled reports whether a request waits for its time or for the release of a hold.
func (r *Record) IsScheduled() bool { return !r.IsStarted && len(r.Requests) > 0 }

// IsClosed reports whether a waiting request has closed the user's bucket.
func (r *Record) IsClosed() bool {
	return r.IsScheduled() && slices.ContainsFunc(r.Requests, func(request Request) bool { return request.Closure != 0 })
}

// IsSuspended reports whether a waiting request has suspended the user.
func (r *Record) IsSuspended() bool { return r.IsScheduled() && r.GetSuspensionPosition() != 0 }

// GetSuspensionPosition returns the largest SuspensionPosition of any request.
func (r *Record) GetSuspensionPosition() (position uint64) {
	for _, request := range r.Requests {
		position = max(position, request.SuspensionPosition)
	}
	return position
}

// HasUnconfirmedHold reports whether the user's partition may lack the last change of the hold.
func (r *Record) HasUnconfirmedHold() bool { return !r.IsStarted && r.Hold.UnconfirmedPosition != 0 }

// IsHoldPending reports whether the user is held, and the user's partition may not keep versions yet.
func (r *Record) IsHoldPending() bool { return r.IsHeld() && r.HasUnconfirmedHold() }

// IsActive reports whether the record is more than history.
func (r *Record) IsActive() bool { return r.IsScheduled() || r.IsHeld() || r.HasUnconfirmedHold() }

// GetDueMillis returns the earliest due time of any request.
func (r *Record) GetDueMillis() (dueMillis int64) {
	for _, request := range r.Requests {
		if dueMillis == 0 || request.DueAtMillis < dueMillis {
			dueMillis = request.DueAtMillis
		}
	}
	return dueMillis
}

// GetStartMillis returns when the erasure may start, which is never under a hold.
func (r *Record) GetStartMillis() int64 {
	if !r.IsScheduled() || r.IsHeld() {
		return 0
	}
	return r.GetDueMillis()
}

// HasRequest reports whether the record holds a request of accessKeyID.
func (r *Record) HasRequest(accessKeyID string) bool { return r.countRequests(accessKeyID) > 0 }

func (r *Record) countRequests(accessKeyID string) (count int) {
	for _, request := range r.Requests {
		if request.AccessKeyID == accessKeyID {
			count++
		}
	}
	return count
}

// FindRequest returns the index of the request with the access key and reference of other, or -1.
func (r *Record) FindRequest(other Request) int {
	return slices.IndexFunc(r.Requests, func(request Request) bool {
		return request.AccessKeyID == other.AccessKeyID && bytes.Equal(request.Reference.Hash, other.Reference.Hash)
	})
}

// IsRepetition reports whether added has no reference, and only repeats a request of its access key.
// AddRequest still keeps it, so that it survives the cancellation of that request by its reference.
func (r *Record) IsRepetition(added Request) bool {
	isRepeated := func(request Request) bool { return request.AccessKeyID == added.AccessKeyID && request.includes(added) }
	return len(added.Reference.Hash) == 0 && slices.ContainsFunc(r.Requests, isRepeated)
}

// AddRequest reports whether added changed the record. It never postpones an erasure or ends a
// suspension. A request beyond maxReferenceCount is not refused, but counts as one without a reference.
func (r *Record) AddRequest(added Request) bool {
	if r.FindRequest(added) < 0 && r.countRequests(added.AccessKeyID) >= maxReferenceCount {
		added.Reference = events.Reference{}
	}
	index := r.FindRequest(added)
	if index < 0 {
		r.Requests = append(slices.Clip(r.Requests), added)
		return true
	}
	merged := r.Requests[index]
	if merged.includes(added) {
		return false
	}
	merged.DueAtMillis, merged.Closure = min(merged.DueAtMillis, added.DueAtMillis), max(merged.Closure, added.Closure)
	merged.SuspensionPosition = cmp.Or(merged.SuspensionPosition, added.SuspensionPosition)
	r.Requests = slices.Clone(r.Requests)
	r.Requests[index] = merged
	return true
}

// CancelRequests drops the selected requests, and reports whether there was one.
func (r *Record) CancelRequests(selector RequestSelector, nowMillis int64, version wire.ClusterVersion) bool {
	previousCount := len(r.Requests)
	r.Requests = slices.DeleteFunc(slices.Clone(r.Requests), func(request Request) bool {
		if !selector.Matches(request) {
			return false
		}
		r.CancelledAtMillis, r.CancelledClosure = nowMillis, max(r.CancelledClosure, request.Closure)
		if version >= wire.ClusterVersion4 && !slices.Contains(r.CancelledKeyIDs, request.AccessKeyID) {
			r.CancelledKeyIDs = append(slices.Clip(r.CancelledKeyIDs), request.AccessKeyID)
		}
		if version >= wire.ClusterVersion5 {
			request.Closure, request.SuspensionPosition = 0, 0
			r.CancelledRequests = trimHistory(append(slices.Clip(r.CancelledRequests), CancelledRequest{request, nowMillis}))
		}
		return true
	})
	return len(r.Requests) < previousCount
}
