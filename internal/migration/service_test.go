package migration

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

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
