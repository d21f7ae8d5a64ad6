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

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func (b balancer) dialTLS(t *testing.T) *tls.Conn {
	httpClient, err := b.NewHTTPClient()
	harness.RequireNoError(t, err)
	connection, err := tls.Dial("tcp", b.address, httpClient.Transport.(*http.Transport).TLSClientConfig)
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
	s3Client, metadata := b.newClient(true), map[string]string{}
	for index := range 300 {
		metadata[fmt.Sprint("k", index)] = "v"
	}
	_, err := s3Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("halina"), Key: new("note"), Metadata: metadata, Body: strings.NewReader("text")})
	harness.RequireNoError(t, err)
	head, err := s3Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("halina"), Key: new("note")})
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
	time.Sleep(21 * time.Second) // After two periods of the counter, the silent connections limit nobody.
	for range batchSize {
		b.dialTLS(t)
	}
}

func TestHAProxyRefusesWaitingFeedsBeforeItsConnectionsRunOut(t *testing.T) {
	t.Parallel()
	const waitLimit = 10
	b := startBalancer(startRoutedCluster(t, 1), "conn_cur gt 6000", fmt.Sprint("conn_cur gt ", waitLimit))
	// A gateway answers these unsigned requests with 403.
	checkStatus := func(target string, expected int) error {
		connection := b.dialTLS(t)
		_, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target, b.address)
		harness.RequireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, response.Body.Close())
		if response.StatusCode != expected || response.Close != (expected == http.StatusServiceUnavailable) {
			return fmt.Errorf("GET %s: status = %d and Connection: close = %t, expected %d", target, response.StatusCode, response.Close, expected)
		}
		return nil
	}
	const waitTarget = "/halina?changes=&wait=30s"
	// Idle connections and finished waits do not count.
	for range 3 * waitLimit {
		harness.RequireNoError(t, checkStatus(waitTarget, http.StatusForbidden))
	}
	b.CreateUsers("halina")
	cursor := testutil.RequireValue(b.Client.ListChanges(t.Context(), "halina", client.ChangesRequest{})).Cursor
	device := testutil.RequireValue(client.New(client.Config{
		Endpoints: []string{"https://" + b.address}, AccessKeyID: b.AccessKey.ID, SecretAccessKey: b.AccessKey.Secret,
		HTTPClient: testutil.RequireValue(b.NewHTTPClient()),
	}))
	for range waitLimit {
		go func() {
			_, _ = device.ListChanges(t.Context(), "halina", client.ChangesRequest{Cursor: cursor, Wait: 5 * time.Minute})
		}()
	}
	harness.WaitUntil(t, "a further wait is refused", func() error { return checkStatus(waitTarget, http.StatusServiceUnavailable) })
	harness.RequireNoError(t, checkStatus("/halina?changes=", http.StatusForbidden))
	harness.RequireNoError(t, checkStatus("/_shredstore/v1/erasures/halina?wait=30s", http.StatusForbidden))
}
