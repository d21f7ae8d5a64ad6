package s3api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

// pollShutdownTimeout is how long a long poll may delay a shutdown.
const pollShutdownTimeout = 3 * time.Second

// Handler is the protocol layer, independent of any HTTP server library.
type Handler struct {
	config        Config
	authenticator auth.Authenticator
	metrics       *requestMetrics
	// serverContext ends when shutdown begins, pollContext a little later, and adminContext when it times out.
	serverContext, pollContext, adminContext context.Context

	// requests only counts the S3 requests, and bucketCosts those of each bucket. cpuGate and the partitions' queues limit them.
	requests      *admission.Limiter
	bucketCosts   admission.OwnerTable
	cpuGate       admission.CPUGate
	adminRequests *admission.Limiter
	// accessKeyCosts holds the owners of adminRequests.
	accessKeyCosts admission.OwnerTable
	// feedWaits bounds the requests that wait for a change, and bucketWaitCounts those of each bucket.
	feedWaits        *admission.Limiter
	bucketWaitCounts admission.OwnerTable
	// anonymousReads bounds the storage reads of unsigned requests.
	anonymousReads *admission.Limiter
	transferCount  atomic.Int64
	// anonymousLookups bounds the preflights that reach the key service.
	anonymousLookups *rate.Limiter

	errorLog rate.Sometimes
}

// NewHandler returns the handler that Serve runs. ctx is canceled when the
// server begins to stop.
func NewHandler(ctx context.Context, config Config) *Handler {
	// One access key gets at most half of maxAdminRequests.
	const maxAdminRequests, unthrottledLogCount = 16384, 20
	const maxAnonymousReads, anonymousLookupsPerSecond = 256, 10
	config.Memory = cmp.Or(config.Memory, admission.NewMemory(0))
	config.Limits = config.Limits.withDefaults()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Region = cmp.Or(config.Region, defaultRegion)
	domains := []string{"localhost"}
	for _, domain := range config.Domains {
		domains = append(domains, strings.ToLower(domain))
	}
	slices.SortFunc(domains, func(left, right string) int { return len(right) - len(left) })
	config.Domains = domains

	handler := &Handler{
		config:           config,
		authenticator:    auth.Authenticator{AccessKeys: config.Backend, GetGrantTime: config.GetGrantTime},
		metrics:          newRequestMetrics(config.Metrics),
		serverContext:    ctx,
		pollContext:      delayCancellation(ctx, config.DrainDelay+pollShutdownTimeout),
		adminContext:     delayCancellation(ctx, config.DrainDelay+config.Limits.ShutdownTimeout),
		requests:         admission.NewLimiter(math.MaxInt64),
		adminRequests:    admission.NewLimiter(maxAdminRequests),
		feedWaits:        admission.NewLimiter(int64(config.Limits.MaxConnections) * feedWaitPercent / 100),
		anonymousReads:   admission.NewLimiter(maxAnonymousReads),
		anonymousLookups: rate.NewLimiter(anonymousLookupsPerSecond, anonymousLookupsPerSecond),
		errorLog:         rate.Sometimes{First: unthrottledLogCount, Interval: time.Second},
	}
	go handler.cpuGate.Run(ctx, handler.requests.GetAdmittedCount)
	registerGauge(config.Metrics, "requests_in_flight", "Admitted S3 requests other than transfers.", handler.requests.GetAdmittedCount)
	registerGauge(config.Metrics, "transfers_in_flight", "Streamed uploads, downloads and copies.", handler.transferCount.Load)
	return handler
}

// delayCancellation returns a context that ends delay after parent.
func delayCancellation(parent context.Context, delay time.Duration) context.Context {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() { time.AfterFunc(delay, cancel) })
	return ctx
}

// ServeRequest implements httpserver.Handler.
func (h *Handler) ServeRequest(ctx context.Context, request *httpserver.Request, response *httpserver.Response) {
	x, hasExchange := request.HandlerState.(*exchange)
	if !hasExchange {
		x = new(exchange)
		request.HandlerState = x
	}
	x.Context, x.step = ctx, steps.FromContext(ctx)
	if x.nextStep == nil {
		h.beginExchange(x, request, response)
	}
	if x.isMigration {
		x.markMigration()
	}
	err := x.serveWithRecovery()
	if x.step.IsInterrupted() {
		return
	}
	x.step.Complete()
	if err = x.recheckRead(err); err == nil && len(response.Body) > maxBufferedBytes {
		if err = x.prepareLargeBody(); err != nil {
			x.discardResponse()
		}
	}
	if err != nil {
		x.writeError(err)
	}
	x.removeSentXMLHeader()
	x.retainResponseMemory()
	x.recordOutcome(err)
	x.releaseResources()
	if err != nil && model.ClassifyError(err) != model.ErrSlowDown {
		err = nil
	}
	response.Delay = h.cpuGate.RecordResponse(err)
}

// beginExchange requires that releaseResources has zeroed x, or that x is new.
func (h *Handler) beginExchange(x *exchange, request *httpserver.Request, response *httpserver.Response) {
	now := time.Now()
	x.handler, x.backend, x.response, x.operationName = h, h.config.Backend, response, "Unknown"
	x.HTTP, x.Authenticator, x.nextStep = request, &h.authenticator, (*exchange).routeRequest
	x.StartedAt, x.ReceivedAt = now, h.config.Clock.ToWallTime(now)
	x.Stages.Start(now)
	x.Stages.AddSocketWait(request.ArrivedAt)
	x.isMigration = x.GetHeader(adminapi.MigrationHeader) != ""
	response.Status, x.requestID = http.StatusOK, x.generateRequestID()
	response.AddHeader("x-amz-request-id", x.requestID)
}

// ServeProtocolError implements httpserver.Handler.
func (h *Handler) ServeProtocolError(err error, response *httpserver.Response) {
	failure := model.ErrMalformedHTTP
	switch {
	case errors.Is(err, httpserver.ErrHeadTooLarge):
		failure = model.ErrHeadTooLarge
	case errors.Is(err, io.ErrUnexpectedEOF):
		failure = model.ErrIncompleteBody
	case errors.Is(err, os.ErrDeadlineExceeded):
		failure = model.ErrRequestTimeout
	case errors.Is(err, httpserver.ErrReadInterrupted):
		failure = model.ErrSlowDown
	}
	writeErrorXML(response, failure, "")
	h.metrics.observeRequest("Unknown", failure.Status, 0)
}

// logFailure logs an error of no known class, at a bounded rate.
func (h *Handler) logFailure(operationName, requestID string, err error) {
	h.errorLog.Do(func() {
		h.config.Logger.Error("request failed", "operation", operationName, "request_id", requestID, "error", err)
	})
}
