package adminapi

import (
	"encoding/json"
	"time"
)

// MaxBatchReceipts is the number of users that one POST receipts request may name.
const MaxBatchReceipts = 1000

// ErasureState is the progress of a user's erasure.
type ErasureState string

// The states of an erasure.
const (
	// ErasurePending means that the request is durable and has no receipt yet.
	ErasurePending ErasureState = "pending"
	// ErasureComplete means that the receipt has been issued.
	ErasureComplete ErasureState = "complete"
	// ErasureNotRequested appears only in answers about several users.
	ErasureNotRequested ErasureState = "not_requested"
	// ErasureScheduled means that the erasure starts when it is due, unless it is cancelled.
	ErasureScheduled ErasureState = "scheduled"
	// ErasureHeld is ErasureScheduled under a legal hold, whose release it also waits for.
	ErasureHeld ErasureState = "held"
	// ErasureCancelled means that every request so far was cancelled.
	ErasureCancelled ErasureState = "cancelled"
)

// HasStarted reports whether the erasure can no longer be cancelled or held.
func (s ErasureState) HasStarted() bool { return s == ErasurePending || s == ErasureComplete }

// AwaitsReceipt reports whether the erasure is requested and has no receipt yet.
func (s ErasureState) AwaitsReceipt() bool {
	return s == ErasurePending || s == ErasureScheduled || s == ErasureHeld
}

// ErasuresRequest is the body of POST erasures.
type ErasuresRequest struct {
	Users []string `json:"users"`
	// NotBefore schedules the erasures. It can bring forward an earlier request for a
	// user, but not postpone it. The cluster's minimum delay applies in any case.
	NotBefore time.Time `json:"not_before,omitzero"`
	// Delay replaces NotBefore with the time that is this long after the request by the
	// cluster's clocks, so that the caller's clock cannot shorten it.
	Delay time.Duration `json:"-"`
	// Suspend makes every S3 request for the users fail with UserSuspended while their erasures
	// wait. The objects stay, and a cancellation ends the suspension. It needs NotBefore or Delay.
	Suspend bool `json:"suspend,omitempty"`
	// Reference is the caller's text for the event log, such as a ticket number.
	Reference string `json:"reference,omitempty"`
}

// Erasure is an accepted erasure request.
type Erasure struct {
	// User is empty in a listing.
	User  string       `json:"user,omitempty"`
	State ErasureState `json:"state"`
	// Existed is false if the user had never been created.
	Existed bool `json:"existed"`
	// Subject names the user in events, listings and the receipt log. It is 32 bytes in hex.
	Subject string `json:"subject,omitempty"`
	// DueAt is the earliest start of an erasure that has to wait.
	DueAt time.Time `json:"due_at,omitzero"`
	// IsSuspended means that a waiting request has suspended the user.
	IsSuspended bool `json:"suspended,omitempty"`
	// ReferenceHash identifies the request's reference in the event log, also after the erasure.
	ReferenceHash string `json:"reference_hash,omitempty"`
}

// ErasuresResponse answers POST erasures, in request order.
type ErasuresResponse struct {
	Erasures []Erasure `json:"erasures"`
}

// ErasureStatus answers GET erasures/USER.
type ErasureStatus struct {
	User  string       `json:"user"`
	State ErasureState `json:"state"`
	// DueAt is set while the erasure is scheduled or held.
	DueAt time.Time `json:"due_at,omitzero"`
	// Receipt is the input of package receipt. It is set once State is ErasureComplete.
	Receipt json.RawMessage `json:"receipt,omitempty"`
}

// ReceiptsRequest is the body of POST receipts[?wait=30s]. The gateway answers
// when no named erasure is pending, or after wait.
type ReceiptsRequest struct {
	Users []string `json:"users"`
	// StatesOnly omits the receipts from the response.
	StatesOnly bool `json:"states_only,omitempty"`
}

// ReceiptsResponse answers POST receipts, in request order.
type ReceiptsResponse struct {
	Erasures []ErasureStatus `json:"erasures"`
}
