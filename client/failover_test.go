package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/benchtest"
)

// newFirstContactRouter serves the endpoint that is contacted first with first, and others with other.
func newFirstContactRouter(first, other http.HandlerFunc) http.HandlerFunc {
	var firstHost atomic.Value
	return func(w http.ResponseWriter, r *http.Request) {
		if firstHost.CompareAndSwap(nil, r.Host); firstHost.Load() == r.Host {
			first(w, r)
		} else {
			other(w, r)
		}
	}
}

func TestPreviewSafeToStopWorksWithAGatewayThatLacksCheckOnly(t *testing.T) {
	cluster := newTestClient(t, client.Config{}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var query struct{ Nodes []string }
		decoder := json.NewDecoder(r.Body)
		decoder.DisallowUnknownFields()
		var response any = client.SafeToStopResponse{IsSafe: true}
		if err := decoder.Decode(&query); err != nil {
			w.WriteHeader(http.StatusBadRequest)
			response = client.Error{Code: "InvalidArgument", Message: "The body is not the expected JSON: " + err.Error() + "."}
		}
		_ = json.NewEncoder(w).Encode(response) // The caller reports a truncated response.
	}))
	if response, err := cluster.PreviewSafeToStop(t.Context(), "key-1"); err != nil || !response.IsSafe {
		t.Errorf("response = %+v with error %v, expected an approval", response, err)
	}
}

func TestSlowedDownErasureKeepsOneIdempotencyKeyAndSurvivesADeadGateway(t *testing.T) {
	slowDown, server := &fixedResponse{statusCode: http.StatusServiceUnavailable, body: `{"code":"SlowDown"}`}, benchtest.NewServer()
	var keys sync.Map
	var keyCount atomic.Int64
	router := newFirstContactRouter(func(w http.ResponseWriter, r *http.Request) {
		if _, isKnown := keys.LoadOrStore(r.Header.Get("Idempotency-Key"), true); !isKnown {
			keyCount.Add(1)
		}
		if slowDown.requestCount.Load() < 3 {
			slowDown.ServeHTTP(w, r)
		} else {
			server.ServeHTTP(w, r)
		}
	}, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	cluster := newTestClient(t, client.Config{RetryTimeout: time.Nanosecond}, router, router)
	for callIndex := range int64(2) {
		if _, err := cluster.RequestErasures(t.Context(), "halina"); err != nil || keyCount.Load() != callIndex+1 {
			t.Fatalf("error = %v with %d idempotency keys, expected one key for each of %d calls", err, keyCount.Load(), callIndex+1)
		}
	}
}

func TestLongRequestLeavesAPausedGateway(t *testing.T) {
	answer := &fixedResponse{statusCode: http.StatusOK, body: `{"user": "halina"}`}
	router := newFirstContactRouter(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, answer.ServeHTTP)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	usage, err := newTestClient(t, client.Config{AttemptTimeout: 300 * time.Millisecond}, router, router).GetUsage(ctx, "halina")
	if err != nil || usage.User != "halina" {
		t.Errorf("usage = %+v, %v, expected the answer of the second gateway", usage, err)
	}
}

func TestClientCopiesTheMinSigningTimeOfAnOutOfOrderAttempt(t *testing.T) {
	const headerName, minSigningTime = "X-Amz-Shredstore-Min-Signing-Time", "1800000000"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(headerName) != minSigningTime {
			w.Header().Set(headerName, minSigningTime)
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"code": "RequestOutOfOrder"}`)
		}
	}))
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret"})
	if err == nil {
		err = c.Call(t.Context(), client.Request{Method: http.MethodPost, Path: "holds"}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestClientLeavesAMisconfiguredGateway(t *testing.T) {
	const skewedBody = `{"code":"RequestTimeTooSkewed"}`
	skewed := httptest.NewServer(&fixedResponse{statusCode: http.StatusForbidden, body: skewedBody})
	defer skewed.Close()
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	for _, misconfigured := range []string{skewed.URL, untrusted.URL} {
		// A client starts at a random endpoint.
		for range 20 {
			cluster := newTestClient(t, client.Config{Endpoints: []string{misconfigured}}, benchtest.NewServer())
			if _, err := cluster.RequestErasures(t.Context(), "halina"); err != nil {
				t.Fatalf("error beside %s = %v", misconfigured, err)
			}
		}
		alone := newTestClient(t, client.Config{Endpoints: []string{misconfigured}, RetryTimeout: time.Hour})
		if _, err := alone.RequestErasures(t.Context(), "halina"); err == nil || errors.Is(err, client.ErrUnavailable) {
			t.Errorf("error of %s alone = %v, expected its refusal", misconfigured, err)
		}
		config := client.Config{Endpoints: []string{misconfigured}, RetryTimeout: time.Nanosecond}
		besideOverloaded := newTestClient(t, config, &fixedResponse{statusCode: http.StatusServiceUnavailable})
		if _, err := besideOverloaded.RequestErasures(t.Context(), "halina"); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("error of %s beside a 503 = %v, expected an unknown outcome", misconfigured, err)
		}
	}
}

func TestHeldContentMayTakeLongerThanTheAttemptTimeout(t *testing.T) {
	const attemptTimeout = 2 * time.Second
	slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			time.Sleep(attemptTimeout + attemptTimeout/4)
			_ = json.NewEncoder(w).Encode(client.HeldContentResponse{Content: []byte("note")})
		}
	})
	var content strings.Builder
	cluster := newTestClient(t, client.Config{AttemptTimeout: attemptTimeout, RetryTimeout: 20 * time.Second}, slow)
	if err := cluster.WriteHeldVersion(t.Context(), "halina", client.HeldVersion{ID: "1", SizeBytes: 4}, &content); err != nil || content.String() != "note" {
		t.Errorf("content = %q, error = %v", &content, err)
	}
}

func TestRetryRateDoesNotGrowWithTheNumberOfEndpoints(t *testing.T) {
	const endpointCount = 48
	// The seven shortest delays add up to more than 1.5 s.
	for code, maxRequestCount := range map[string]int64{"SlowDown": 7, "ServiceUnavailable": 21} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			refusal := &fixedResponse{statusCode: http.StatusServiceUnavailable, body: `{"code":"` + code + `"}`}
			cluster := newTestClient(t, client.Config{}, slices.Repeat([]http.Handler{refusal}, endpointCount)...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := cluster.RequestErasures(ctx, "halina"); err == nil || refusal.requestCount.Load() > maxRequestCount {
				t.Errorf("%d requests in 1 s, error = %v, expected at most %d and an error", refusal.requestCount.Load(), err, maxRequestCount)
			}
		})
	}
}

func TestCallTriesEveryEndpointBeforeItTimesOut(t *testing.T) {
	for _, code := range []string{"SlowDown", "ServiceUnavailable"} {
		refusal := &fixedResponse{statusCode: http.StatusServiceUnavailable, body: `{"code":"` + code + `"}`}
		const endpointCount = 12
		cluster := newTestClient(t, client.Config{RetryTimeout: time.Nanosecond}, slices.Repeat([]http.Handler{refusal}, endpointCount)...)
		if _, err := cluster.GetStatus(t.Context()); !errors.Is(err, client.ErrUnavailable) || refusal.requestCount.Load() != endpointCount {
			t.Errorf("%s: %d requests, error = %v, expected %d and ErrUnavailable", code, refusal.requestCount.Load(), err, endpointCount)
		}
	}
}
