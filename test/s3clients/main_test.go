// Package s3clients runs unmodified S3 clients, at their default settings,
// against clusters of real processes.
package s3clients

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	noteBytes    = 1 << 10
	photoBytes   = 2<<20 + 17
	minPartBytes = 5 << 20
	// specialKey has characters that need escaping in URLs or in XML.
	specialKey = "notes/żółw 100%+<a>&\"b\"'=?#;.txt"
)

func TestMain(m *testing.M) { harness.Main(m) }

var scenarios = map[string]func(*testing.T, *fixture){
	"SDK/Buckets":            testBuckets,
	"SDK/Objects":            testObjects,
	"SDK/Checksums":          testChecksums,
	"SDK/ConditionalWrites":  testConditionalWrites,
	"SDK/Copy":               testCopy,
	"SDK/Listings":           testListings,
	"SDK/Versioning":         testVersioning,
	"SDK/Multipart":          testMultipart,
	"SDK/MultipartChecksums": testMultipartChecksums,
	"SDK/VirtualHosted":      testVirtualHosted,
	"SDK/InvalidWrites":      testInvalidWritesStoreNothing,
	"SDK/Erasure":            testErasureEndsAllAccess,
	"SDK/ReplyHeaders":       testReplyHeaders,
	"SDK/ConditionalDeletes": testConditionalDeletes,
	"SDK/ObjectAttributes":   testObjectAttributes,
	"JavaScript":             testJavaScript,
	"Chromium":               testBrowser,
	"s3fs":                   testS3FS,
	"minio-go":               testMinIO,
	"AWSCLI":                 testAWSCLI,
	"boto3":                  testBoto3,
	"rclone":                 testRclone,
}

func TestHTTP(t *testing.T)    { runScenarios(t, false, getGatewayURL) }
func TestHTTPS(t *testing.T)   { runScenarios(t, true, getGatewayURL) }
func TestHAProxy(t *testing.T) { runScenarios(t, true, startHAProxy) }

func getGatewayURL(cluster *harness.Cluster) string {
	return cluster.ListNodes(wire.RoleGateway)[0].S3URL
}

func startHAProxy(cluster *harness.Cluster) string { return cluster.StartHAProxy("localhost") }

// fixture is a shared cluster and a bucket of one scenario's own.
type fixture struct {
	cluster *harness.Cluster
	isHTTPS bool
	// client and endpoint use the first gateway or HAProxy, and reader uses the second gateway.
	client, reader harness.S3Client
	endpoint       string
	httpClient     *http.Client
	bucket         *string
}

func runScenarios(t *testing.T, isHTTPS bool, getEndpoint func(*harness.Cluster) string) {
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, HTTPS: isHTTPS})
	httpClient, err := cluster.NewHTTPClient()
	harness.RequireNoError(t, err)
	endpoint := getEndpoint(cluster)
	shared := fixture{
		cluster: cluster, isHTTPS: isHTTPS, endpoint: endpoint, httpClient: httpClient, reader: cluster.NewS3Client(1),
		client: cluster.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = &endpoint }),
	}
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := shared
			f.bucket = f.createBucket(t, "user-"+strings.ToLower(rand.Text()))
			scenario(t, &f)
		})
	}
}

// outcome holds the results of a call, so that they can be checked inline.
type outcome[Value any] struct {
	value Value
	err   error
}

func checkCall[Value any](value Value, err error) outcome[Value] { return outcome[Value]{value, err} }

func (o outcome[Value]) requireSuccess(t *testing.T) Value {
	t.Helper()
	harness.RequireNoError(t, o.err)
	return o.value
}

func (o outcome[Value]) expectCode(t *testing.T, code string) {
	t.Helper()
	if harness.GetErrorCode(o.err) != code {
		t.Errorf("error = %v, expected code %s", o.err, code)
	}
}

func expectEqual[Value any](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s = %.1000s, expected %.1000s", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func computeETag(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

func expectContent(t *testing.T, body io.ReadCloser, expected []byte) {
	t.Helper()
	defer body.Close()
	if actual := checkCall(io.ReadAll(body)).requireSuccess(t); !bytes.Equal(actual, expected) {
		t.Errorf("content = %.60q (%d bytes), expected %.60q (%d bytes)", actual, len(actual), expected, len(expected))
	}
}

func (f *fixture) createBucket(t *testing.T, name string) *string {
	t.Helper()
	checkCall(f.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})).requireSuccess(t)
	return &name
}

func (f *fixture) putObject(t *testing.T, key string, body []byte) *s3.PutObjectOutput {
	t.Helper()
	return checkCall(f.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(body)})).requireSuccess(t)
}

// expectObject reads through the gateway that did not write.
func (f *fixture) expectObject(t *testing.T, key string, expected []byte) *s3.GetObjectOutput {
	t.Helper()
	output := checkCall(f.reader.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})).requireSuccess(t)
	expectContent(t, output.Body, expected)
	return output
}

// sendRequest sends a request without an S3 client, as a browser would.
func (f *fixture) sendRequest(t *testing.T, method, url string, body []byte, expectedStatus int) []byte {
	t.Helper()
	request := checkCall(http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))).requireSuccess(t)
	response, err := f.httpClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	received := checkCall(io.ReadAll(response.Body)).requireSuccess(t)
	if response.StatusCode != expectedStatus {
		t.Fatalf("%s %s = %d %.500s, expected status %d", method, url, response.StatusCode, received, expectedStatus)
	}
	return received
}

func (f *fixture) getAddress() string {
	_, address, _ := strings.Cut(f.endpoint, "://")
	return address
}
