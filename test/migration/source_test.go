// Package migration_test runs `shredstore migrate` from MinIO into a real cluster.
package migration_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

const sourceBucket, sourceAccessKey = "app-data", "migration-test"

var sourceSecretKey = rand.Text()

func TestMain(m *testing.M) {
	_ = os.Setenv("SHREDSTORE_SOURCE_ACCESS_KEY_ID", sourceAccessKey)
	_ = os.Setenv("SHREDSTORE_SOURCE_SECRET_ACCESS_KEY", sourceSecretKey)
	harness.Main(m)
}

type fixture struct {
	*testing.T
	cluster        *harness.Cluster
	source, target harness.S3Client
	// endpoint is the URL from which the command reads the source.
	endpoint string
	// alterResponse, if set, sees each response that passes the proxy.
	alterResponse atomic.Pointer[func(*http.Response)]
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{T: t, cluster: harness.Start(t, harness.Options{KeyNodeCount: 3})}
	f.endpoint = "http://" + harness.StartMinIO(t, sourceAccessKey, sourceSecretKey, sourceBucket)
	f.target = f.cluster.NewS3Client(0, func(options *s3.Options) { options.DisableLogOutputChecksumValidationSkipped = true })
	f.source = harness.S3Client{Client: s3.New(s3.Options{
		BaseEndpoint: new(f.endpoint), Region: harness.MinIORegion, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(sourceAccessKey, sourceSecretKey, ""),
	})}
	return f
}

// insertProxy makes the command read the source through f.alterResponse.
func (f *fixture) insertProxy() {
	address, err := url.Parse(f.endpoint)
	harness.RequireNoError(f, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.Transport = &http.Transport{DisableCompression: true}
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if alter := f.alterResponse.Load(); alter != nil { //nolint:bodyclose // This is a function, not a response.
			(*alter)(response)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	f.Cleanup(server.Close)
	f.endpoint = server.URL
}

func (f *fixture) listArguments(flags ...string) []string {
	return append([]string{"migrate", "--json", fmt.Sprintf("s3://%s/users?endpoint=%s&region=%s", sourceBucket, f.endpoint, harness.MinIORegion)}, flags...)
}

// expectMigration ignores expected.CopiedBytes.
func (f *fixture) expectMigration(expected migration.Result, flags ...string) {
	f.Helper()
	outcome := f.cluster.TryCLI(f.listArguments(flags...)...)
	var actual migration.Result
	err := json.Unmarshal([]byte(outcome.Stdout), &actual)
	if actual.CopiedBytes = 0; err != nil || actual != expected || (outcome.ExitCode == 0) != (expected.Problems == 0) {
		f.Fatalf("migrate %q = %+v, expected %+v", flags, outcome, expected)
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (f *fixture) putSource(key string, body []byte) error {
	_, err := f.source.PutObject(f.Context(), &s3.PutObjectInput{
		Bucket: new(sourceBucket), Key: new("users/" + key), Body: bytes.NewReader(body), Tagging: new("album=summer%202026&shared=no"),
		ContentType: new("image/jpeg"), CacheControl: new("private"), ContentEncoding: new("gzip"), Metadata: map[string]string{"camera": "X 100"},
	})
	return err
}

func (f *fixture) putSourceParts(key string, sizes ...int) {
	bucket, key := new(sourceBucket), "users/"+key
	created, err := f.source.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key, Tagging: new("a=b"), Metadata: map[string]string{"c": "d"}})
	harness.RequireNoError(f, err)
	var parts types.CompletedMultipartUpload
	for index, size := range sizes {
		number := new(int32(index + 1))
		part, err := f.source.UploadPart(f.Context(), &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: created.UploadId, PartNumber: number, Body: bytes.NewReader(generateBytes(size))})
		harness.RequireNoError(f, err)
		parts.Parts = append(parts.Parts, types.CompletedPart{ETag: part.ETag, PartNumber: number})
	}
	_, err = f.source.CompleteMultipartUpload(f.Context(), &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: created.UploadId, MultipartUpload: &parts})
	harness.RequireNoError(f, err)
}

// readObject returns everything about an object that a migration must keep.
func (f *fixture) readObject(reader harness.S3Client, bucket, key string) []any {
	f.Helper()
	object, err := reader.GetObject(f.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	harness.RequireNoError(f, err)
	defer object.Body.Close()
	body, err := io.ReadAll(object.Body)
	harness.RequireNoError(f, err)
	tagging, err := reader.GetObjectTagging(f.Context(), &s3.GetObjectTaggingInput{Bucket: &bucket, Key: &key})
	harness.RequireNoError(f, err)
	tags := map[string]string{}
	for _, tag := range tagging.TagSet {
		tags[*tag.Key] = *tag.Value
	}
	return []any{object.ETag, object.ContentType, object.CacheControl, object.ContentEncoding, object.Metadata, tags, body}
}

func (f *fixture) expectCopy(sourceName, userID, name string) {
	f.Helper()
	if original, copied := f.readObject(f.source, sourceBucket, "users/"+sourceName+"/"+name), f.readObject(f.target, userID, name); !reflect.DeepEqual(original, copied) {
		f.Fatalf("%s of %s = %.500s, expected %.500s", name, userID, fmt.Sprint(copied), fmt.Sprint(original))
	}
}
