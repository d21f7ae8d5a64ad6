package gateway_test

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// pausingTransport calls pause between the head and the body of a successful response, and then counts the body's bytes.
type pausingTransport struct {
	pause     func()
	readBytes int64
}

func (p *pausingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK && p.readBytes == 0 {
		p.pause()
		p.readBytes, _ = io.Copy(io.Discard, response.Body) // The gateway may reset the connection.
		p.readBytes++
	}
	return response, err
}

func TestLargeResponseEndsAtTheReceipt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 1})
	expectEnd := func(name string, test *bucketTest, pause func(), send func(api *client.Client)) {
		transport := &pausingTransport{pause: pause}
		send(testutil.RequireValue(client.New(client.Config{
			Endpoints: cluster.ListEndpoints()[:1], HTTPClient: &http.Client{Transport: transport}, AccessKeyID: cluster.AccessKey.ID, SecretAccessKey: cluster.AccessKey.Secret,
		})))
		if transport.readBytes == 0 || transport.readBytes > 2<<20 {
			test.Errorf("%s: %d bytes of about 4 MB arrived after the receipt, expected only those in the sockets", name, transport.readBytes)
		}
	}
	reader := newBucketTest(t, cluster)
	reader.putBody("note", generateBody(64<<10))
	expectEnd("batch", reader, reader.eraseUser, func(api *client.Client) {
		_, _ = api.RunBatch(t.Context(), *reader.bucket, client.BatchRequest{Operations: slices.Repeat([]client.BatchOperation{{Type: client.BatchGet, Key: "note"}}, 45)})
	})

	held := newBucketTest(t, cluster)
	held.putBody("video", generateBody(3<<20))
	cluster.RunCLI("hold", "set", *held.bucket)
	held.deleteVersion("video", nil)
	var version client.HeldVersion
	for listed, err := range cluster.Client.ListHeldVersions(t.Context(), *held.bucket) {
		version = testutil.RequireValue(listed, err)
	}
	releaseAndErase := func() {
		cluster.RunCLI("hold", "release", *held.bucket, "--yes")
		held.eraseUser()
	}
	expectEnd("held version", held, releaseAndErase, func(api *client.Client) {
		_ = api.WriteHeldVersion(t.Context(), *held.bucket, version, io.Discard)
	})
}
