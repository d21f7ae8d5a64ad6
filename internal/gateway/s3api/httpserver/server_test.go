package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

const (
	testTimeout = time.Minute
	putHead     = "PUT /echo HTTP/1.1\r\nHost: a\r\n"
	chunkedHead = putHead + "Transfer-Encoding: chunked\r\n"
	// nextRequest follows each test's input, and shows whether the connection survived.
	nextRequest = putHead + "Content-Length: 4\r\n\r\nnext"
)

// echoHandler returns the request's body, unless the target selects another response.
type echoHandler struct{}

func (echoHandler) ServeRequest(_ context.Context, request *Request, response *Response) {
	response.Status, response.ContentLength = http.StatusOK, 5
	switch request.Target {
	case "/refuse":
		response.Status = http.StatusServiceUnavailable
	case "/no-content":
		response.Status, response.Body = http.StatusNoContent, append(response.Body, "ignored"...)
	case "/stream":
		response.Stream = io.NopCloser(strings.NewReader("12345")).(Stream)
	case "/short-stream":
		response.Stream = io.NopCloser(strings.NewReader("123")).(Stream)
	case "/line-break":
		response.AddHeader("Name", "value\r\n\r\ninjected")
	default:
		var err error
		if response.Body, err = io.ReadAll(request.Body); err != nil {
			response.Status, response.Body = http.StatusBadRequest, nil
		}
	}
}

func (echoHandler) ServeProtocolError(_ error, response *Response) {
	response.Status = http.StatusBadRequest
}

func startEchoServer(t *testing.T) (address string) {
	t.Helper()
	_, address = startServer(t, echoHandler{})
	return address
}

func startServer(t *testing.T, handler Handler) (_ *Server, address string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := New(Config{
		Handler: handler, Logger: slog.Default(), MaxConnections: 1000,
		ClientTimeout: testTimeout, StallTimeout: testTimeout, ShutdownTimeout: testTimeout,
	})
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return server, listener.Addr().String()
}

// exchangeText sends input in writes of stepBytes, and returns the status and body
// of each response.
func exchangeText(t *testing.T, address, input string, stepBytes int) (responses []string) {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go func() {
		for step := range slices.Chunk([]byte(input), stepBytes) {
			_, _ = socket.Write(step)
		}
		_ = socket.(*net.TCPConn).CloseWrite()
	}()
	reader := bufio.NewReader(socket)
	for method, _, _ := strings.Cut(input, " "); ; method = http.MethodPut {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return responses
		}
		response, err := http.ReadResponse(reader, &http.Request{Method: method})
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		responses = append(responses, fmt.Sprintf("%d%s", response.StatusCode, body))
	}
}

var (
	longText = strings.Repeat("x", 3*readBufferBytes)
	hugeText = strings.Repeat("x", 2*maxDiscardedBytes)
)

func formatBody(body string) string {
	return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)
}

var framingTests = map[string]struct{ input, expected string }{
	"no body":                 {putHead + formatBody(""), "200 200next"},
	"continue without a body": {putHead + "Expect: 100-continue\r\n" + formatBody(""), "100 200 200next"},
	"long body":               {putHead + formatBody(hugeText), "200" + hugeText + " 200next"},
	"long header":             {putHead + "Name: " + longText[:12<<10] + "\r\n" + formatBody("a"), "200a 200next"},
	"many headers":            {putHead + strings.Repeat("Name:\r\n", 100) + formatBody("a"), "200a 200next"},
	"case and spaces":         {putHead + "CONTENT-length:\t 1 \r\n\r\na", "200a 200next"},
	"empty line after a body": {putHead + formatBody("a") + "\r\n", "200a 200next"},
	"chunks and trailers":     {chunkedHead + "\r\n1\r\na\r\n2;x=y\r\nbc\r\n0\r\nName: value\r\n\r\n", "200abc 200next"},
	"continue":                {putHead + "Expect: 100-continue\r\n" + formatBody("a"), "100 200a 200next"},
	"unread body":             {"PUT /refuse HTTP/1.1\r\nHost: a\r\n" + formatBody(nextRequest+longText), "503 200next"},
	"HEAD":                    {"HEAD /stream HTTP/1.1\r\nHost: a\r\n\r\n", "200 200next"},
	"no content":              {"GET /no-content HTTP/1.1\r\nHost: a\r\n\r\n", "204 200next"},
	"stream":                  {"GET /stream HTTP/1.1\r\nHost: a\r\n\r\n", "20012345 200next"},
	"line break in response":  {"GET /line-break HTTP/1.1\r\nHost: a\r\n\r\n", "200 200next"},

	"close":                   {putHead + "Connection: TE, Close\r\n" + formatBody(""), "200"},
	"HTTP/1.0":                {"GET /echo HTTP/1.0\r\n\r\n", "200"},
	"no framing":              {putHead + "\r\n", "200"},
	"refusal before continue": {"PUT /refuse HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n" + formatBody("a"), "503"},
	"long unread body":        {"PUT /refuse HTTP/1.1\r\nHost: a\r\n" + formatBody(hugeText), "503"},
	"unread chunks":           {"PUT /refuse HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "503"},
	"short stream":            {"GET /short-stream HTTP/1.1\r\nHost: a\r\n\r\n", "200123"},

	"chunks and length":   {chunkedHead + "Content-Length: 3\r\n\r\n1\r\na\r\n0\r\n\r\n", "400"},
	"identity coding":     {putHead + "Transfer-Encoding: identity\r\n\r\n", "400"},
	"identity and length": {putHead + "Transfer-Encoding: identity\r\n" + formatBody("a"), "400"},
	"two codings":         {chunkedHead + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "400"},
	"empty length":        {putHead + "Content-Length:\r\n\r\n", "400"},
	"list of lengths":     {putHead + "Content-Length: 1, 1\r\n\r\na", "400"},
	"bare LF in a chunk":  {chunkedHead + "\r\n1\na\r\n0\r\n\r\n", "400"},
	"bare LF in trailers": {chunkedHead + "\r\n0\r\n\n", "400"},
	"other version":       {"GET /echo HTTP/2.0\r\nHost: a\r\n\r\n", "400"},
	"space in target":     {"GET /a b HTTP/1.1\r\nHost: a\r\n\r\n", "400"},
	"only empty lines":    {"\r\n\r\n", "400"},
	"no host":             {"GET /echo HTTP/1.1\r\n\r\n", "400"},
	"two hosts":           {putHead + "Host: b\r\n\r\n", "400"},
	"two lengths":         {putHead + "Content-Length: 0\r\n" + formatBody("a"), "400"},
	"signed length":       {putHead + "Content-Length: +1\r\n\r\na", "400"},
	"overflowing length":  {putHead + "Content-Length: 9223372036854775808\r\n\r\n", "400"},
	"space before colon":  {putHead + "Content-Length : 1\r\n\r\na", "400"},
	"folded header":       {putHead + "Name: a\r\n b: c\r\n\r\n", "400"},
	"bare LF":             {putHead + "Name: a\nContent-Length: 1\r\n\r\na", "400"},
	"bare CR":             {putHead + "Name: a\rContent-Length: 1\r\n\r\na", "400"},
	"other coding":        {putHead + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n", "400"},
	"chunks in HTTP/1.0":  {"PUT /echo HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "400"},
	"invalid chunk":       {chunkedHead + "\r\nz\r\n", "400"},
	"truncated body":      {putHead + "Content-Length: 1000\r\n\r\n", "400"},
	"head too large":      {putHead + "Name: " + longText + longText + "\r\n\r\n", "400"},
}

func TestFraming(t *testing.T) {
	address := startEchoServer(t)
	for name, test := range framingTests {
		input := test.input + nextRequest
		for _, stepBytes := range []int{len(input), len(input)/200 + 1} {
			if actual := strings.Join(exchangeText(t, address, input, stepBytes), " "); actual != test.expected {
				t.Errorf("%s in steps of %d bytes: responses = %.80q, expected %.80q", name, stepBytes, actual, test.expected)
			}
		}
	}
}

// FuzzRequestAgreesWithNetHTTP requires that net/http reads the same headers and
// body from each accepted request, and finds its end at the same byte.
func FuzzRequestAgreesWithNetHTTP(f *testing.F) {
	for _, test := range framingTests {
		if len(test.input) < readBufferBytes {
			f.Add(test.input + "rest")
		}
	}
	f.Fuzz(func(t *testing.T, input string) {
		parsed := &requestState{connection: &connection{mayBlock: true}, stream: new(bytes.Buffer), reader: *bufio.NewReader(strings.NewReader(input))}
		if _, err := parsed.readRequest(); err != nil {
			return
		}
		body, bodyErr := io.ReadAll(&parsed.body)
		// The handler decodes the target and ignores trailers; net/http validates both.
		_, targetErr := url.ParseRequestURI(parsed.request.Target)
		_, declaresTrailer := sigv4.FindField(parsed.request.Headers, "trailer")
		if bodyErr != nil || targetErr != nil || declaresTrailer || parsed.request.Method == http.MethodConnect {
			return
		}
		reader := bufio.NewReader(strings.NewReader(strings.TrimPrefix(input, lineEnd)))
		expected, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatalf("net/http refuses the request: %v", err)
		}
		for _, header := range parsed.request.Headers {
			if values := expected.Header.Values(header.Name); values != nil && !slices.Contains(values, header.Value) {
				t.Errorf("header %s = %q, expected one of %q", header.Name, header.Value, values)
			}
		}
		expectedBody, trailerErr := io.ReadAll(expected.Body)
		rest, _ := io.ReadAll(&parsed.reader)
		expectedRest, _ := io.ReadAll(reader)
		if !bytes.Equal(body, expectedBody) || trailerErr == nil && !bytes.Equal(rest, expectedRest) {
			t.Errorf("body and rest = %q and %q, expected %q and %q", body, rest, expectedBody, expectedRest)
		}
	})
}
