package main

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

type operation string

const (
	operationCreate operation = "create"
	operationPut    operation = "put"
	operationDelete operation = "delete"
	operationGet    operation = "get"
	operationList   operation = "list"
	operationErase  operation = "erase"
	operationPoll   operation = "poll"

	operationSchedule         operation = "schedule"
	operationCancel           operation = "cancel"
	operationHold             operation = "hold"
	operationRelease          operation = "release"
	operationSuspend          operation = "suspend"
	operationGetSchedule      operation = "get-schedule"
	operationListHeldVersions operation = "list-held-versions"

	operationSetLifecycle operation = "set-lifecycle"
)

// exchange is one request and its reply.
type exchange struct {
	Operation operation `json:"operation"`
	Endpoint  string    `json:"endpoint"`
	User      string    `json:"user"`
	// Object is the prefix of a listing.
	Object string `json:"object,omitempty"`
	// Start and End are Unix nanoseconds.
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// Status is 0 without a reply. Error is set if the reply was not read whole.
	Status int    `json:"status"`
	Code   string `json:"code,omitempty"`
	Error  string `json:"error,omitempty"`
	// Defect says why a whole reply is malformed.
	Defect string `json:"defect,omitempty"`
	// Digest is the MD5 of the object body that was sent or received, or of a purge's receipts.
	Digest string `json:"digest,omitempty"`
	// IfMatch is the digest that a conditional put must replace.
	IfMatch string `json:"if_match,omitempty"`
	// A listing covers the names after After and, if IsTruncated, up to its last one.
	After       string `json:"after,omitempty"`
	IsTruncated bool   `json:"truncated,omitempty"`
	// Listing maps object names to ETags.
	Listing map[string]string `json:"listing,omitempty"`
	Receipt json.RawMessage   `json:"receipt,omitempty"`
	// PurgeSize is the number of users in a batch request. States counts them by
	// their state in the reply.
	PurgeSize int            `json:"purge_size,omitempty"`
	States    map[string]int `json:"states,omitempty"`
	Schedule  *scheduleReply `json:"schedule,omitempty"`
}

// isDefinite reports whether the outcome of the request is known.
func (e *exchange) isDefinite() bool {
	return e.Error == "" && e.Status != http.StatusServiceUnavailable
}

func (e *exchange) isSuccess() bool { return e.Error == "" && e.Status/100 == 2 }

func (e *exchange) isS3Request() bool {
	return e.Operation != operationErase && e.Operation != operationPoll && e.PurgeSize == 0 && !e.isScheduleRequest()
}

func (e *exchange) isScheduleRequest() bool {
	return scheduleTargets[e.Operation] != "" || e.Operation == operationListHeldVersions
}

// record holds every exchange of a run.
type record struct {
	// Marker is part of every user ID, object name, header value and body.
	Marker string `json:"marker"`
	// RestoredAt is the time from which a restore may have undone deletions.
	RestoredAt int64       `json:"restored_at,omitempty"`
	Exchanges  []*exchange `json:"exchanges"`
	// HealthReports are what the cluster said about itself, and Outages what was true.
	HealthReports []*healthReport `json:"health_reports,omitempty"`
	Outages       []outage        `json:"outages,omitempty"`

	mutex sync.Mutex
	// verifiedDigests holds the Digest of each purge whose receipts were verified.
	verifiedDigests sync.Map
}

var processStart = time.Now()

// readClock returns Unix nanoseconds that are monotonic within the process.
func readClock() int64 { return processStart.UnixNano() + int64(time.Since(processStart)) }

func newRecord() *record { return &record{Marker: strings.ToLower(rand.Text()[:16])} }

func readRecord(path string) (*record, error) { return readJSON[record](path) }

func readJSON[Value any](path string) (*Value, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value := new(Value)
	return value, json.Unmarshal(encoded, value)
}

func (r *record) writeFile(path string) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func (r *record) addExchange(e *exchange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Exchanges = append(r.Exchanges, e)
}

// countExchanges returns the number of exchanges that match.
func (r *record) countExchanges(isMatch func(*exchange) bool) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, e := range r.Exchanges {
		if isMatch(e) {
			count++
		}
	}
	return count
}

// never is later than every time in a record.
const never int64 = 1<<63 - 1

// userHistory holds the exchanges of one user, and when each stage of the user's
// erasure was first observed.
type userHistory struct {
	exchanges                                    []*exchange
	erasureSentAt, erasureAckedAt, receiptSeenAt int64
	purgeSize                                    int
	// prevention is the acknowledged cancellation or unreleased hold of a scheduled erasure, if any.
	prevention *exchange
}

func (r *record) groupByUser() map[string]*userHistory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users := map[string]*userHistory{}
	for _, e := range r.Exchanges {
		user := users[e.User]
		if user == nil {
			user = &userHistory{erasureSentAt: never, erasureAckedAt: never, receiptSeenAt: never}
			users[e.User] = user
		}
		user.exchanges, user.purgeSize = append(user.exchanges, e), max(user.purgeSize, e.PurgeSize)
		if e.Operation == operationErase {
			user.erasureSentAt = min(user.erasureSentAt, e.Start)
			if e.isSuccess() {
				user.erasureAckedAt = min(user.erasureAckedAt, e.End)
			}
		}
		if e.Receipt != nil {
			user.receiptSeenAt = min(user.receiptSeenAt, e.End)
		}
	}
	for _, user := range users {
		user.applySchedule()
	}
	return users
}
