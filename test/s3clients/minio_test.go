package s3clients

import (
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/test/harness"
)

func (f *fixture) newMinIOClient(t *testing.T, hasTrailers bool) *minio.Client {
	t.Helper()
	return checkCall(minio.New(f.getAddress(), &minio.Options{
		Creds:  credentials.NewStaticV4(f.cluster.AccessKey.ID, f.cluster.AccessKey.Secret, ""),
		Secure: f.isHTTPS, Transport: f.httpClient.Transport, TrailingHeaders: hasTrailers,
	})).requireSuccess(t)
}

// Over HTTP, minio-go signs each chunk and any trailer.
func testMinIO(t *testing.T, f *fixture) {
	const multipartBytes = 17 << 20
	ctx, client := t.Context(), f.newMinIOClient(t, false)
	f.bucket = new(*f.bucket + "-minio")
	harness.RequireNoError(t, client.MakeBucket(ctx, *f.bucket, minio.MakeBucketOptions{}))
	expectEqual(t, "BucketExists", checkCall(client.BucketExists(ctx, "never-created")).requireSuccess(t), false)

	_, lifecycleErr := client.GetBucketLifecycle(ctx, *f.bucket)
	expectEqual(t, "GetBucketLifecycle", minio.ToErrorResponse(lifecycleErr).Code, "NoSuchLifecycleConfiguration")

	var body []byte
	for _, writer := range []*minio.Client{client, f.newMinIOClient(t, true)} {
		for _, size := range []int{0, noteBytes, photoBytes, multipartBytes} {
			body = generateBytes(size)
			options := minio.PutObjectOptions{UserMetadata: map[string]string{"Camera": "X100"}, UserTags: map[string]string{"a": "b c"}}
			checkCall(writer.PutObject(ctx, *f.bucket, specialKey, bytes.NewReader(body), int64(size), options)).requireSuccess(t)
			expectEqual(t, "Content-Encoding", f.expectObject(t, specialKey, body).ContentEncoding, nil)
			expectContent(t, checkCall(writer.GetObject(ctx, *f.bucket, specialKey, minio.GetObjectOptions{})).requireSuccess(t), body)
		}
	}
	f.expectTags(t, specialKey, "a=b c")
	expectEqual(t, "metadata", checkCall(client.StatObject(ctx, *f.bucket, specialKey, minio.StatObjectOptions{})).requireSuccess(t).UserMetadata["Camera"], "X100")
	link := checkCall(client.PresignedGetObject(ctx, *f.bucket, specialKey, time.Hour, url.Values{"response-content-disposition": {`attachment; filename="a b"`}})).requireSuccess(t)
	expectEqual(t, "presigned download", computeETag(f.sendRequest(t, "GET", link.String(), nil, http.StatusOK)), computeETag(body))

	source := minio.CopySrcOptions{Bucket: *f.bucket, Object: specialKey}
	checkCall(client.CopyObject(ctx, minio.CopyDestOptions{Bucket: *f.bucket, Object: "copied"}, source)).requireSuccess(t)
	f.expectObject(t, "copied", body)
	head := minio.CopySrcOptions{Bucket: *f.bucket, Object: "copied", MatchRange: true, End: noteBytes - 1}
	checkCall(client.ComposeObject(ctx, minio.CopyDestOptions{Bucket: *f.bucket, Object: "joined"}, source, head)).requireSuccess(t)
	f.expectObject(t, "joined", slices.Concat(body, body[:noteBytes]))

	var keys []string
	for object := range client.ListObjects(ctx, *f.bucket, minio.ListObjectsOptions{Recursive: true}) {
		keys = append(keys, checkCall(object.Key, object.Err).requireSuccess(t))
	}
	expectEqual(t, "keys", keys, []string{"copied", "joined", specialKey})
	for failure := range client.RemoveObjects(ctx, *f.bucket, client.ListObjects(ctx, *f.bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}), minio.RemoveObjectsOptions{}) {
		t.Error(failure.Err)
	}
	harness.RequireNoError(t, client.RemoveBucket(ctx, *f.bucket))
}
