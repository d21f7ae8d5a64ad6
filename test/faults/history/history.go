// Package history records what clients send and receive, and checks the record
// against the promises in docs/design/promises.md. It imports no server package.
package history

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"
)

// Kind is the type of a request.
type Kind string

// The kinds of requests. A copy is recorded as a Get and a Put, the
// completion of a multipart upload as a Put, and a copy that has caught up with the change feed as a List.
const (
	Put          Kind = "put"
	Delete       Kind = "delete"
	SetTag       Kind = "set-tag"
	Get          Kind = "get"
	GetTag       Kind = "get-tag"
	List         Kind = "list"
	ListVersions Kind = "list-versions"
	// Batch applies its Steps atomically. Rename occurs only as a step.
	Batch  Kind = "batch"
	Rename Kind = "rename"
	// Prepare is a request that changes no object and has no reason to fail, such
	// as the upload of a part.
	Prepare         Kind = "prepare"
	CreateUser      Kind = "create-user"
	RequestErasure  Kind = "request-erasure"
	GetErasure      Kind = "get-erasure"
	ScheduleErasure Kind = "schedule-erasure"
	CancelErasure   Kind = "cancel-erasure"
	SetHold         Kind = "set-hold"
	ReleaseHold     Kind = "release-hold"
)

// Status classifies a reply.
type Status string

// The classes of replies.
const (
	OK                 Status = "ok"
	NotFound           Status = "not-found"
	PreconditionFailed Status = "precondition-failed"
	NoSuchUser         Status = "no-such-user"
	Erased             Status = "erased"
	// Unknown is a 503, a timeout or a broken connection. A write may take effect
	// at any later time, or never.
	Unknown Status = "unknown"
	// NotSent means that no connection was established.
	NotSent Status = "not-sent"
	// Invalid is a reply that is wrong in every state, such as a damaged body.
	Invalid Status = "invalid"
)

// Request is what a client sent.
type Request struct {
	Kind Kind   `json:"kind"`
	User string `json:"user"`
	// Name is an object's name or a listing's prefix. A prefix ends with a slash,
	// and the names under it contain no further one.
	Name string `json:"name,omitempty"`
	// IsVersioned says whether the user's bucket keeps versions.
	IsVersioned bool `json:"versioned,omitempty"`
	// VersionID, if set, comes from the reply to an earlier write.
	VersionID string `json:"version_id,omitempty"`
	// ETag identifies the body of a Put.
	ETag     string `json:"etag,omitempty"`
	Tag      string `json:"tag,omitempty"`
	IfMatch  string `json:"if_match,omitempty"`
	IfAbsent bool   `json:"if_absent,omitempty"`
	// Steps are the writes of a Batch, all under the prefix of Name. Source is the object that a Rename moves to Name.
	Steps  []Request `json:"steps,omitempty"`
	Source string    `json:"source,omitempty"`
	// NotBefore is when a ScheduleErasure is due, on the scale of Operation.Start.
	NotBefore time.Duration `json:"not_before,omitempty"`
}

// IsWrite reports whether the request changes an object.
func (r *Request) IsWrite() bool {
	return r.Kind == Put || r.Kind == Delete || r.Kind == SetTag || r.Kind == Batch
}

func (r *Request) isRead() bool {
	return r.Kind == Get || r.Kind == GetTag || r.Kind == List || r.Kind == ListVersions
}

func (r *Request) getPrefix() string { return r.Name[:strings.LastIndex(r.Name, "/")+1] }

// Entry is one row of a listing. A delete marker has no ETag.
type Entry struct {
	Name      string `json:"name"`
	ETag      string `json:"etag,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	IsLatest  bool   `json:"latest,omitempty"`
}

// Reply is what a client received.
type Reply struct {
	Status    Status `json:"status"`
	ETag      string `json:"etag,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	Tag       string `json:"tag,omitempty"`
	// Entries of ListVersions hold the versions, then the delete markers.
	Entries []Entry `json:"entries,omitempty"`
	// Existed answers RequestErasure.
	Existed bool `json:"existed,omitempty"`
	// State, which is that of the erasure, and IsHeld answer the requests about schedules and holds.
	State  string `json:"state,omitempty"`
	IsHeld bool   `json:"held,omitempty"`
	// Receipt answers GetErasure. It is empty while the erasure is pending.
	Receipt string `json:"receipt,omitempty"`
	Error   string `json:"error,omitempty"`
}

// IsIndeterminate reports whether a write with this reply may or may not have
// taken effect. A write that races an erasure can commit and still get Erased.
func (r *Reply) IsIndeterminate() bool {
	return r.Status == Unknown || r.Status == Erased || r.Status == Invalid
}

// IsAnswered reports whether the cluster was available for the request.
func (r *Reply) IsAnswered() bool { return r.Status != Unknown && r.Status != NotSent }

func (r *Reply) revealsState() bool {
	return r.Status == OK || r.Status == NotFound || r.Status == PreconditionFailed
}

// Operation is one request, sent once, and its reply.
type Operation struct {
	// Start and End count from the creation of the Recorder.
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Gateway string        `json:"gateway"`
	Request
	Reply Reply `json:"reply"`
}

// String returns the operation as one line of JSON.
func (o *Operation) String() string {
	encoded, _ := json.Marshal(o) // Every field is encodable.
	return string(encoded)
}

// Recorder collects the operations of concurrent clients.
type Recorder struct {
	createdAt  time.Time
	mutex      sync.Mutex
	operations []*Operation
	inFlight   map[*Operation]struct{}
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	return &Recorder{createdAt: time.Now(), inFlight: map[*Operation]struct{}{}}
}

// GetTime returns the current time on the scale of Operation.Start.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.createdAt) }

// Record calls send, which must not retry, and records and returns its reply.
func (r *Recorder) Record(gateway string, request Request, send func() Reply) Reply {
	operation := &Operation{Start: r.GetTime(), Gateway: gateway, Request: request}
	r.mutex.Lock()
	r.inFlight[operation] = struct{}{}
	r.mutex.Unlock()
	reply := send()
	end := r.GetTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.inFlight, operation)
	operation.Reply, operation.End = reply, end
	r.operations = append(r.operations, operation)
	return reply
}

// TakeSnapshot returns the finished operations, and each request in flight with status Unknown.
func (r *Recorder) TakeSnapshot() []*Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	snapshot := slices.Clone(r.operations)
	for operation := range r.inFlight {
		unanswered := *operation
		unanswered.Reply.Status, unanswered.End = Unknown, r.GetTime()
		snapshot = append(snapshot, &unanswered)
	}
	return snapshot
}

// ListOperations returns the finished operations, which callers must not modify.
// The result of a later call extends that of an earlier one.
func (r *Recorder) ListOperations() []*Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.operations)
}
