package migration

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/liveness"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	maxAttemptCount = 8
	// An attempt may take minAttemptTimeout, plus its bytes at minBytesPerSecond.
	minAttemptTimeout = 2 * time.Minute
	minBytesPerSecond = 64 << 10
	maxDocumentBytes  = 16 << 20
	// gatewayProbeTimeout ends an attempt at a paused gateway, whatever its size.
	gatewayProbeTimeout = 30 * time.Second
	// sourceStallTimeout ends an attempt at a paused source, which has no health check.
	sourceStallTimeout = time.Minute
	// avoidanceDuration exceeds minAttemptTimeout, which each request to a paused endpoint can take.
	avoidanceDuration = 10 * time.Minute
	abortTimeout      = 5 * time.Second
)

// codeClockSkew may concern only one of a service's endpoints.
const codeClockSkew = "RequestTimeTooSkewed"

// echoedNamePattern matches the elements in which the response to a POST repeats its object's name. XML 1.0 cannot express every name.
var echoedNamePattern = regexp.MustCompile(`<Key>[^<]*</Key>|<Location>[^<]*</Location>|<Resource>[^<]*</Resource>`)

var retryBackoff = wait.Backoff{MinDelay: 250 * time.Millisecond, MaxDelay: 16 * time.Second, Jitter: wait.FullJitter}

// service is an S3 endpoint, addressed in path style. It passes headers through
// unchanged and accepts any bucket name, neither of which minio-go does.
type service struct {
	endpoints    []url.URL
	signer       *sigv4.Signer
	sessionToken string
	client       *http.Client
	// isTarget marks the cluster, as opposed to the source.
	isTarget bool
	// probeTimeout is as in liveness.WatchGateway, or zero for a service without health checks.
	probeTimeout time.Duration
	// stallTimeout, unless zero, bounds each wait for the response of a request for an object.
	stallTimeout time.Duration
	// run identifies this run of the command to the target.
	run string
	// failedAt holds the time at which an endpoint last failed, by its index.
	failedAt sync.Map
}

func newHTTPClient(tlsConfig *tls.Config, concurrency int) *http.Client {
	return &http.Client{
		// Decompression would change an object that is stored with a Content-Encoding.
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: tlsConfig, DisableCompression: true, MaxIdleConnsPerHost: 2 * concurrency},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// location is an object, or with an empty key a bucket.
type location struct {
	*service
	bucket, key string
}

type request struct {
	method    string
	query     url.Values
	header    http.Header
	body      io.Reader
	bodyBytes int64
}

// lateErrorStatuses holds the status of each final error that can follow the early 200 of a completion. Any other is retried.
var lateErrorStatuses = map[string]int{
	"AccessDenied": http.StatusForbidden, "QuotaExceeded": http.StatusForbidden, "UserSuspended": http.StatusForbidden,
	"EntityTooSmall": http.StatusBadRequest, "NoSuchBucket": http.StatusNotFound, "PreconditionFailed": http.StatusPreconditionFailed,
	"UserErased": http.StatusGone, adminapi.CodeMigrationRefused: http.StatusConflict,
}

// statusError is a response other than 2xx, or an Error document in a 2xx.
type statusError struct {
	status        int
	isFromTarget  bool
	Code, Message string
}

func (e *statusError) Error() string {
	return fmt.Sprintf("status %d %s: %s", e.status, e.Code, e.Message)
}

func hasStatus(err error, status int) bool {
	failure, isStatus := errors.AsType[*statusError](err)
	return isStatus && failure.status == status
}

// isUserErased ignores a 410 of the source, which says nothing about the cluster's user.
func isUserErased(err error) bool {
	failure, isStatus := errors.AsType[*statusError](err)
	return isStatus && failure.isFromTarget && failure.status == http.StatusGone || errors.Is(err, client.ErrErased)
}

func hasCode(err error, code string) bool {
	failure, isStatus := errors.AsType[*statusError](err)
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isStatus && failure.Code == code || isRefusal && refusal.Code == code
}

// isUnsupported reports whether err is how a server refuses an optional part of S3.
func isUnsupported(err error) bool {
	isBadRequest := hasStatus(err, http.StatusBadRequest) && !hasCode(err, "RequestTimeout") && !hasCode(err, "ExpiredToken")
	return isBadRequest || hasStatus(err, http.StatusNotImplemented) || hasStatus(err, http.StatusMethodNotAllowed)
}

// selectEndpoint returns the index of a random endpoint without a recent failure, or else of
// the one that failed first.
func (s *service) selectEndpoint() (selected int) {
	oldest := time.Now()
	for _, index := range rand.Perm(len(s.endpoints)) {
		value, _ := s.failedAt.Load(index)
		if failedAt, _ := value.(time.Time); time.Since(failedAt) > avoidanceDuration {
			return index
		} else if failedAt.Before(oldest) {
			selected, oldest = index, failedAt
		}
	}
	return selected
}

// sendRequest makes one attempt. The caller closes the body of the response.
func (l location) sendRequest(ctx context.Context, sent request) (*http.Response, error) {
	endpointIndex := l.selectEndpoint()
	target := l.endpoints[endpointIndex]
	if l.probeTimeout > 0 {
		var cancelAttempt context.CancelCauseFunc
		ctx, cancelAttempt = context.WithCancelCause(ctx) // The caller's ctx ends with the attempt.
		go liveness.WatchGateway(ctx, l.client, target, l.probeTimeout, cancelAttempt)
	}
	var stall *stallTimer
	if l.stallTimeout > 0 && l.key != "" {
		ctx, stall = startStallTimer(ctx, l.stallTimeout, func() { l.failedAt.Store(endpointIndex, time.Now()) })
		defer stall.timer.Stop()
	}
	target.Path = "/" + strings.TrimPrefix(l.bucket+"/"+l.key, "/")
	target.RawPath = string(sigv4.AppendEscapedPath(nil, target.Path))
	var query []sigv4.Field
	for name := range sent.query {
		query = append(query, sigv4.Field{Name: name, Value: sent.query.Get(name)})
	}
	target.RawQuery = string(sigv4.AppendCanonicalQuery(nil, query))
	outgoing, err := http.NewRequestWithContext(ctx, sent.method, target.String(), nil)
	if err != nil {
		return nil, err
	}
	if sent.bodyBytes > 0 {
		outgoing.Body, outgoing.ContentLength = io.NopCloser(sent.body), sent.bodyBytes
	}
	if l.isTarget {
		outgoing.Header.Set(adminapi.MigrationHeader, adminapi.MigrationAdd)
		outgoing.Header.Set(adminapi.MigrationRunHeader, l.run)
	}
	if maps.Copy(outgoing.Header, sent.header); l.sessionToken != "" {
		outgoing.Header.Set("X-Amz-Security-Token", l.sessionToken)
	}
	l.signer.SignHTTP(outgoing, sigv4.UnsignedPayload, time.Now())
	response, err := l.client.Do(outgoing)
	if !errors.Is(err, context.Canceled) && (err != nil || response.StatusCode > http.StatusNotImplemented) {
		l.failedAt.Store(endpointIndex, time.Now())
	}
	if err == nil && stall != nil {
		response.Body = timedBody{response.Body, stall}
	}
	if err != nil || response.StatusCode/100 == 2 {
		return response, err
	}
	defer response.Body.Close()
	failure := &statusError{status: response.StatusCode, isFromTarget: l.isTarget}
	_ = xml.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(failure) // The status suffices.
	serverTime, timeErr := http.ParseTime(response.Header.Get("Date"))
	if sent.method == http.MethodHead && failure.status == http.StatusForbidden && timeErr == nil && wire.CheckClockOffset(time.Since(serverTime)) != nil {
		failure.Code = codeClockSkew // The response to a HEAD has no body.
	}
	if failure.Code == codeClockSkew {
		l.failedAt.Store(endpointIndex, time.Now())
	}
	return nil, fmt.Errorf("%s at %s: %w", sent.method, target.Host, failure)
}

// call makes one attempt, and decodes the response into document unless that is nil.
func (l location) call(ctx context.Context, sent request, document any) (http.Header, error) {
	response, err := l.sendRequest(ctx, sent)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if sent.method == http.MethodPost {
		body = echoedNamePattern.ReplaceAll(body, nil)
	}
	if err == nil {
		err = l.decodeLateError(body)
	}
	if err == nil && document != nil {
		err = xml.Unmarshal(body, document)
	}
	return response.Header, err
}

// decodeLateError returns nil unless body, which came with a 2xx, is an Error document.
func (s *service) decodeLateError(body []byte) error {
	var document struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}
	if xml.Unmarshal(body, &document) != nil {
		return nil
	}
	status := cmp.Or(lateErrorStatuses[document.Code], http.StatusInternalServerError)
	return &statusError{status: status, isFromTarget: s.isTarget, Code: document.Code, Message: document.Message}
}

// retryAttempts repeats attempt, which transfers up to sizeBytes, after a failure of the
// network or a server. Each attempt must be safe after an unknown outcome of the last.
func retryAttempts(ctx context.Context, sizeBytes int64, attempt func(context.Context) error) error {
	attemptCount := 0
	return retryBackoff.Retry(ctx, func() error {
		attemptCount++
		ctx, cancel := context.WithTimeout(ctx, minAttemptTimeout+time.Duration(sizeBytes/minBytesPerSecond)*time.Second)
		defer cancel()
		return attempt(ctx)
	}, func(err error) bool {
		failure, isStatus := errors.AsType[*statusError](err)
		isPermanent := isStatus && failure.status < http.StatusInternalServerError && failure.status != http.StatusTooManyRequests &&
			failure.Code != "RequestTimeout" && failure.Code != "BadDigest" && failure.Code != codeClockSkew || hasStatus(err, http.StatusNotImplemented)
		isResult := errors.Is(err, errDiffers) || errors.Is(err, errIncomplete) || errors.Is(err, errDiffersFromListing)
		return !isResult && !isPermanent && attemptCount < maxAttemptCount
	})
}
