package s3api_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

// fakeControl is the Control of a request without a connection.
type fakeControl struct{ httpserver.Control }

func (fakeControl) RemoteAddr() net.Addr          { return &net.TCPAddr{} }
func (fakeControl) SetMonitor(httpserver.Monitor) {}

// serveAdminRead passes a GET of an admin route to handler, and returns its status.
func serveAdminRead(handler *s3api.Handler, accessKeyID, route string) int {
	signed := httptest.NewRequest(http.MethodGet, model.AdminPathPrefix+route, nil)
	newSigner(accessKeyID).SignHTTP(signed, sigv4.EmptyPayloadHash, time.Now())
	request := httpserver.Request{
		Method: http.MethodGet, Target: signed.RequestURI, Headers: []model.Field{{Name: "host", Value: signed.Host}}, Control: fakeControl{},
	}
	for name, values := range signed.Header {
		request.Headers = append(request.Headers, model.Field{Name: strings.ToLower(name), Value: values[0]})
	}
	var response httpserver.Response
	handler.ServeRequest(context.Background(), &request, &response)
	return response.Status
}

// newPollRoutes returns a route "status" whose long poll calls onWait and lasts until its PollContext ends.
func newPollRoutes(t *testing.T, onWait func()) []model.AdminRoute {
	return []model.AdminRoute{{
		Method: http.MethodGet, Path: "status", Parameters: []string{"wait"}, Permission: wire.AllPermissions,
		Handle: func(_ context.Context, request *model.AdminRequest) (int, any, error) {
			if request.Query.Has("wait") {
				onWait()
				select {
				case <-request.PollContext.Done():
				case <-t.Context().Done():
				}
			}
			return http.StatusOK, "", nil
		},
	}}
}

func TestPollsOfOneKeyCannotFillTheAdminQueue(t *testing.T) {
	t.Parallel()
	const maxPollCount, statusWaiting = 1 << 15, 0
	statuses := make(chan int, maxPollCount)
	handler := s3api.NewHandler(t.Context(), s3api.Config{
		Backend: s3apitest.NewBackend(), AdminRoutes: newPollRoutes(t, func() { statuses <- statusWaiting }),
	})
	status := statusWaiting
	for count := 0; count < maxPollCount && status == statusWaiting; count++ {
		go func() { statuses <- serveAdminRead(handler, "audit", "status?wait=5m") }()
		status = <-statuses
	}
	if status != http.StatusServiceUnavailable {
		t.Fatalf("status of the last poll = %d, expected 503", status)
	}
	for _, accessKeyID := range []string{"admin", "audit"} {
		if status := serveAdminRead(handler, accessKeyID, "status"); status != http.StatusOK {
			t.Errorf("status for the key %s = %d, expected 200", accessKeyID, status)
		}
	}
}

func TestLongPollEndsWhenItsClientCloses(t *testing.T) {
	t.Parallel()
	conn := startServer(t, func(config *s3api.Config) { config.AdminRoutes = newPollRoutes(t, func() {}) }).openConnection(t)
	conn.sendHead(t, http.MethodGet, model.AdminPathPrefix+"status?wait", "")
	if err := conn.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	conn.receiveReply(t).expectStatus(t, http.StatusOK, "")
}
