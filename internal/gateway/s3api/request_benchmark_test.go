package s3api_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// BenchmarkSmallRequest sends one signed request after another over a socket. The
// client allocates nothing.
func BenchmarkSmallRequest(b *testing.B) {
	body := strings.Repeat("x", 1<<10)
	for method, request := range map[string]struct{ payload, rest, responseEnd string }{
		"PUT": {body, "Content-Type: text/plain\r\nContent-Length: 1024\r\n\r\n" + body, "\r\n\r\n"},
		"GET": {"", "\r\n", body},
	} {
		b.Run(method, func(b *testing.B) {
			server := startServer(b)
			server.putObject(b, "/user/notes/1", body, nil)
			if method == "PUT" {
				server = startServer(b, withPutHook(func(context.Context, model.PutInput) error { return nil }))
			}
			head := sigv4.Request{Method: method, Host: "gateway", Path: "/user/notes/1", PayloadHash: sigv4.HashPayload([]byte(request.payload))}
			message, responseEnd := append(testSigner.AppendRequestHead(nil, head, time.Now()), request.rest...), []byte(request.responseEnd)
			conn, response := server.openConnection(b), make([]byte, 4<<10)
			b.ReportAllocs()
			for b.Loop() {
				_, err := conn.Write(message)
				length := 0
				for err == nil && !bytes.HasSuffix(response[:length], responseEnd) {
					var count int
					count, err = conn.Read(response[length:])
					length += count
				}
				if err != nil || !bytes.HasPrefix(response, []byte("HTTP/1.1 200")) {
					b.Fatalf("response = %q, %v", response[:length], err)
				}
			}
		})
	}
}
