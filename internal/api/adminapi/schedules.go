package adminapi

import (
	"slices"
	"time"
)

// MaxReferenceBytes bounds the reference of a request.
const MaxReferenceBytes = 256

// ScheduledRequest is one access key's request for an erasure that had to wait.
type ScheduledRequest struct {
	AccessKey   string    `json:"access_key"`
	RequestedAt time.Time `json:"requested_at"`
	DueAt       time.Time `json:"due_at"`
	// ClosesBucket marks the request of a DeleteBucket.
	ClosesBucket bool `json:"closes_bucket,omitempty"`
	// Suspends marks a request with ErasuresRequest.Suspend.
	Suspends bool `json:"suspends,omitempty"`
	// Reference is as in Hold, but needs the admin or audit permission, or the key that made the request.
	Reference     string `json:"reference,omitempty"`
	ReferenceHash string `json:"reference_hash,omitempty"`
	// CancelledAt is set in Schedule.PastRequests.
	CancelledAt time.Time `json:"cancelled_at,omitzero"`
}

// Hold is the legal hold of one reference.
type Hold struct {
	// Reference needs the hold or audit permission, and is gone once the erasure has started. ReferenceHash
	// remains. Both are empty for a hold that was set without a reference, or before cluster version 5.
	Reference     string    `json:"reference,omitempty"`
	ReferenceHash string    `json:"reference_hash,omitempty"`
	HeldAt        time.Time `json:"held_at"`
	// ReleasedAt is zero while the hold is in force.
	ReleasedAt time.Time `json:"released_at,omitzero"`
}

// Schedule is what precedes, or preceded, the erasure of one user. Its State is
// ErasureNotRequested for a user who is only held.
type Schedule struct {
	Erasure
	// Requests have not been cancelled. They remain listed once the erasure has started.
	Requests    []ScheduledRequest `json:"requests,omitempty"`
	CancelledAt time.Time          `json:"cancelled_at,omitzero"`
	// CancelledAccessKeys have had a request cancelled. Cancellations before cluster version 4 are missing.
	CancelledAccessKeys []string `json:"cancelled_access_keys,omitempty"`
	// PastRequests are the last 16 requests that were cancelled at cluster version 5 or later.
	PastRequests []ScheduledRequest `json:"past_requests,omitempty"`
	// Holds has every hold that is in force, and the last 16 that were released.
	Holds []Hold `json:"holds,omitempty"`
	// IsHoldPending means that the hold already stops erasures, but has not reached the user's partition.
	IsHoldPending bool `json:"hold_pending,omitempty"`

	IsHeld bool `json:"held"`
	// HeldAt and ReleasedAt describe the latest period with at least one hold.
	HeldAt     time.Time `json:"held_at,omitzero"`
	ReleasedAt time.Time `json:"released_at,omitzero"`
	// CancelledRequests are the requests that a cancellation dropped. Only its own reply has them,
	// and not that of a retry. CancelledOtherKeys means that one of them was not the caller's.
	CancelledRequests  []ScheduledRequest `json:"cancelled_requests,omitempty"`
	CancelledOtherKeys bool               `json:"cancelled_other_keys,omitempty"`
	// Position is the SchedulesResponse.Position of the response that held this schedule.
	Position uint64 `json:"-"`
}

// ListOpenHolds returns the holds that are in force.
func (s *Schedule) ListOpenHolds() []Hold {
	return slices.DeleteFunc(slices.Clone(s.Holds), func(hold Hold) bool { return !s.IsHeld || !hold.ReleasedAt.IsZero() })
}

// AddCancelledRequest records that the access key callerID has cancelled request.
func (s *Schedule) AddCancelledRequest(request ScheduledRequest, callerID string) {
	s.CancelledRequests = append(s.CancelledRequests, request)
	s.CancelledOtherKeys = s.CancelledOtherKeys || request.AccessKey != callerID
}

// SchedulesResponse answers the requests of this file.
type SchedulesResponse struct {
	Users []Schedule `json:"users"`
	// Cursor continues a listing, or a cancellation without users. It is empty at the end.
	Cursor string `json:"cursor,omitempty"`
	// IsRepeated answers the retry of a cancellation without users. Users omits those whom the earlier attempt changed.
	IsRepeated bool `json:"repeated,omitempty"`
	// Position is the log position that POST schedules has read, for a PositionHeader. It needs cluster version 5.
	Position uint64 `json:"position,omitempty"`
}

// HoldsRequest is the body of POST holds and POST hold-releases.
type HoldsRequest struct {
	Users []string `json:"users"`
	// Reference names the case. A user has one hold for each reference. A release without
	// one ends a user's only hold, and is refused if any of the users has several.
	Reference string `json:"reference,omitempty"`
	// All makes a release end every hold of the users. Reference is then only logged.
	All bool `json:"all,omitempty"`
	// Position, unless it is 0, is the Schedule.Position on which a release is based. The release
	// then fails if it would end a hold that was set later, but within the last 3 hours.
	Position uint64 `json:"-"`
}

// CancellationsRequest is the body of POST erasure-cancellations.
type CancellationsRequest struct {
	Users []string `json:"users,omitempty"`
	// AccessKey selects the requests of one key. Without Users, it selects them for
	// all users, one page at a time.
	AccessKey string `json:"access_key,omitempty"`
	Cursor    string `json:"cursor,omitempty"`
	// Reference is the cancellation's own text for the event log.
	Reference string `json:"reference,omitempty"`
	// RequestReference, if set, selects the requests that were made with this reference or, if it is empty, with none.
	RequestReference *string `json:"request_reference,omitempty"`
}

// ErasurePolicy answers POST erasure-policy.
type ErasurePolicy struct {
	// MinimumDelaySeconds is the least time from any request to its erasure, which leaves time to cancel a wrong one.
	// It is zero because it delays every receipt; set it if the deadline for erasures allows (journal/scheduled-erasure.md).
	MinimumDelaySeconds int64 `json:"minimum_erasure_delay_seconds"`
	// ReducedDelaySeconds, if set, replaces it at ReductionAt.
	ReducedDelaySeconds *int64    `json:"reduced_erasure_delay_seconds,omitempty"`
	ReductionAt         time.Time `json:"reduction_at,omitzero"`
	// GatewayLeaseSeconds is how long a gateway serves its cached users without the key service. It is 30 s because receipts and
	// revocations wait as long for a silent gateway; raise it if serving through an outage matters more (journal/gateway-lease.md).
	GatewayLeaseSeconds int64 `json:"gateway_lease_seconds,omitempty"`
	// FormerGatewayLeaseSeconds, unless zero, is a longer lease that may still run.
	FormerGatewayLeaseSeconds int64 `json:"former_gateway_lease_seconds,omitempty"`
}

// ErasurePolicyRequest is the body of POST erasure-policy.
type ErasurePolicyRequest struct {
	MinimumDelaySeconds *int64 `json:"minimum_erasure_delay_seconds,omitempty"`
	// GatewayLeaseSeconds is between 30 and 3600.
	GatewayLeaseSeconds *int64 `json:"gateway_lease_seconds,omitempty"`
}
