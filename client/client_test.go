package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/benchtest"
)

func newTestClient(t *testing.T, config client.Config, handlers ...http.Handler) *client.Client {
	config.AccessKeyID, config.SecretAccessKey = "id", "secret"
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
	}
	cluster, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return cluster
}

type fixedResponse struct {
	statusCode   int
	body         string
	requestCount atomic.Int64
}

func (f *fixedResponse) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	f.requestCount.Add(1)
	w.WriteHeader(f.statusCode)
	fmt.Fprint(w, f.body)
}

func TestErasureOfManyBatchesFailsOver(t *testing.T) {
	overloaded := &fixedResponse{statusCode: http.StatusServiceUnavailable}
	aborting := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	cluster := newTestClient(t, client.Config{}, overloaded, aborting, benchtest.NewServer())
	userIDs := make([]string, client.MaxBatchUsers+1)
	for index := range userIDs {
		userIDs[index] = fmt.Sprint("user-", index)
	}
	if _, err := cluster.WaitForReceipt(t.Context(), "user-7"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("error before the request = %v, expected ErrNotFound", err)
	}
	if erasures, err := cluster.RequestErasures(t.Context(), userIDs...); err != nil || len(erasures) != len(userIDs) {
		t.Fatalf("%d erasures, error = %v", len(erasures), err)
	}
	if receipt, err := cluster.WaitForReceipt(t.Context(), "user-7"); err != nil || benchtest.VerifyReceipt("user-7", receipt) != nil {
		t.Errorf("receipt = %s, error = %v", receipt, err)
	}
	if count := overloaded.requestCount.Load(); count > 1 {
		t.Errorf("the failed endpoint received %d requests, expected at most 1", count)
	}
}

func TestErasureRequestOutlivesTheRetryTimeoutWhileSlowedDown(t *testing.T) {
	slowDown, server := &fixedResponse{statusCode: http.StatusServiceUnavailable, body: `{"code":"SlowDown"}`}, benchtest.NewServer()
	cluster := newTestClient(t, client.Config{RetryTimeout: time.Nanosecond}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slowDown.requestCount.Load() < 3 {
			slowDown.ServeHTTP(w, r)
		} else {
			server.ServeHTTP(w, r)
		}
	}))
	if _, err := cluster.RequestErasures(t.Context(), "halina"); err != nil {
		t.Errorf("error = %v after %d refusals", err, slowDown.requestCount.Load())
	}
}

func TestInvalidUserIDSendsNothing(t *testing.T) {
	server := &fixedResponse{statusCode: http.StatusOK}
	userIDs := append(strings.Fields(strings.Repeat("halina ", client.MaxBatchUsers)), "../marek")
	_, err := newTestClient(t, client.Config{}, server).RequestErasures(t.Context(), userIDs...)
	if !errors.Is(err, client.ErrInvalid) || server.requestCount.Load() != 0 {
		t.Errorf("error = %v after %d requests", err, server.requestCount.Load())
	}
}

func TestResultForAnotherUserIsRejected(t *testing.T) {
	server := &fixedResponse{statusCode: http.StatusAccepted, body: `{"erasures":[{"user":"marek","state":"pending"}]}`}
	if erasures, err := newTestClient(t, client.Config{}, server).RequestErasures(t.Context(), "halina"); err == nil {
		t.Errorf("erasures = %+v, expected an error", erasures)
	}
}

func TestPermanentErrorsAreClassifiedAndNotRetried(t *testing.T) {
	for server, expected := range map[*fixedResponse]error{
		{statusCode: 403, body: `{"code":"QuotaExceeded","message":"details"}`}:                     client.ErrQuota,
		{statusCode: 403, body: `{"code":"AccessDenied","message":"details"}`}:                      client.ErrDenied,
		{statusCode: 410, body: `<Error><Code>UserErased</Code><Message>details</Message></Error>`}: client.ErrErased,
	} {
		_, err := newTestClient(t, client.Config{}, server).GetErasure(t.Context(), "halina", time.Second)
		if !errors.Is(err, expected) || !strings.Contains(err.Error(), "details") || server.requestCount.Load() != 1 {
			t.Errorf("error = %v after %d requests, expected %v", err, server.requestCount.Load(), expected)
		}
	}
}

func TestAccessKeyCreationIsNotRepeated(t *testing.T) {
	server := &fixedResponse{statusCode: http.StatusServiceUnavailable}
	_, err := newTestClient(t, client.Config{}, server, server).CreateAccessKey(t.Context(), client.CreateAccessKeyRequest{})
	if !errors.Is(err, client.ErrUnavailable) || server.requestCount.Load() != 1 {
		t.Errorf("error = %v after %d requests", err, server.requestCount.Load())
	}
}

func TestUnresponsiveGatewayTimesOut(t *testing.T) {
	unresponsive := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	cluster := newTestClient(t, client.Config{AttemptTimeout: 20 * time.Millisecond, RetryTimeout: 50 * time.Millisecond}, unresponsive)
	if _, err := cluster.ListAccessKeys(t.Context()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error = %v, expected ErrUnavailable", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := cluster.WaitForReceipt(ctx, "halina"); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
}

func TestMalformedEndpointsAreRejected(t *testing.T) {
	for _, endpoint := range []string{"", "127.0.0.1:9000", "ftp://127.0.0.1", "http://", "http://127.0.0.1/path"} {
		if _, err := (client.Config{Endpoints: []string{endpoint}}).ParseEndpoints(); err == nil {
			t.Errorf("endpoint %q was accepted", endpoint)
		}
	}
}

func TestOutcomeIsUnknownOnlyIfAChangeMayHaveArrived(t *testing.T) {
	unavailable, denied := &fixedResponse{statusCode: http.StatusServiceUnavailable}, &fixedResponse{statusCode: http.StatusForbidden}
	for _, test := range []struct {
		responses []*fixedResponse
		expected  bool
	}{
		{[]*fixedResponse{unavailable}, true},
		{[]*fixedResponse{{statusCode: http.StatusOK, body: "truncated"}}, true},
		{[]*fixedResponse{unavailable, denied}, true},
		{[]*fixedResponse{denied}, false},
		{[]*fixedResponse{unavailable, {statusCode: http.StatusBadRequest}}, false},
	} {
		var requestCount atomic.Int64
		cluster := newTestClient(t, client.Config{RetryTimeout: time.Nanosecond}, slices.Repeat([]http.Handler{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			test.responses[requestCount.Add(1)-1].ServeHTTP(w, r)
		})}, len(test.responses))...)
		if _, err := cluster.RequestErasures(t.Context(), "halina"); err == nil || errors.Is(err, client.ErrOutcomeUnknown) != test.expected {
			t.Errorf("error = %v, expected an unknown outcome: %t", err, test.expected)
		}
	}
}
