package httpconn

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"
)

var completeResponses = []string{
	"HTTP/1.1 200 OK\r\netag: \"tag\"\r\nCONTENT-LENGTH: 5\r\n\r\nhello",
	"HTTP/1.1 200 OK\r\nETag: \"tag\"\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3;x=y\r\nllo\r\n0\r\n\r\n",
	"HTTP/1.1 200 OK\r\nETag: \"tag\"\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\nTrailer: 1\r\n\r\n",
}

func TestResponseIsCompleteOnlyWithItsLastByte(t *testing.T) {
	for _, text := range completeResponses {
		for length := range len(text) {
			_, err := parseResponse([]byte(text[:length]), false)
			_, errAtEOF := parseResponse([]byte(text[:length]), true)
			if !errors.Is(err, errIncomplete) || !errors.Is(errAtEOF, io.ErrUnexpectedEOF) {
				t.Fatalf("%q: error = %v, and %v at EOF", text[:length], err, errAtEOF)
			}
		}
		response, err := parseResponse([]byte(text), false)
		if err != nil || response.StatusCode != 200 || string(response.ETag) != "tag" || string(response.Body) != "hello" {
			t.Errorf("%q: response = %+v, error = %v", text, response, err)
		}
	}
}

func FuzzParseResponse(f *testing.F) {
	for _, text := range completeResponses {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := parseResponse(bytes.Clone(data), true); errors.Is(err, errIncomplete) {
			t.Error("parser expects more input after EOF")
		}
	})
}

func startEchoServer(t *testing.T) *Endpoint {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch r.URL.Path {
		case "/close":
			w.Header().Set("Connection", "close")
		case "/address":
			body = []byte(r.RemoteAddr)
		case "/abort":
			panic(http.ErrAbortHandler)
		}
		_, _ = w.Write(body)
	}))
	t.Cleanup(server.Close)
	return &Endpoint{URL: url.URL{Scheme: "http", Host: server.Listener.Addr().String()}}
}

func TestExchangesSurvivePartialWritesAndClosedConnections(t *testing.T) {
	endpoint := startEchoServer(t)
	var conn Conn
	defer conn.Close()
	var handler Handler
	multiplexer, err := NewMultiplexer(1, func(index int, response Response, err error) { handler(index, response, err) })
	if err != nil {
		t.Fatal(err)
	}
	defer multiplexer.Close()
	for name, exchange := range map[string]func([]byte) (Response, error){
		"Conn": func(request []byte) (Response, error) {
			return conn.Exchange(endpoint, request, time.Now().Add(time.Minute))
		},
		"Multiplexer": func(request []byte) (response Response, err error) {
			handler = func(_ int, received Response, receiveErr error) { response, err, handler = received, receiveErr, nil }
			for multiplexer.Send(0, endpoint, request); handler != nil; {
				multiplexer.Poll(time.Second)
			}
			return response, err
		},
	} {
		for _, step := range []struct {
			path      string
			bodyBytes int
		}{{"/", 10}, {"/", 12 << 20}, {"/close", 10}, {"/", 0}, {"/abort", 10}, {"/", 10}} {
			body := bytes.Repeat([]byte{'x'}, step.bodyBytes)
			response, err := exchange(fmt.Appendf(nil, "PUT %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", step.path, len(body), body))
			if (err != nil) != (step.path == "/abort") || err == nil && !bytes.Equal(response.Body, body) {
				t.Errorf("%s, %+v: %d body bytes, error = %v", name, step, len(response.Body), err)
			}
		}
		getAddressAfter := func(idleTime time.Duration) string {
			conn.lastUsed, multiplexer.createdAt = conn.lastUsed.Add(-idleTime), multiplexer.createdAt.Add(-idleTime)
			response, err := exchange([]byte("GET /address HTTP/1.1\r\nHost: test\r\n\r\n"))
			if err != nil {
				t.Fatalf("%s after %s: %v", name, idleTime, err)
			}
			return string(response.Body)
		}
		// The gateway's idle timeout is 120 s.
		for idleTime, expectsReuse := range map[time.Duration]bool{time.Minute: true, 110 * time.Second: false} {
			if before, after := getAddressAfter(0), getAddressAfter(idleTime); (before == after) != expectsReuse {
				t.Errorf("%s: local address = %s, and %s after %s, expected reuse = %t", name, before, after, idleTime, expectsReuse)
			}
		}
	}
}
