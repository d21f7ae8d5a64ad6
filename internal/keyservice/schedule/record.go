// Package schedule holds the rules of the stage before an erasure: scheduled
// requests, their cancellation, legal holds and the minimum delay. It is
// deterministic and performs no I/O; package state stores its records. Every time is
// in Unix milliseconds, and zero means never.
package schedule

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Request is what one access key has asked for one user.
type Request struct {
	AccessKeyID       string
	RequestedAtMillis int64
	DueAtMillis       int64
	// Closure, unless it is zero, numbers the DeleteBucket that closed the user's bucket.
	Closure uint64
	// SuspensionPosition, unless it is zero, marks a request that suspends the user. A gateway
	// that has applied the revocation feed up to this position no longer serves the user.
	SuspensionPosition uint64
}

// Hold is a user's latest legal hold.
type Hold struct {
	StorageID                     wire.StorageID
	SetAtMillis, ReleasedAtMillis int64
	// UnconfirmedPosition is the position of the last change, until the user's
	// partition has committed it.
	UnconfirmedPosition uint64
}

// Record is everything that precedes one user's erasure. Keeping one request for each
// access key lets the requests of a stolen key be cancelled without losing others.
type Record struct {
	Requests          []Request
	CancelledAtMillis int64
	// CancelledClosure is the largest Request.Closure that was cancelled.
	CancelledClosure uint64
	// CancelledKeyIDs are the access keys whose requests were cancelled at wire.ClusterVersion4 or later.
	CancelledKeyIDs []string
	Hold            Hold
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
func (r *Record) HasRequest(accessKeyID string) bool { return r.findRequest(accessKeyID) >= 0 }

func (r *Record) findRequest(accessKeyID string) int {
	return slices.IndexFunc(r.Requests, func(request Request) bool { return request.AccessKeyID == accessKeyID })
}

// AddRequest reports whether added changed the record. It never postpones an erasure
// or ends a suspension.
func (r *Record) AddRequest(added Request) bool {
	index := r.findRequest(added.AccessKeyID)
	if index < 0 {
		r.Requests = append(slices.Clip(r.Requests), added)
		return true
	}
	merged := r.Requests[index]
	merged.DueAtMillis, merged.Closure = min(merged.DueAtMillis, added.DueAtMillis), max(merged.Closure, added.Closure)
	merged.SuspensionPosition = cmp.Or(merged.SuspensionPosition, added.SuspensionPosition)
	if merged == r.Requests[index] {
		return false
	}
	r.Requests = slices.Clone(r.Requests)
	r.Requests[index] = merged
	return true
}

// CancelRequests drops the request of accessKeyID, or all if that is empty, and
// reports whether there was one.
func (r *Record) CancelRequests(accessKeyID string, nowMillis int64, version wire.ClusterVersion) bool {
	previousCount := len(r.Requests)
	r.Requests = slices.DeleteFunc(slices.Clone(r.Requests), func(request Request) bool {
		isCancelled := accessKeyID == "" || request.AccessKeyID == accessKeyID
		if isCancelled {
			r.CancelledAtMillis, r.CancelledClosure = nowMillis, max(r.CancelledClosure, request.Closure)
		}
		if isCancelled && version >= wire.ClusterVersion4 && !slices.Contains(r.CancelledKeyIDs, request.AccessKeyID) {
			r.CancelledKeyIDs = append(slices.Clip(r.CancelledKeyIDs), request.AccessKeyID)
		}
		return isCancelled
	})
	return len(r.Requests) < previousCount
}

// ChangeHold sets or releases the hold by the command at position, and reports
// whether that is a change.
func (r *Record) ChangeHold(isHeld bool, storageID wire.StorageID, nowMillis int64, position uint64) bool {
	switch {
	case isHeld == r.IsHeld():
		return false
	case isHeld:
		r.Hold = Hold{StorageID: storageID, SetAtMillis: nowMillis}
	default:
		r.Hold.ReleasedAtMillis = nowMillis
	}
	r.Hold.UnconfirmedPosition = position
	return true
}
