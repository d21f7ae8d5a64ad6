package s3clients

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/test/harness"
)

func testBuckets(t *testing.T, f *fixture) {
	ctx := t.Context()
	expected := []string{*f.bucket}
	for index := range 4 {
		expected = append(expected, *f.createBucket(t, fmt.Sprint(*f.bucket, "_", index)))
	}
	var listed []string
	for pages := s3.NewListBucketsPaginator(f.reader, &s3.ListBucketsInput{Prefix: f.bucket, MaxBuckets: aws.Int32(2)}); pages.HasMorePages(); {
		for _, bucket := range checkCall(pages.NextPage(ctx)).requireSuccess(t).Buckets {
			listed = append(listed, *bucket.Name)
		}
	}
	slices.Sort(listed)
	expectEqual(t, "buckets", listed, expected)
	checkCall(f.reader.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: f.bucket})).requireSuccess(t)
	checkCall(f.reader.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: f.bucket})).requireSuccess(t)
	checkCall(f.reader.Get(ctx, "never-created", "key")).expectCode(t, "NoSuchBucket")
	checkCall(f.reader.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: f.bucket})).expectCode(t, "NotImplemented")

	f.putObject(t, "note", nil)
	checkCall(f.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})).expectCode(t, "BucketNotEmpty")
	checkCall(f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("note")})).requireSuccess(t)
	checkCall(f.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})).requireSuccess(t)
	f.finishBucketDeletion(t, *f.bucket)
}

// finishBucketDeletion requires that the erasure of bucket is scheduled, and brings it forward.
func (f *fixture) finishBucketDeletion(t *testing.T, bucket string) {
	t.Helper()
	if status, err := f.cluster.Client.GetErasure(t.Context(), bucket, 0); err != nil || status.State != "scheduled" {
		t.Fatalf("erasure = %+v, %v, expected a scheduled one", status, err)
	}
	f.cluster.EraseUsers(bucket)
}

func testObjects(t *testing.T, f *fixture) {
	ctx, metadata := t.Context(), map[string]string{"camera": "X100  V", "empty": ""}
	for _, size := range []int{0, 1, noteBytes, 64 << 10, 64<<10 + 1, 1 << 20, photoBytes} {
		body := generateBytes(size)
		written := checkCall(f.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: f.bucket, Key: new(specialKey), Body: bytes.NewReader(body), Metadata: metadata,
			ContentType: new("image/jpeg"), CacheControl: new("max-age=60"), Tagging: new("album=a%20b"),
		})).requireSuccess(t)
		read := f.expectObject(t, specialKey, body)
		expectEqual(t, "headers", aws.ToStringSlice([]*string{written.ETag, read.ETag, read.ContentType, read.CacheControl, read.ContentEncoding}),
			[]string{computeETag(body), computeETag(body), "image/jpeg", "max-age=60", ""})
		expectEqual(t, "metadata", read.Metadata, metadata)
		head := checkCall(f.reader.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: new(specialKey)})).requireSuccess(t)
		expectEqual(t, "ContentLength", *head.ContentLength, int64(size))
		ranged := checkCall(f.reader.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new(specialKey), Range: new(fmt.Sprintf("bytes=%d-%d", size/3, size*3/4))}))
		if size == 0 {
			ranged.expectCode(t, "InvalidRange")
		} else {
			expectContent(t, ranged.requireSuccess(t).Body, body[size/3:size*3/4+1])
		}
		f.expectTags(t, specialKey, "album=a b")
		tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("<&>"), Value: new("ż")}}}
		checkCall(f.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: f.bucket, Key: new(specialKey), Tagging: tagging})).requireSuccess(t)
		f.expectTags(t, specialKey, "<&>=ż")
		checkCall(f.client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: new(specialKey)})).requireSuccess(t)
		f.expectTags(t, specialKey)
		f.expectObject(t, specialKey, body)
	}
	for _, key := range []string{"/leading", "a//b/../c/.", "trailing/", strings.Repeat("ż", 512)} {
		f.putObject(t, key, []byte(key))
		f.expectObject(t, key, []byte(key))
		checkCall(f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})).requireSuccess(t)
		checkCall(f.reader.Get(ctx, *f.bucket, key)).expectCode(t, "NoSuchKey")
	}
}

func (f *fixture) expectTags(t *testing.T, key string, expected ...string) {
	t.Helper()
	var actual []string
	for _, tag := range checkCall(f.reader.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: &key})).requireSuccess(t).TagSet {
		actual = append(actual, *tag.Key+"="+*tag.Value)
	}
	expectEqual(t, "tags", actual, expected)
}

// expectValidatedChecksum requires that the SDK itself verified a download.
func expectValidatedChecksum(t *testing.T, output *s3.GetObjectOutput, algorithm types.ChecksumAlgorithm) {
	t.Helper()
	validation, _ := s3.GetChecksumValidationMetadata(output.ResultMetadata)
	expectEqual(t, "validated checksums", validation.AlgorithmsUsed, []string{string(algorithm)})
}

// The SDK sends checksums as headers over HTTP, and as trailers over HTTPS.
func testChecksums(t *testing.T, f *fixture) {
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		for _, size := range []int{0, noteBytes, photoBytes} {
			body := generateBytes(size)
			checkCall(f.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Body: bytes.NewReader(body), ChecksumAlgorithm: algorithm})).requireSuccess(t)
			expectValidatedChecksum(t, f.expectObject(t, "key", body), algorithm)
		}
	}
}

func testConditionalWrites(t *testing.T, f *fixture) {
	const writerCount = 8
	input := s3.PutObjectInput{Bucket: f.bucket, Key: new("lock"), IfMatch: new(`"absent"`)}
	checkCall(f.client.PutObject(t.Context(), &input)).expectCode(t, "NoSuchKey")
	input.IfMatch, input.IfNoneMatch = nil, new("*")
	for range 3 {
		accepted := make(chan []byte, writerCount)
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				body, attempt := generateBytes(noteBytes), input
				attempt.Body = bytes.NewReader(body)
				if result := checkCall([]harness.S3Client{f.client, f.reader}[index%2].PutObject(t.Context(), &attempt)); result.err == nil {
					accepted <- body
				} else {
					result.expectCode(t, "PreconditionFailed")
				}
			})
		}
		if writers.Wait(); len(accepted) != 1 {
			t.Fatalf("%d of %d conditional writes succeeded, expected 1", len(accepted), writerCount)
		}
		input.IfMatch, input.IfNoneMatch = f.expectObject(t, "lock", <-accepted).ETag, nil
	}
	checkCall(f.reader.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: input.Key, IfNoneMatch: input.IfMatch})).expectCode(t, "NotModified")
	checkCall(f.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: input.Key, IfMatch: new(`"other"`)})).expectCode(t, "PreconditionFailed")
	checkCall(f.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: input.Key, IfMatch: input.IfMatch})).requireSuccess(t)
}

func (f *fixture) formatCopySource(key string) *string {
	return new(string(sigv4.AppendEscapedPath(nil, *f.bucket+"/"+key)))
}

// A copy stays readable after its source's user is erased only if it was
// encrypted again.
func testCopy(t *testing.T, f *fixture) {
	ctx, source := t.Context(), *f
	source.bucket = f.createBucket(t, *f.bucket+"-source")
	bodies := map[string][]byte{"empty": {}, specialKey: generateBytes(noteBytes), "photo": generateBytes(photoBytes)}
	original, replacement := map[string]string{"a": "original"}, map[string]string{"b": "replacement"}
	for key, body := range bodies {
		checkCall(f.client.PutObject(ctx, &s3.PutObjectInput{Bucket: source.bucket, Key: &key, Body: bytes.NewReader(body), Metadata: original, Tagging: new("a=b")})).requireSuccess(t)
		input := &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: source.formatCopySource(key), CopySourceIfMatch: new(`"other"`)}
		checkCall(f.client.CopyObject(ctx, input)).expectCode(t, "PreconditionFailed")
		input.CopySourceIfMatch = new(computeETag(body))
		expectEqual(t, "ETag", *checkCall(f.client.CopyObject(ctx, input)).requireSuccess(t).CopyObjectResult.ETag, computeETag(body))
	}
	f.cluster.EraseUsers(*source.bucket)
	for key, body := range bodies {
		expectEqual(t, "metadata", f.expectObject(t, key, body).Metadata, original)
		input := &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: source.formatCopySource(key)}
		checkCall(f.client.CopyObject(ctx, input)).expectCode(t, "UserErased")
		input.CopySource = f.formatCopySource(key)
		checkCall(f.client.CopyObject(ctx, input)).expectCode(t, "InvalidRequest")
		input.MetadataDirective, input.Metadata = types.MetadataDirectiveReplace, replacement
		checkCall(f.client.CopyObject(ctx, input)).requireSuccess(t)
		expectEqual(t, "metadata", f.expectObject(t, key, body).Metadata, replacement)
		f.expectTags(t, key, "a=b")
	}
}

func testVirtualHosted(t *testing.T, f *fixture) {
	gatewayIP, port, _ := strings.Cut(f.getAddress(), ":")
	transport := f.httpClient.Transport.(*http.Transport).Clone()
	defer transport.CloseIdleConnections()
	if f.isHTTPS {
		transport.TLSClientConfig.ServerName = gatewayIP
	}
	transport.Proxy = nil
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		expectEqual(t, "dialed address", address, *f.bucket+".localhost:"+port)
		return new(net.Dialer).DialContext(ctx, network, f.getAddress())
	}
	f.client = harness.S3Client{Client: s3.New(f.client.Options(), func(options *s3.Options) {
		options.BaseEndpoint = new(strings.Replace(f.endpoint, gatewayIP, "localhost", 1))
		options.HTTPClient = &http.Client{Transport: transport}
	})}
	body := generateBytes(noteBytes)
	f.putObject(t, specialKey, body)
	f.expectObject(t, specialKey, body)
	expectEqual(t, "keys", f.listKeysV2(t, s3.ListObjectsV2Input{}), []string{specialKey})
}
