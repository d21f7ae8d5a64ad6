package gateway_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func testDeleteBucketRacesPut(t *bucketTest) {
	for round := range 20 {
		raced := newBucketTest(t.TB, t.cluster)
		var putErr error
		var writer sync.WaitGroup
		writer.Go(func() {
			time.Sleep(time.Duration(round) * 200 * time.Microsecond)
			putErr = t.gateways[1].Put(t.Context(), *raced.bucket, "note", []byte("body"))
		})
		_, deleteErr := t.gateways[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: raced.bucket})
		if writer.Wait(); putErr != nil {
			harness.RequireNoError(t, deleteErr)
			continue
		}
		t.requireErrorCode(deleteErr, "BucketNotEmpty")
		raced.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("body"))
	}
}

func testDeleteBucketOverQuota(t *bucketTest) {
	key, err := t.cluster.Client.CreateAccessKey(t.Context(), client.CreateAccessKeyRequest{Permissions: []string{"erase"}, DailyErasureQuota: new(uint64(1))})
	harness.RequireNoError(t, err)
	deleteBucket := func(bucket *string) error {
		_, err := t.gateways[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: bucket}, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "")
		})
		return err
	}
	withinQuota := newBucketTest(t.TB, t.cluster).bucket
	harness.WaitUntil(t, "the access key is valid", func() error { return deleteBucket(withinQuota) })
	uploadID := t.createUpload()
	t.requireErrorCode(deleteBucket(t.bucket), "QuotaExceeded")
	t.requireTexts("uploads after the refusal", t.listUploadIDs(), *uploadID)
	for _, gateway := range t.gateways {
		harness.RequireNoError(t, gateway.Put(t.Context(), *t.bucket, "note", []byte("the bucket is open again")))
	}

	harness.RequireNoError(t, t.cluster.Client.RevokeAccessKey(t.Context(), key.ID))
	harness.WaitUntil(t, "the access key is refused", func() error {
		if code := harness.GetErrorCode(deleteBucket(t.bucket)); code != "InvalidAccessKeyId" {
			return fmt.Errorf("error code is %q", code)
		}
		return nil
	})
}

func testErasureAbortsDownload(t *bucketTest) {
	const size = 64 << 20 // More than the socket buffers hold.
	harness.RequireNoError(t, t.gateways[0].Put(t.Context(), *t.bucket, "video", make([]byte, size)))
	output, err := t.gateways[1].GetObject(t.Context(), &s3.GetObjectInput{Bucket: t.bucket, Key: new("video")})
	harness.RequireNoError(t, err)
	defer output.Body.Close()
	t.eraseUser()
	if count, err := io.Copy(io.Discard, output.Body); err == nil || count == size {
		t.Fatalf("read %d of %d bytes after the receipt, with error %v", count, size, err)
	}
}

func testErasureAbortsUpload(t *bucketTest) {
	presigned, err := s3.NewPresignClient(t.gateways[1].Client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: new("photo")})
	harness.RequireNoError(t, err)
	target, err := url.Parse(presigned.URL)
	harness.RequireNoError(t, err)
	connection, err := net.Dial("tcp", target.Host)
	harness.RequireNoError(t, err)
	defer connection.Close()
	t.requireSuccess(fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n", target.RequestURI(), target.Host, 4<<20))
	t.requireSuccess(connection.Write(make([]byte, 2<<20)))

	t.eraseUser()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusGone {
		t.Fatalf("the stalled upload got status %d, expected 410", response.StatusCode)
	}
}

func testInvalidAdminInput(t *bucketTest) {
	for name, request := range map[string]client.Request{
		"no users":        {Method: http.MethodPost, Path: "users", Body: client.UsersRequest{}},
		"too many users":  {Method: http.MethodPost, Path: "users", Body: client.UsersRequest{Users: make([]string, client.MaxBatchUsers+1)}},
		"invalid user ID": {Method: http.MethodPost, Path: "erasures", Body: client.UsersRequest{Users: []string{*t.bucket, "Halina"}}},
		"invalid wait":    {Method: http.MethodGet, Path: "erasures/halina", Query: url.Values{"wait": {"30"}}},
		"no permissions":  {Method: http.MethodPost, Path: "access-keys", Body: client.CreateAccessKeyRequest{}},
	} {
		if err := t.cluster.Client.Call(t.Context(), request, nil); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: error = %v, expected ErrInvalid", name, err)
		}
	}
	if _, err := t.cluster.Client.GetErasure(t.Context(), *t.bucket, 0); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("after a refused batch: error = %v, expected ErrNotFound", err)
	}
}
