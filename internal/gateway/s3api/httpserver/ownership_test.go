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

func startStepServer(t *testing.T) (sendRequest func(target string) (readBody func() string)) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	server := New(Config{
		Handler: stepHandler{}, Logger: slog.Default(), MaxConnections: 1000,
		ClientTimeout: testTimeout, StallTimeout: samplingInterval, ShutdownTimeout: testTimeout,
	})
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-result) })
	return func(target string) func() string {
		client := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = client.Close() })
		testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		testutil.RequireValue(io.WriteString(client, "GET "+target+" HTTP/1.1\r\nHost: a\r\n\r\n"))
		return func() string {
			response, err := http.ReadResponse(bufio.NewReader(client), nil)
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			return string(testutil.RequireValue(io.ReadAll(response.Body)))
		}
	}
}

func TestRequestLeavesTheLoopOnlyToWait(t *testing.T) {
	sendRequest := startStepServer(t)
	for target, expected := range map[string]string{"/": "loop;", "/suspend": "loop;loop;", "/stall": "loop;loop;worker;"} {
		if actual := sendRequest(target)(); actual != expected {
			t.Errorf("steps of %s = %q, expected %q", target, actual, expected)
		}
	}
}

func TestWaitingResponsesDoNotHoldTheLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	sendRequest := startStepServer(t)
	readLarge, startedAt := sendRequest("/large"), time.Now()
	const delayedCount = 20
	var readDelayed func() string
	for range delayedCount {
		readDelayed = sendRequest("/delay")
	}
	readDelayed()
	if elapsed := time.Since(startedAt); elapsed < time.Second || elapsed >= delayedCount*time.Second {
		t.Errorf("the last delayed response took %s, expected about 1s", elapsed)
	}
	if body := readLarge(); body != "loop;"+strings.Repeat("x", largeResponseBytes) {
		t.Errorf("the large response has %d bytes and starts with %.10q", len(body), body)
	}
}
