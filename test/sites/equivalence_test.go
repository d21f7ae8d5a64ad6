package sites

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func (b balancer) dialTLS(t *testing.T) *tls.Conn {
	client, err := b.NewHTTPClient()
	harness.RequireNoError(t, err)
	connection, err := tls.Dial("tcp", b.address, client.Transport.(*http.Transport).TLSClientConfig)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestHAProxyClosesTheConnectionAfterARefusedUpload(t *testing.T) {
	t.Parallel()
	b := startBalancer(startRoutedCluster(t, 1))
	for _, framing := range []string{"Content-Length: 100", "Content-Length: 0", "Transfer-Encoding: chunked"} {
		connection := b.dialTLS(t)
		_, err := fmt.Fprintf(connection, "PUT /halina/note HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\n%s\r\n\r\n", b.address, framing)
		harness.RequireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusForbidden || !response.Close {
			t.Errorf("%s: status = %d and Connection: close = %t, expected 403 and true", framing, response.StatusCode, response.Close)
		}
	}
}

func TestHAProxyServesAnObjectWithManyHeaders(t *testing.T) {
	t.Parallel()
	b := startBalancer(startRoutedCluster(t, 1))
	b.CreateUsers("halina")
	client, metadata := b.newClient(true), map[string]string{}
	for index := range 300 {
		metadata[fmt.Sprint("k", index)] = "v"
	}
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("halina"), Key: new("note"), Metadata: metadata, Body: strings.NewReader("text")})
	harness.RequireNoError(t, err)
	head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("halina"), Key: new("note")})
	harness.RequireNoError(t, err)
	if len(head.Metadata) != len(metadata) {
		t.Errorf("the object has %d metadata entries, expected %d", len(head.Metadata), len(metadata))
	}
}

func TestHAProxyBoundsItsUnfinishedHandshakes(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize = 10, 200
	b := startBalancer(startRoutedCluster(t, 1))
	// Finished handshakes do not count.
	for range batchSize {
		b.dialTLS(t)
	}
	isRefused := false
	for batch := 0; batch < batchCount && !isRefused; batch++ {
		var connections []net.Conn
		for range batchSize {
			connection, err := net.Dial("tcp", b.address)
			if isRefused = isRefused || err != nil; err == nil {
				t.Cleanup(func() { _ = connection.Close() })
				connections = append(connections, connection)
			}
		}
		for _, connection := range connections {
			harness.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(5*time.Millisecond)))
			_, err := io.ReadFull(connection, make([]byte, 1))
			isRefused = isRefused || !errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
	if !isRefused {
		t.Errorf("HAProxy keeps %d unfinished handshakes, expected it to refuse some", batchCount*batchSize)
	}
	harness.WaitUntil(t, "a new client is served beside the unfinished handshakes", func() error {
		_, err := b.newClient(true).ListBuckets(t.Context(), &s3.ListBucketsInput{})
		return err
	})
}

func TestHAProxyRefusesWaitingFeedsBeforeItsConnectionsRunOut(t *testing.T) {
	t.Parallel()
	const waitLimit = 10
	b := startBalancer(startRoutedCluster(t, 1), "fe_conn gt 6000", fmt.Sprint("fe_conn gt ", waitLimit))
	requireStatus := func(target string, expected int) {
		t.Helper()
		connection := b.dialTLS(t)
		_, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target, b.address)
		harness.RequireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, response.Body.Close())
		if response.StatusCode != expected || response.Close != (expected == http.StatusServiceUnavailable) {
			t.Errorf("GET %s: status = %d and Connection: close = %t, expected %d", target, response.StatusCode, response.Close, expected)
		}
	}
	// A gateway answers these unsigned requests with 403.
	requireStatus("/halina?changes=&wait=30s", http.StatusForbidden)
	for range waitLimit {
		b.dialTLS(t)
	}
	requireStatus("/halina?changes=&wait=30s", http.StatusServiceUnavailable)
	requireStatus("/halina?changes=", http.StatusForbidden)
	requireStatus("/_shredstore/v1/erasures/halina?wait=30s", http.StatusForbidden)
}
