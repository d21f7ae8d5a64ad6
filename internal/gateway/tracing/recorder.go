// Package tracing keeps what a gateway knows about its recent requests: the traces of slow and failed ones, a summary
// of each second, the busiest users and partitions, and a histogram of each stage. All of it is in bounded memory.
//
// Nothing here holds an object name. A user is a keyed hash of the ID, and the ID itself is kept only until the key
// service has returned its subject. docs/operations/tracing.md is the manual.
package tracing

import (
	"context"
	"hash/maphash"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// maxTracesPerClass bounds each class of traces. A trace takes about 300 bytes.
	maxTracesPerClass = 8192
	maxSummarySeconds = 3600
	// sampleWeight is the number of fast requests for which one sample stands. All cores share the counters, so each
	// increment is a cache miss (journal/request-tracing.md).
	sampleWeight = 16
	// flushInterval is the least time between two lookups of subjects.
	flushInterval = 500 * time.Millisecond
)

// traceParentPattern matches the fields that all versions of the W3C header have. Any other text could name a user.
var traceParentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}\b`)

// Config configures a Recorder.
type Config struct {
	GatewayName string
	// FindSubjects returns the subject of each of userIDs, in their order.
	FindSubjects func(ctx context.Context, userIDs []string) ([]string, error)
	GetNodeName  func(wire.NodeID) string
	Logger       *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Request is a request that has ended. RecordRequest retains none of its memory, apart from the constants Operation
// and ErrorCode.
type Request struct {
	// ID is random and hexadecimal. It also selects the samples.
	ID                   string
	TraceParent          string
	Operation, ErrorCode string
	Status               int
	// UserID is empty unless the request is authenticated and concerns one user.
	UserID     string
	SizeBytes  int64
	ReceivedAt time.Time
	Stages     *stages.Record
	// IsUntimed marks a request that may wait by design. It is never slow.
	IsUntimed bool
	// IsAdmin marks a request of the HTTP API, which is no load of its user.
	IsAdmin bool
}

// traceClass separates the traces, so that a flood of one class neither evicts nor silences the others.
type traceClass int

const (
	classSlow traceClass = iota
	// classRoutine holds the answers that applications expect when they test for an object or a user, or write conditionally.
	classRoutine
	classClientError
	classServerError
	classCount
)

// trace is a retained Request.
type trace struct {
	id, traceParent      string
	operation, errorCode string
	status               int
	user                 userHash
	sizeBytes            int64
	receivedAt           time.Time
	stages               stages.Record
}

// slowSecond counts the slow requests that ended in one second.
type slowSecond struct {
	unixTime      int64
	maxDuration   time.Duration
	longestStages [stages.Count]int64
}

// Recorder is safe for concurrent use.
type Recorder struct {
	config     Config
	seed       maphash.Seed
	histograms stageHistograms
	load       loadCounter
	// hasWork wakes Run.
	hasWork chan struct{}

	mutex    sync.Mutex
	traces   [classCount]ring[trace]
	seconds  ring[slowSecond]
	subjects subjectCache
	log      requestLog
}

// NewRecorder returns an empty Recorder. It logs and finds subjects only while Run is running.
func NewRecorder(config Config) *Recorder {
	r := &Recorder{config: config, seed: maphash.MakeSeed(), hasWork: make(chan struct{}, 1), log: newRequestLog()}
	r.load.initialize(time.Now())
	if config.Metrics != nil {
		config.Metrics.MustRegister(&r.histograms)
	}
	return r
}

// RecordRequest never waits for I/O. For a fast and successful request it only increments counters, except that
// maxOfferedUsers such requests in each flushInterval pass the ID of a busy user to Run.
func (r *Recorder) RecordRequest(request *Request) {
	isSlow := !request.IsUntimed && request.Stages.GetElapsed() >= adminapi.SlowRequestThreshold
	isSample := strings.HasSuffix(request.ID, "0")
	switch {
	case isSlow:
		r.histograms.observeRequest(&request.Stages.Durations, 1)
	case isSample && !request.IsUntimed:
		r.histograms.observeRequest(&request.Stages.Durations, sampleWeight)
	}
	if request.UserID != "" && !request.IsAdmin {
		r.countLoad(request, isSlow, isSample)
	}
	switch {
	case request.Status >= http.StatusInternalServerError:
		r.retainTrace(request, classServerError, isSlow)
	case isSlow:
		r.retainTrace(request, classSlow, isSlow)
	case request.Status == http.StatusNotFound || request.Status == http.StatusGone || request.Status == http.StatusPreconditionFailed:
		r.retainTrace(request, classRoutine, isSlow)
	case request.Status >= http.StatusBadRequest:
		r.retainTrace(request, classClientError, isSlow)
	}
}

// countLoad counts every request until the window is busy, and from then on only a sample of the fast ones.
func (r *Recorder) countLoad(request *Request, isSlow, isSample bool) {
	window, weight := r.load.getWindow(request.Stages.GetEndTime()), int32(1)
	switch isBusy := window.sampleCount.Load() >= busySampleCount; {
	case !isBusy && isSample:
		window.sampleCount.Add(1)
	case !isBusy, isSlow, request.Status >= http.StatusInternalServerError:
	case isSample:
		weight = sampleWeight
	default:
		return
	}
	user := r.hashUserID(request.UserID)
	if needsSubject := r.load.countRequest(window, request, user, weight, isSlow); needsSubject {
		r.mutex.Lock()
		r.subjects.requestSubject(user, request.UserID, true)
		r.mutex.Unlock()
		r.signalWork()
	}
}

func (r *Recorder) hashUserID(userID string) userHash {
	if userID == "" {
		return 0
	}
	return userHash(maphash.String(r.seed, userID) | 1)
}

func (r *Recorder) retainTrace(request *Request, class traceClass, isSlow bool) {
	user := r.hashUserID(request.UserID)
	retained := trace{
		id: strings.Clone(request.ID), operation: request.Operation, errorCode: request.ErrorCode, status: request.Status,
		user: user, sizeBytes: request.SizeBytes, receivedAt: request.ReceivedAt, stages: *request.Stages,
	}
	if request.TraceParent != "" {
		retained.traceParent = strings.Clone(traceParentPattern.FindString(request.TraceParent))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.traces[class].push(retained, maxTracesPerClass)
	if class == classRoutine {
		return
	}
	if isSlow {
		r.countSlowRequestLocked(&retained)
	}
	isLogged := r.log.enqueueTrace(&retained, class)
	if isRequested := r.subjects.requestSubject(user, request.UserID, isLogged); isRequested || isLogged {
		r.signalWork()
	}
}

func (r *Recorder) countSlowRequestLocked(slow *trace) {
	duration := slow.stages.GetElapsed()
	unixTime := slow.receivedAt.Add(duration).Unix()
	second := r.seconds.getNewest()
	// A request that lost the race for the mutex may belong to the second before the newest one.
	if second == nil || second.unixTime != unixTime && second.unixTime != unixTime+1 {
		r.seconds.push(slowSecond{unixTime: unixTime}, maxSummarySeconds)
		second = r.seconds.getNewest()
	}
	second.maxDuration = max(second.maxDuration, duration)
	second.longestStages[slow.stages.Durations.FindLongest()]++
}

func (r *Recorder) signalWork() {
	select {
	case r.hasWork <- struct{}{}:
	default:
	}
}

// Run looks up subjects and writes the log until ctx is canceled.
func (r *Recorder) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-r.hasWork:
		case <-ctx.Done():
		}
		r.flush(ctx)
		r.load.renewOffers()
		_ = wait.Sleep(ctx, flushInterval) // The loop's condition handles the cancellation.
	}
	r.flush(ctx)
}

// flush logs the queued traces, with the subjects that the key service returns in time.
func (r *Recorder) flush(ctx context.Context) {
	r.mutex.Lock()
	userIDs := r.subjects.takeRequests()
	lines := r.log.takeLines()
	r.mutex.Unlock()
	r.fetchSubjects(ctx, userIDs)
	for index := range lines {
		r.writeLogLine(&lines[index])
	}
}
