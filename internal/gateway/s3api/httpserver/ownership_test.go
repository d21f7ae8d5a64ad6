package httpserver

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/steps"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// largeResponseBytes is more than a socket accepts from one write.
const largeResponseBytes = 16 << 20

// stepHandler answers with the kinds of the request's steps.
type stepHandler struct{ echoHandler }

func (stepHandler) ServeRequest(ctx context.Context, request *Request, response *Response) {
	step, isFirst := steps.FromContext(ctx), len(response.Body) == 0
	response.Status = http.StatusOK
	if step.MayBlock() {
		response.Body = append(response.Body, "worker;"...)
	} else {
		response.Body = append(response.Body, "loop;"...)
	}
	switch {
	case request.Target == "/large":
		response.Body = append(response.Body, strings.Repeat("x", largeResponseBytes)...)
	case request.Target == "/arrival":
		response.Body = request.ArrivedAt.AppendFormat(nil, time.RFC3339Nano)
	case request.Target == "/delay":
		response.Delay = time.Second
	case request.Target == "/suspend" && isFirst:
		step.GetResumer().Resume()
		_ = step.Suspend()
	case request.Target == "/stall" && isFirst:
		_ = step.Suspend()
	case request.Target == "/stall":
		<-ctx.Done()
	}
}

func startStepServer(t *testing.T) (address string) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	server := New(Config{
		Handler: stepHandler{}, Logger: slog.Default(), MaxConnections: 1000,
		ClientTimeout: testTimeout, StallTimeout: samplingInterval, ShutdownTimeout: testTimeout,
	})
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-result) })
	return listener.Addr().String()
}

func sendRequest(t *testing.T, address, target string) net.Conn {
	client := testutil.RequireValue(net.Dial("tcp", address))
	t.Cleanup(func() { _ = client.Close() })
	testutil.RequireValue(io.WriteString(client, "GET "+target+" HTTP/1.1\r\nHost: a\r\n\r\n"))
	return client
}

func readResponseBody(t *testing.T, client net.Conn) string {
	testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return string(testutil.RequireValue(io.ReadAll(response.Body)))
}

func TestRequestLeavesTheLoopOnlyToWait(t *testing.T) {
	address := startStepServer(t)
	for target, expected := range map[string]string{"/": "loop;", "/suspend": "loop;loop;", "/stall": "loop;loop;worker;"} {
		if actual := readResponseBody(t, sendRequest(t, address, target)); actual != expected {
			t.Errorf("steps of %s = %q, expected %q", target, actual, expected)
		}
	}
}

func TestWaitingResponsesDoNotHoldTheLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	address := startStepServer(t)
	largeClient, startedAt := sendRequest(t, address, "/large"), time.Now()
	const delayedCount = 20
	var delayedClient net.Conn
	for range delayedCount {
		delayedClient = sendRequest(t, address, "/delay")
	}
	readResponseBody(t, delayedClient)
	if elapsed := time.Since(startedAt); elapsed < time.Second || elapsed >= delayedCount*time.Second {
		t.Errorf("the last delayed response took %s, expected about 1s", elapsed)
	}
	if body := readResponseBody(t, largeClient); body != "loop;"+strings.Repeat("x", largeResponseBytes) {
		t.Errorf("the large response has %d bytes and starts with %.10q", len(body), body)
	}
}

func TestPauseWithinAHeadIsNoSocketWait(t *testing.T) {
	client := sendRequest(t, startStepServer(t), "/")
	readResponseBody(t, client)
	time.Sleep(100 * time.Millisecond) // The kernel starts to take timestamps a little after the first socket has asked for them.
	testutil.RequireValue(io.WriteString(client, "GET /arrival HTTP/1.1\r\n"))
	time.Sleep(100 * time.Millisecond)
	completedAt := time.Now()
	testutil.RequireValue(io.WriteString(client, "Host: a\r\n\r\n"))
	// The time is zero under the race detector.
	arrivedAt := testutil.RequireValue(time.Parse(time.RFC3339Nano, readResponseBody(t, client)))
	if !arrivedAt.IsZero() && arrivedAt.Before(completedAt) {
		t.Errorf("ArrivedAt is %s before the client has completed the head", completedAt.Sub(arrivedAt))
	}
}

func TestPipelinedRequestHasNoArrivalTime(t *testing.T) {
	client := sendRequest(t, startStepServer(t), "/")
	readResponseBody(t, client)
	time.Sleep(100 * time.Millisecond) // The kernel starts to take timestamps a little after the first socket has asked for them.
	testutil.RequireValue(io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\nGET /arrival HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"))
	responses := string(testutil.RequireValue(io.ReadAll(client)))
	if !strings.HasSuffix(responses, time.Time{}.Format(time.RFC3339Nano)) {
		t.Errorf("responses = %q, expected the zero time at their end", responses)
	}
}
