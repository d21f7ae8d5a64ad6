// Package client calls Shredstore's user, erasure and administration API. It
// signs requests with SigV4, fails over between gateways and retries while the
// cluster is unavailable. Use any S3 SDK for objects, and package receipt to
// verify receipts.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/liveness"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// PathPrefix precedes the path of every route.
const PathPrefix = "/_shredstore/v1/"

const (
	defaultAttemptTimeout = 15 * time.Second
	defaultRetryTimeout   = 30 * time.Second
	jobAcceptanceTimeout  = 2 * time.Minute
	dialTimeout           = 3 * time.Second
	idleConnectionTimeout = 30 * time.Second
	maxIdleConnections    = 256
	maxResponseBytes      = 512 << 20
	// maxFailoverCount bounds the 503 responses between two delays of a call. Their
	// cause may be cluster-wide, and the load of retries must not grow with the number of endpoints.
	maxFailoverCount = 3
)

var retryBackoff = wait.Backoff{MinDelay: 25 * time.Millisecond, MaxDelay: 1600 * time.Millisecond, Jitter: wait.EqualJitter}

// Client is a connection pool to the gateways of one cluster. It is safe for
// concurrent use.
type Client struct {
	config            Config
	endpoints         []url.URL
	signer, kmsSigner *sigv4.Signer
	// preferredIndex is the endpoint that answered last.
	preferredIndex atomic.Int64
	// erasureSlots holds one element for each POST erasures request in progress.
	erasureSlots chan struct{}
}

// New returns a client. It does not contact the cluster.
func New(config Config) (*Client, error) {
	endpoints, err := config.ParseEndpoints()
	if err != nil {
		return nil, err
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, errors.New("AccessKeyID and SecretAccessKey must be set")
	}
	config.Region = cmp.Or(config.Region, DefaultRegion)
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	if config.HTTPClient == nil {
		config.HTTPClient = &http.Client{
			Transport: &http.Transport{
				Proxy:               http.ProxyFromEnvironment,
				DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
				TLSClientConfig:     config.TLS,
				MaxIdleConnsPerHost: maxIdleConnections,
				IdleConnTimeout:     idleConnectionTimeout,
			},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	client := &Client{config: config, endpoints: endpoints, signer: sigv4.NewSigner(config.AccessKeyID, config.SecretAccessKey, config.Region)}
	client.kmsSigner = sigv4.NewServiceSigner(config.AccessKeyID, config.SecretAccessKey, config.Region, sigv4.ServiceKMS)
	client.erasureSlots = make(chan struct{}, maxErasureRequestCount)
	client.preferredIndex.Store(int64(rand.IntN(len(endpoints))))
	return client, nil
}

// Close releases idle connections.
func (c *Client) Close() { c.config.HTTPClient.CloseIdleConnections() }

// Request describes one call of a JSON route.
type Request struct {
	Method string
	// Path is unescaped and relative to PathPrefix, such as "erasures/halina".
	Path  string
	Query url.Values
	// Body is encoded as JSON unless it is nil.
	Body any
	// Wait extends Config.AttemptTimeout for a route that takes long by design.
	Wait time.Duration
	// AtMostOnce marks a request that is not idempotent. It is repeated only
	// if no connection was established.
	AtMostOnce bool

	// isAtRoot means that Path does not follow PathPrefix, and isForKMS that the signature names that service.
	isAtRoot, isForKMS bool
	// waitsForCapacity continues beyond Config.RetryTimeout while a gateway answers SlowDown.
	waitsForCapacity bool
	// header is sent with every attempt.
	header http.Header
	// seenPosition, unless it is 0, makes the call fail if a conflicting change follows that log position.
	seenPosition uint64
	// wasDelivered means that mayTakeEffect holds for one of the attempts so far.
	wasDelivered bool
}

// Call sends request and decodes a 2xx answer into response, unless that is
// nil. While the cluster is unavailable it tries the endpoints in turn, with backoff after
// each round, each SlowDown and every third other 503, until Config.RetryTimeout; the error then wraps ErrUnavailable and
// the outcome is unknown. Any other error response is returned as an *Error. If a change
// may have reached the cluster and got no final answer, the error also wraps ErrOutcomeUnknown.
// An endpoint with a wrong certificate or clock is skipped, unless all have one.
// The cluster applies at most one of the attempts, and none after a later change that it would undo.
func (c *Client) Call(ctx context.Context, request Request, response any) error {
	var requestBody []byte
	if request.Body != nil {
		var err error
		if requestBody, err = encodeBody(request.Body); err != nil {
			return err
		}
	}
	if request.header == nil {
		request.header = http.Header{}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	change, send := describeChange(request, requestBody), c.sendChange
	if request.Method == http.MethodGet {
		send = c.sendWithRetries
	}
	responseBody, err := send(ctx, &request, requestBody)
	if err == nil && response != nil {
		if err = json.Unmarshal(responseBody, response); err != nil {
			err = fmt.Errorf("decode response body: %w", err)
		}
	}
	if err != nil {
		return qualifyFailure(&request, change, err)
	}
	reportChange(ctx, change)
	return nil
}

// recordRefusal reports whether err is a 503 response, and keeps its signing time for the next attempt.
func (r *Request) recordRefusal(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	if !ok || !isUnavailable(err) {
		return false
	}
	if refusal.minSigningTime != "" {
		r.header.Set(adminapi.MinSigningTimeHeader, refusal.minSigningTime)
	}
	return true
}

func (c *Client) sendWithRetries(ctx context.Context, request *Request, requestBody []byte) ([]byte, error) {
	startedAt := time.Now()
	deadline := startedAt.Add(c.config.RetryTimeout)
	firstIndex := int(c.preferredIndex.Load())
	var unavailableErr error
	// refusalCount counts the 503 responses since the last of delayCount delays.
	var refusalCount, delayCount int
	// The call does not time out before this attempt.
	minLastAttempt := len(c.endpoints) - 1
	for attempt := 0; ; attempt++ {
		endpointIndex := (firstIndex + attempt) % len(c.endpoints)
		responseBody, err := c.sendOnce(ctx, c.endpoints[endpointIndex], request, requestBody)
		request.wasDelivered = request.wasDelivered || mayTakeEffect(err)
		switch {
		case isMisconfigured(err):
		case !isUnavailable(err):
			c.preferredIndex.Store(int64(endpointIndex))
			return responseBody, err
		case ctx.Err() != nil:
			return nil, ctx.Err()
		default:
			unavailableErr = err
		}
		c.preferredIndex.CompareAndSwap(int64(endpointIndex), int64((endpointIndex+1)%len(c.endpoints)))
		if request.AtMostOnce && isUnavailable(err) && !isDialError(err) {
			return nil, err
		}
		if request.recordRefusal(err) {
			refusalCount++
		}
		hasRenewedDeadline := request.waitsForCapacity && isOverloaded(err)
		if hasRenewedDeadline {
			deadline, minLastAttempt = time.Now().Add(c.config.RetryTimeout), attempt+len(c.endpoints)
		}
		if isJobNotAccepted(err) {
			deadline = startedAt.Add(max(c.config.RetryTimeout, jobAcceptanceTimeout))
		}
		if isRoundComplete := (attempt+1)%len(c.endpoints) == 0; !isRoundComplete && !isOverloaded(err) && refusalCount < maxFailoverCount {
			continue
		}
		if unavailableErr == nil {
			return nil, err
		}
		isExpired := time.Now().After(deadline)
		if isExpired && attempt >= minLastAttempt {
			return nil, unavailableErr
		} else if isExpired && !hasRenewedDeadline {
			continue
		}
		if waitErr := retryBackoff.Sleep(ctx, delayCount); waitErr != nil {
			return nil, fmt.Errorf("%w after %w", waitErr, unavailableErr)
		}
		refusalCount, delayCount = 0, delayCount+1
	}
}

// sendOnce sets request.wasDelivered if net/http has repeated the attempt, since that hides the outcome of the first.
func (c *Client) sendOnce(ctx context.Context, target url.URL, request *Request, requestBody []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout+request.Wait)
	defer cancel()
	if request.Wait > c.config.AttemptTimeout {
		var cancelAttempt context.CancelCauseFunc
		ctx, cancelAttempt = context.WithCancelCause(ctx)
		defer cancelAttempt(nil)
		go liveness.WatchGateway(ctx, c.config.HTTPClient, target, c.config.AttemptTimeout, cancelAttempt)
	}
	target.Path, target.RawQuery = PathPrefix+request.Path, request.Query.Encode()
	if request.isAtRoot {
		target.Path = "/" + request.Path
	}
	var wasWritten, wasRepeated atomic.Bool
	trace := &httptrace.ClientTrace{
		WroteHeaders: func() { wasWritten.Store(true) },
		GetConn:      func(string) { wasRepeated.Store(wasWritten.Load()) },
	}
	httpRequest, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), request.Method, target.String(), bytes.NewReader(requestBody))
	if err != nil {
		return nil, err
	}
	httpRequest.Header = request.header.Clone()
	if requestBody != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	signer := c.signer
	if request.isForKMS {
		signer = c.kmsSigner
	}
	signer.SignHTTP(httpRequest, sigv4.HashPayload(requestBody), time.Now())
	httpResponse, err := c.config.HTTPClient.Do(httpRequest)
	request.wasDelivered = request.wasDelivered || wasRepeated.Load()
	if err != nil {
		return nil, classifyTransportError(err)
	}
	defer httpResponse.Body.Close()
	responseBody, err := io.ReadAll(io.LimitReader(httpResponse.Body, maxResponseBytes+1))
	switch {
	case err != nil:
		return nil, classifyTransportError(err)
	case len(responseBody) > maxResponseBytes:
		return nil, fmt.Errorf("response body exceeds %d bytes", maxResponseBytes)
	case httpResponse.StatusCode/100 != 2:
		refusal := decodeError(httpResponse.StatusCode, responseBody)
		refusal.minSigningTime = httpResponse.Header.Get(adminapi.MinSigningTimeHeader)
		refusal.position = httpResponse.Header.Get(adminapi.PositionHeader)
		return nil, refusal
	}
	return responseBody, nil
}
