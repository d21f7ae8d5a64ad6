package keyapi

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Actor is the caller that an event names.
type Actor struct {
	AccessKeyID string `json:"access_key_id,omitempty"`
	// Source is the caller's network address.
	Source string `json:"source,omitempty"`
}

// UsersChange holds the fields that the changes of schedules share.
type UsersChange struct {
	Actor     Actor    `json:"actor"`
	Users     []string `json:"users"`
	Reference string   `json:"reference,omitempty"`
}

// ErasureSubmission is the payload of MethodSubmitErasures.
type ErasureSubmission struct {
	UsersChange
	NotBefore time.Time `json:"not_before,omitzero"`
	// Delay is that of adminapi.ErasuresRequest. A leader of release 0.4.0 uses NotBefore instead.
	Delay time.Duration `json:"delay,omitempty"`
	// Closure, unless it is zero, numbers the DeleteBucket that has closed the bucket of
	// the only user. It increases from one DeleteBucket of a user to the next.
	Closure uint64 `json:"closure,omitempty"`
	// Suspends needs wire.ClusterVersion3.
	Suspends bool `json:"suspends,omitempty"`
}

// Cancellation is the payload of MethodCancelErasures.
type Cancellation struct {
	UsersChange
	// RequesterID and Cursor are AccessKey and Cursor of adminapi.CancellationsRequest.
	RequesterID string `json:"requester_id,omitempty"`
	Cursor      string `json:"cursor,omitempty"`
	// RequestReference is that of adminapi.CancellationsRequest. It needs wire.ClusterVersion5.
	RequestReference *string `json:"request_reference,omitempty"`
}

// HoldChange is the payload of MethodChangeHolds.
type HoldChange struct {
	UsersChange
	IsHeld bool `json:"is_held"`
	// ReleasesAll is adminapi.HoldsRequest.All.
	ReleasesAll bool `json:"releases_all,omitempty"`
}

// Schedule is a adminapi.Schedule without a User, with the fields that only nodes need.
type Schedule struct {
	adminapi.Schedule
	// IsClosed means that a DeleteBucket is scheduled. CancelledClosure is the largest
	// ErasureSubmission.Closure that was cancelled.
	IsClosed         bool   `json:"is_closed,omitempty"`
	CancelledClosure uint64 `json:"cancelled_closure,omitempty"`
}

// OmitLists removes what a later read can supply to CopyLists.
func (s *Schedule) OmitLists() {
	s.Requests, s.PastRequests, s.Holds = nil, nil, nil
	for index := range s.CancelledRequests {
		s.CancelledRequests[index].Reference = ""
	}
}

// CopyLists undoes OmitLists, with a later schedule of the same user.
func (s *Schedule) CopyLists(later *Schedule) {
	s.Requests, s.PastRequests, s.Holds = later.Requests, later.PastRequests, later.Holds
	for index, cancelled := range s.CancelledRequests {
		for _, past := range later.PastRequests {
			if past.ReferenceHash == cancelled.ReferenceHash {
				s.CancelledRequests[index].Reference = past.Reference
			}
		}
	}
}

// ScheduleQuery is the payload of MethodListSchedules.
type ScheduleQuery struct {
	Cursor string `json:"cursor,omitempty"`
	// ListsHolds selects the held users instead of the scheduled erasures.
	ListsHolds bool `json:"lists_holds,omitempty"`
}

// SchedulePage is a list of schedules, which may be empty although Cursor is not.
type SchedulePage struct {
	Schedules []Schedule `json:"schedules"`
	Cursor    string     `json:"cursor,omitempty"`
	// IsRepeated is adminapi.SchedulesResponse.IsRepeated.
	IsRepeated bool `json:"repeated,omitempty"`
	// Position is adminapi.SchedulesResponse.Position.
	Position uint64 `json:"position,omitempty"`
	// AbridgedCount is the number of schedules at the end of a change's reply that went
	// through Schedule.OmitLists, for the size of the reply. It needs wire.ClusterVersion6.
	AbridgedCount int `json:"abridged_count,omitempty"`
}

// HeldPage is a page of the users who are or were held.
type HeldPage struct {
	Held     StorageIDs `json:"held"`
	Released StorageIDs `json:"released"`
	// Sequence is the argument with which to pass both to storageclient.Client.SetHolds.
	Sequence uint64 `json:"sequence"`
	// Cursor is empty on the last page.
	Cursor string `json:"cursor,omitempty"`
}

// PolicyChange is the payload of MethodUpdateErasurePolicy.
type PolicyChange struct {
	Actor Actor `json:"actor"`
	adminapi.ErasurePolicyRequest
}

// Event is the payload of MethodRecordEvent. Details must hold no user ID and no secret.
type Event struct {
	Type    string            `json:"type"`
	Actor   Actor             `json:"actor,omitzero"`
	Details map[string]string `json:"details,omitempty"`
	// Subjects, unless empty, makes it one event for each of those users. It needs wire.ClusterVersion5.
	Subjects SubjectList `json:"subjects,omitempty"`
}

// SubjectList is the concatenation of up to MaxBatchUserCount values of wire.Subject.
type SubjectList []byte

// Validate returns why the list is malformed, or nil.
func (l SubjectList) Validate() error {
	const subjectBytes = len(wire.Subject{})
	if len(l)%subjectBytes != 0 || len(l) > MaxBatchUserCount*subjectBytes {
		return fmt.Errorf("%d bytes are not a list of at most %d subjects: %w", len(l), MaxBatchUserCount, wire.ErrInvalid)
	}
	return nil
}

// EventQuery is the payload of MethodListEvents.
type EventQuery struct {
	Cursor string `json:"cursor,omitempty"`
	// Wait is at most MaxReceiptWait.
	Wait time.Duration `json:"wait,omitempty"`
}
