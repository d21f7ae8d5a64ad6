package migration

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

func TestRequestsAvoidAFailedEndpoint(t *testing.T) {
	running := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer running.Close()
	failing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failing.Close()
	target := location{bucket: "halina", service: &service{
		endpoints: []url.URL{{Scheme: "http", Host: failing.Listener.Addr().String()}, {Scheme: "http", Host: running.Listener.Addr().String()}},
		signer:    sigv4.NewSigner("id", "secret", "region"), client: running.Client(),
	}}
	failureCount := 0
	for range 100 {
		if _, err := target.call(t.Context(), request{method: http.MethodGet}, nil); err != nil {
			failureCount++
		}
	}
	if failureCount != 1 {
		t.Errorf("%d of 100 requests failed, expected only the first to the failing endpoint", failureCount)
	}
}

func TestAttemptAtAPausedGatewayEndsBeforeItsTimeout(t *testing.T) {
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer paused.Close()
	target := location{bucket: "halina", service: &service{
		endpoints: []url.URL{{Scheme: "http", Host: paused.Listener.Addr().String()}},
		signer:    sigv4.NewSigner("id", "secret", "region"), client: paused.Client(), probeTimeout: 30 * time.Millisecond,
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := target.call(ctx, request{method: http.MethodGet}, nil)
	if _, isAvoided := target.failedAt.Load(0); err == nil || ctx.Err() != nil || !isAvoided {
		t.Errorf("error = %v, error of the context = %v, endpoint avoided = %t", err, ctx.Err(), isAvoided)
	}
}

func TestAttemptAtAPausedSourceEndsBeforeItsTimeout(t *testing.T) {
	paused := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/source/body" {
			_ = http.NewResponseController(w).Flush() // After an error the client sees a stall too.
		}
		<-r.Context().Done()
	}))
	defer paused.Close()
	for _, key := range []string{"header", "body"} {
		source := location{bucket: "source", key: key, service: &service{
			endpoints: []url.URL{{Scheme: "http", Host: paused.Listener.Addr().String()}},
			signer:    sigv4.NewSigner("id", "secret", "region"), client: paused.Client(), stallTimeout: 100 * time.Millisecond,
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := source.call(ctx, request{method: http.MethodGet}, nil)
		if _, isAvoided := source.failedAt.Load(0); err == nil || ctx.Err() != nil || !isAvoided {
			t.Errorf("stall before the %s: error = %v, error of the context = %v, endpoint avoided = %t", key, err, ctx.Err(), isAvoided)
		}
		cancel()
	}
}

func TestRetryAvoidsAnEndpointWithAWrongClock(t *testing.T) {
	var skewedHost atomic.Value
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if skewedHost.CompareAndSwap(nil, r.Host); skewedHost.Load() == r.Host {
			http.Error(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>", http.StatusForbidden)
		}
	})
	target := location{bucket: "halina", service: &service{signer: sigv4.NewSigner("id", "secret", "region"), client: http.DefaultClient}}
	for range 2 {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		target.endpoints = append(target.endpoints, url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
	}
	attemptCount := 0
	err := retryAttempts(t.Context(), 0, func(ctx context.Context) error {
		attemptCount++
		_, err := target.call(ctx, request{method: http.MethodGet}, nil)
		return err
	})
	if err != nil || attemptCount != 2 {
		t.Errorf("error = %v after %d attempts, expected success at the second", err, attemptCount)
	}
}

func TestRefusalByAWrongClockIsNotTakenForADenial(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
		http.Error(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>", http.StatusForbidden)
	}))
	t.Cleanup(server.Close)
	object := location{bucket: "halina", key: "note", service: &service{
		endpoints: []url.URL{{Scheme: "http", Host: server.Listener.Addr().String()}},
		signer:    sigv4.NewSigner("id", "secret", "region"), client: server.Client(),
	}}
	if _, err := object.readHeader(t.Context()); !hasCode(err, codeClockSkew) {
		t.Errorf("HEAD: error = %v, expected %s", err, codeClockSkew)
	}
	if _, err := object.describeResponse(t.Context(), http.Header{}); !hasCode(err, codeClockSkew) {
		t.Errorf("tags: error = %v, expected %s", err, codeClockSkew)
	}
}
