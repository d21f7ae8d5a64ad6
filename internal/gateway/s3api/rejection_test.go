package s3api_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

func newSigner(accessKeyID string) *sigv4.Signer {
	return sigv4.NewSigner(accessKeyID, s3apitest.Secret, "any-region")
}

// Unless it says otherwise, each call is a PUT of /user/key.
var rejections = []struct {
	name   string
	call   call
	status int
	code   string
}{
	{"unsigned", call{afterSigning: removeSignature}, 403, "AccessDenied"},
	{"wrong secret", call{signer: sigv4.NewSigner(s3apitest.AccessKeyID, "other", "us-east-1")}, 403, "SignatureDoesNotMatch"},
	{"unknown access key", call{signer: newSigner("unknown")}, 403, "InvalidAccessKeyId"},
	{"old signature", call{clockOffset: -20 * time.Minute}, 403, "RequestTimeTooSkewed"},
	{"future signature", call{clockOffset: 20 * time.Minute}, 403, "RequestTimeTooSkewed"},
	{"altered path", call{afterSigning: func(r *http.Request) { r.URL.Path += "2" }}, 403, "SignatureDoesNotMatch"},
	{"altered host", call{afterSigning: func(r *http.Request) { r.Host = "other.localhost" }}, 403, "SignatureDoesNotMatch"},
	{"added parameter", call{afterSigning: func(r *http.Request) { r.URL.RawQuery = "x-amz-meta-a=b" }}, 403, "SignatureDoesNotMatch"},
	{"added header", call{afterSigning: func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }}, 403, "AccessDenied"},
	{"signature version 2", call{afterSigning: func(r *http.Request) { r.Header.Set("Authorization", "AWS a:b") }}, 400, "InvalidRequest"},
	{"write without permission", call{signer: newSigner("read.erase.audit.admin")}, 403, "AccessDenied"},
	{"read without permission", call{method: "GET", signer: newSigner("write.admin")}, 403, "AccessDenied"},
	{"copy without read permission", call{headers: headers{"x-amz-copy-source": "a/b"}, signer: newSigner("write")}, 403, "AccessDenied"},
	{"erase without permission", call{method: "DELETE", target: "/user", signer: newSigner("read.write.audit.admin")}, 403, "AccessDenied"},

	{"wrong payload hash", call{payloadHash: sigv4.HashPayload([]byte("other"))}, 400, "XAmzContentSHA256Mismatch"},
	{"unknown payload mode", call{payloadHash: "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"}, 400, "InvalidArgument"},
	{"wrong MD5", call{headers: headers{"Content-MD5": "AAAAAAAAAAAAAAAAAAAAAA=="}}, 400, "BadDigest"},
	{"malformed MD5", call{headers: headers{"Content-MD5": "AAAA"}}, 400, "InvalidDigest"},
	{"wrong checksum", call{headers: headers{"x-amz-checksum-crc32c": "AAAAAQ=="}}, 400, "BadDigest"},
	{"malformed checksum", call{headers: headers{"x-amz-checksum-sha1": "AAAAAQ=="}}, 400, "InvalidRequest"},
	{"two checksums", call{headers: headers{"x-amz-checksum-crc32": "AAAAAQ==", "x-amz-checksum-crc32c": "AAAAAQ=="}}, 400, "InvalidRequest"},
	{"trailer without chunks", call{headers: headers{"x-amz-trailer": "x-amz-checksum-crc32"}}, 400, "MalformedTrailerError"},
	{"chunks without mode", call{headers: headers{"Content-Encoding": "gzip, aws-chunked"}}, 400, "InvalidRequest"},
	{"chunks without length", call{payloadHash: sigv4.StreamingSigned}, 411, "MissingContentLength"},

	{"upper-case bucket", call{target: "/User/key"}, 400, "InvalidBucketName"},
	{"empty bucket", call{target: "//key"}, 400, "InvalidBucketName"},
	{"long bucket", call{target: "/" + strings.Repeat("b", 64)}, 400, "InvalidBucketName"},
	{"long key", call{target: "/user/" + strings.Repeat("k", 1025)}, 400, "KeyTooLongError"},
	{"key that is not UTF-8", call{target: "/user/%FF"}, 400, "InvalidURI"},
	{"large metadata", call{headers: headers{"x-amz-meta-a": strings.Repeat("v", 2048)}}, 400, "MetadataTooLarge"},
	{"large head", call{headers: headers{"X-Padding": strings.Repeat("v", 20<<10)}}, 400, "RequestHeaderSectionTooLarge"},
	{"repeated tag", call{headers: headers{"x-amz-tagging": "a=1&a=2"}}, 400, "InvalidTag"},
	{"line break in metadata", call{target: "/user/key?x-amz-meta-a=b%0D%0AX-Injected:1"}, 400, "InvalidArgument"},
	{"part number out of range", call{target: "/user/key?uploadId=a&partNumber=10001"}, 400, "InvalidArgument"},
	{"unknown upload", call{target: "/user/key?uploadId=a&partNumber=1"}, 404, "NoSuchUpload"},
	{"repeated version", call{method: "DELETE", target: "/user/key?versionId=a&versionId=b"}, 400, "InvalidArgument"},
	{"repeated Content-Type", call{afterSigning: func(r *http.Request) { r.Header["Content-Type"] = []string{"a/b", "c/d"} }}, 400, "InvalidArgument"},
	{"header that contradicts the query", call{target: "/user/key?x-amz-tagging=a", headers: headers{"x-amz-tagging": "b"}}, 400, "InvalidArgument"},
	{"empty version", call{method: "DELETE", target: "/user/key?versionId="}, 400, "InvalidArgument"},
	{"body that is not XML", call{target: "/user?versioning"}, 400, "MalformedXML"},

	{"ACL subresource", call{target: "/user/key?acl"}, 501, "NotImplemented"},
	{"part number without upload", call{target: "/user/key?partNumber=1"}, 501, "NotImplemented"},
	{"bucket policy", call{method: "DELETE", target: "/user?policy"}, 501, "NotImplemented"},
	{"unknown method", call{method: "PATCH"}, 501, "NotImplemented"},
	{"public ACL", call{headers: headers{"x-amz-acl": "public-read"}}, 501, "NotImplemented"},
	{"public ACL in the query", call{target: "/user/key?x-amz-acl=public-read"}, 501, "NotImplemented"},
	{"KMS encryption", call{headers: headers{"x-amz-server-side-encryption": "aws:kms"}}, 501, "NotImplemented"},
	{"object lock", call{headers: headers{"x-amz-object-lock-mode": "COMPLIANCE"}}, 501, "NotImplemented"},
	{"storage class", call{headers: headers{"x-amz-storage-class": "GLACIER"}}, 501, "NotImplemented"},
	{"partial write", call{headers: headers{"Content-Range": "bytes 0-3/8"}}, 501, "NotImplemented"},
	{"condition on a tag update", call{target: "/user/key?tagging", headers: headers{"If-Match": "*"}}, 501, "NotImplemented"},
	{"grant", call{headers: headers{"x-amz-grant-read": "id=a"}}, 501, "NotImplemented"},
	{"append", call{headers: headers{"x-amz-write-offset-bytes": "0"}}, 501, "NotImplemented"},
	{"customer key", call{method: "GET", headers: headers{"x-amz-server-side-encryption-customer-key": "a"}}, 501, "NotImplemented"},
	{"other owner", call{headers: headers{"x-amz-expected-bucket-owner": "123456789012"}}, 501, "NotImplemented"},
	{"invalid date condition", call{headers: headers{"If-Unmodified-Since": "yesterday"}}, 400, "InvalidArgument"},
	{"empty condition", call{headers: headers{"If-Match": ""}}, 400, "InvalidArgument"},
	{"empty copy source", call{headers: headers{"x-amz-copy-source": ""}}, 400, ""},
	{"session token with a permanent key", call{headers: headers{"x-amz-security-token": "a"}}, 400, "InvalidToken"},
}

func TestRejectedRequestStoresNothing(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for _, rejection := range rejections {
		for _, size := range []int{0, 1024, 300 << 10} {
			t.Run(fmt.Sprintf("%s/%d bytes", rejection.name, size), func(t *testing.T) {
				sent := rejection.call
				sent.method, sent.target, sent.body = cmp.Or(sent.method, "PUT"), cmp.Or(sent.target, "/user/key"), strings.Repeat("x", size)
				server.sendCall(t, sent).expectStatus(t, rejection.status, rejection.code)
			})
		}
	}
	server.expectNoObjects(t)
}

func (s *testServer) expectNoObjects(t *testing.T) {
	t.Helper()
	if count := s.backend.CountObjects(); count != 0 {
		t.Errorf("object count = %d, expected 0", count)
	}
}

func TestBackendErrorsMapToStatuses(t *testing.T) {
	t.Parallel()
	failures := make(chan error, 1)
	var log bytes.Buffer
	server := startServer(t,
		func(config *s3api.Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) },
		withPutHook(func(context.Context, model.PutInput) error {
			if err := <-failures; err != nil {
				return fmt.Errorf("commit: %w", err)
			}
			panic("backend invariant")
		}))
	for _, test := range []struct {
		err    error
		status int
		code   string
	}{
		{wire.ErrErased, 410, "UserErased"},
		{wire.ErrOverloaded, 503, "SlowDown"},
		{wire.ErrUnavailable, 503, "ServiceUnavailable"},
		{&wire.NotLeaderError{}, 503, "ServiceUnavailable"},
		{wire.ErrCorrupt, 503, "ServiceUnavailable"},
		{wire.ErrQuota, 429, "QuotaExceeded"},
		{model.ErrNoSuchBucket, 404, "NoSuchBucket"},
		{errors.New("unclassified failure"), 500, "InternalError"},
		{nil, 500, "InternalError"},
	} {
		failures <- test.err
		sent := call{method: "PUT", target: "/marker/marker", body: "marker", headers: headers{"x-amz-meta-marker": "marker"}}
		server.sendCall(t, sent).expectStatus(t, test.status, test.code)
	}
	server.stop()
	if text := log.String(); strings.Contains(text, "marker") || !strings.Contains(text, "unclassified failure") || !strings.Contains(text, "backend invariant") {
		t.Errorf("log = %s, expected both internal errors and no user data", text)
	}
}
