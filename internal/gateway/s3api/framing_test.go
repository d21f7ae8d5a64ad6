package s3api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func TestInvalidFramingChangesNothing(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	server.putObject(t, "/user/key", "original", nil)
	smuggled := string(testSigner.AppendRequestHead(nil, sigv4.Request{
		Method: "PUT", Host: "gateway", Path: "/user/key", PayloadHash: sigv4.UnsignedPayload,
	}, time.Now())) + emptyLength + "\r\n"
	for _, test := range []struct {
		name, lines, body string
		status            int
		code              string
	}{
		{"no length and no body", "", "", 411, "MissingContentLength"},
		{"no length", "", "body", 411, "MissingContentLength"},
		{"no length, with a request as the body", "", smuggled, 411, "MissingContentLength"},
		{"no length, with Expect", "Expect: 100-continue\r\n", "body", 411, "MissingContentLength"},
		{"identity coding", "Transfer-Encoding: identity\r\n", smuggled, 400, "BadRequest"},
		{"identity coding and a length", "Transfer-Encoding: identity\r\n" + emptyLength, smuggled, 400, "BadRequest"},
		{"chunks and a length", "Transfer-Encoding: chunked\r\nContent-Length: 5\r\n", "0\r\n\r\n", 400, "BadRequest"},
		{"length in a folded line", "Name: value\r\n Content-Length: 4\r\n", "body", 400, "BadRequest"},
		{"length after a bare LF", "Name: value\n" + emptyLength, "body", 400, "BadRequest"},
		{"no body byte", "Content-Length: 100\r\n", "", 400, "IncompleteBody"},
		{"truncated small body", "Content-Length: 100\r\n", "partial", 400, "IncompleteBody"},
		{"truncated large body", largeLength, strings.Repeat("x", 512<<10), 400, "IncompleteBody"},
		{"unknown length", "Transfer-Encoding: chunked\r\n", "1\r\nx\r\n0\r\n\r\n", 411, "MissingContentLength"},
		{"over 5 GiB", "Content-Length: 5368709121\r\n", "x", 400, "EntityTooLarge"},
		{"two lengths", "Content-Length: 1\r\nContent-Length: 2\r\n", "xx", 400, "BadRequest"},
	} {
		t.Run(test.name, func(t *testing.T) {
			conn := server.openConnection(t)
			conn.sendHead(t, "PUT", "/user/key", test.lines)
			conn.sendText(t, test.body)
			if err := conn.CloseWrite(); err != nil {
				t.Fatal(err)
			}
			conn.receiveReply(t).expectStatus(t, test.status, test.code).expectHeaders(t, headers{"Connection": "close"})
			if rest, err := io.ReadAll(conn.reader); len(rest) > 0 || err != nil {
				t.Errorf("after the response: %.100q and error %v, expected the end of the connection", rest, err)
			}
			server.sendCall(t, call{method: "GET", target: "/user/key"}).expectBody(t, "original")
		})
	}
}

func TestCopyWithBodyIsRefused(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	server.putObject(t, "/user/source", "source", nil)
	server.sendCall(t, call{method: "PUT", target: "/user/key", body: "body", headers: headers{"x-amz-copy-source": "user/source"}}).
		expectStatus(t, 400, "InvalidRequest")
}

func TestContinueFollowsAuthentication(t *testing.T) {
	t.Parallel()
	const lines = "Expect: 100-continue\r\nContent-Length: 4\r\n"
	server := startServer(t)
	unsigned := server.openConnection(t)
	unsigned.sendText(t, "PUT /user/key HTTP/1.1\r\nHost: gateway\r\n"+lines+"\r\n")
	unsigned.receiveReply(t).expectStatus(t, 403, "AccessDenied").expectHeaders(t, headers{"Connection": "close"})

	signed := server.openConnection(t)
	signed.sendHead(t, "PUT", "/user/key", lines)
	signed.receiveReply(t).expectStatus(t, 100, "")
	signed.sendText(t, "body")
	signed.receiveReply(t).expectStatus(t, 200, "")
}

// The client takes longer than ClientTimeout to drain a third of the send buffer.
func TestSlowSteadyDownloadContinues(t *testing.T) {
	t.Parallel()
	const stepBytes, stepInterval, stepCount = 16 << 10, 100 * time.Millisecond, 40
	server := startServer(t, withLimits(s3api.Limits{ClientTimeout: time.Second}))
	body := strings.Repeat("x", 21<<20)
	server.putObject(t, "/user/key", body, nil)
	conn := server.openConnection(t)
	conn.sendHead(t, "GET", "/user/key", "")
	response, err := http.ReadResponse(conn.reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for range stepCount {
		if _, err := io.CopyN(io.Discard, response.Body, stepBytes); err != nil {
			t.Fatal(err)
		}
		time.Sleep(stepInterval)
	}
	readReply(t, response).expectBody(t, body[stepCount*stepBytes:])
}
