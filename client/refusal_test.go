package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRefusalIsFinalOnlyIfNoAttemptCanApply(t *testing.T) {
	runBatch := func(cluster *client.Client) error {
		_, err := cluster.RunBatch(t.Context(), "halina", client.BatchRequest{Operations: []client.BatchOperation{{Type: client.BatchDelete, Key: "note", IfMatch: "*"}}})
		return err
	}
	setHold := func(cluster *client.Client) error {
		_, err := cluster.SetHolds(t.Context(), client.HoldsRequest{Users: []string{"halina"}})
		return err
	}
	setQuota := func(cluster *client.Client) error { return cluster.SetQuota(t.Context(), "halina", client.Quota{}) }
	for _, test := range []struct {
		send       func(*client.Client) error
		statusCode int
		code       string
		class      error
		isStored   bool
	}{
		{runBatch, http.StatusPreconditionFailed, "PreconditionFailed", client.ErrPreconditionFailed, false},
		{runBatch, http.StatusNotFound, "NoSuchKey", client.ErrNotFound, false},
		{runBatch, http.StatusForbidden, "QuotaExceeded", client.ErrQuota, false},
		{runBatch, http.StatusBadRequest, "InvalidArgument", client.ErrInvalid, false},
		{setQuota, http.StatusNotFound, "NoSuchBucket", client.ErrNotFound, false},
		{setHold, http.StatusBadRequest, "RequestTimeout", client.ErrInvalid, false},
		{setHold, http.StatusNotFound, "", client.ErrNotFound, false},
		{setHold, http.StatusBadRequest, "InvalidArgument", client.ErrInvalid, true},
		{setHold, http.StatusConflict, "ConditionalRequestConflict", client.ErrConflict, true},
	} {
		refusal := &fixedResponse{statusCode: test.statusCode, body: `{"code": "` + test.code + `"}`}
		if err := test.send(newTestClient(t, client.Config{}, refusal)); !errors.Is(err, test.class) || errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("%q for the only attempt: error = %v, expected a final %v", test.code, err, test.class)
		}
		router := newFirstContactRouter(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, refusal.ServeHTTP)
		err := test.send(newTestClient(t, client.Config{}, router, router))
		if errors.Is(err, test.class) != test.isStored || errors.Is(err, client.ErrOutcomeUnknown) == test.isStored {
			t.Errorf("%q after an unanswered attempt: error = %v, expected it to be final: %t", test.code, err, test.isStored)
		}
	}
}

// net/http repeats a request with an idempotency key by itself if a reused connection breaks.
func TestAttemptThatNetHTTPHasRepeatedMayApply(t *testing.T) {
	for _, isCrash := range []bool{true, false} {
		var requestCount atomic.Int64
		server := httptest.NewUnstartedServer(nil)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			switch requestCount.Add(1) {
			case 1:
				fmt.Fprint(w, "{}")
			case 2:
				if isCrash {
					_ = server.Listener.Close() // The test's cleanup closes it again.
				}
				panic(http.ErrAbortHandler)
			default:
				w.WriteHeader(http.StatusForbidden)
			}
		})
		server.Start()
		t.Cleanup(server.Close)
		cluster := testutil.RequireValue(client.New(client.Config{
			Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret", RetryTimeout: time.Millisecond,
		}))
		testutil.RequireValue(cluster.GetStatus(t.Context()))
		if _, err := cluster.ReleaseHolds(t.Context(), client.HoldsRequest{Users: []string{"halina"}}); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("isCrash = %t: error = %v, expected ErrOutcomeUnknown", isCrash, err)
		}
	}
}
