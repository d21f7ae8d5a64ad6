package s3clients

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/harbornote/shredstore/test/harness"
)

// withCorruption sends the request that the SDK has signed, as altered by
// corrupt, and then closes the sending half of the connection. A load balancer would take that for an abort.
func (f *fixture) withCorruption(t *testing.T, corrupt func(request []byte) []byte) func(*s3.Options) {
	sendRequest := func(request *http.Request) (*http.Response, error) {
		var encoded bytes.Buffer
		request.Header.Del("Expect")
		harness.RequireNoError(t, request.Write(&encoded))
		conn := checkCall(net.Dial("tcp", request.URL.Host)).requireSuccess(t)
		if f.isHTTPS {
			conn = tls.Client(conn, &tls.Config{RootCAs: f.httpClient.Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: request.URL.Hostname()})
		}
		t.Cleanup(func() { conn.Close() })
		checkCall(conn.Write(corrupt(encoded.Bytes()))).requireSuccess(t)
		harness.RequireNoError(t, conn.(interface{ CloseWrite() error }).CloseWrite())
		return http.ReadResponse(bufio.NewReader(conn), request)
	}
	return func(options *s3.Options) { options.HTTPClient = smithyhttp.ClientDoFunc(sendRequest) }
}

func testInvalidWritesStoreNothing(t *testing.T, f *fixture) {
	// This distance from a request's end is inside the payload, before any trailer.
	const distanceBytes = 200
	truncateBody := f.withCorruption(t, func(request []byte) []byte { return request[:len(request)-distanceBytes] })
	flipBit := f.withCorruption(t, func(request []byte) []byte {
		request[len(request)-distanceBytes] ^= 1
		return request
	})
	// The SDK signs the payload only over HTTP.
	flippedBitCode := map[bool]string{false: "XAmzContentSHA256Mismatch", true: "BadDigest"}[f.isHTTPS]
	withCredentials := func(id, secret string) func(*s3.Options) {
		return func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(id, secret, "")
		}
	}

	f.putObject(t, "existing", []byte("original"))
	for _, key := range []string{"existing", "new"} {
		for _, size := range []int{noteBytes, photoBytes} {
			putObject := func(input s3.PutObjectInput, options ...func(*s3.Options)) outcome[*s3.PutObjectOutput] {
				input.Bucket, input.Key, input.Body = f.bucket, &key, bytes.NewReader(generateBytes(size))
				// A used client would sign with the key that it has cached for the access key ID.
				return checkCall(f.cluster.NewS3Client(0, options...).PutObject(t.Context(), &input))
			}
			putObject(s3.PutObjectInput{}, withCredentials(f.cluster.AccessKey.ID, "wrong")).expectCode(t, "SignatureDoesNotMatch")
			putObject(s3.PutObjectInput{}, withCredentials("UNKNOWN", "wrong")).expectCode(t, "InvalidAccessKeyId")
			putObject(s3.PutObjectInput{}, truncateBody).expectCode(t, "IncompleteBody")
			putObject(s3.PutObjectInput{}, flipBit).expectCode(t, flippedBitCode)
			putObject(s3.PutObjectInput{ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA==")}).expectCode(t, "BadDigest")
			putObject(s3.PutObjectInput{ChecksumCRC64NVME: new("AAAAAAAAAAA=")}).expectCode(t, "BadDigest")
		}
	}
	f.expectObject(t, "existing", []byte("original"))
	expectEqual(t, "keys", f.listKeysV2(t, s3.ListObjectsV2Input{}), []string{"existing"})
}
