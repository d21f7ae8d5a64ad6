package node

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestMetricsPortClosesLeakedConnections(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	server := newMetricsServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	var readers []*bufio.Reader
	for range maxMetricsConnections + 1 {
		connection := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
		defer connection.Close()
		testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(metricsIdleTimeout/2)))
		testutil.RequireValue(io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"))
		readers = append(readers, bufio.NewReader(connection))
		response, err := http.ReadResponse(readers[len(readers)-1], nil)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
	}
	if _, err := readers[0].ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("ReadByte() on the oldest connection = %v, expected its closure", err)
	}
}
