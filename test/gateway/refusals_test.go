package gateway_test

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

// runRace starts second after delay, while first runs.
func runRace(first, second func(), delay time.Duration) {
	var requests sync.WaitGroup
	requests.Go(first)
	time.Sleep(delay)
	second()
	requests.Wait()
}

// sendSigned returns the status of a request for target, which follows the bucket in the URL.
func (t *bucketTest) sendSigned(method, target string, signed, unsigned map[string]string) int {
	t.Helper()
	const payloadHash = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(t.Context(), method, t.cluster.ListEndpoints()[0]+"/"+*t.bucket+target, nil)
	harness.RequireNoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	for name, value := range signed {
		request.Header.Set(name, value)
	}
	key := aws.Credentials{AccessKeyID: t.cluster.AccessKey.ID, SecretAccessKey: t.cluster.AccessKey.Secret}
	harness.RequireNoError(t, v4.NewSigner().SignHTTP(t.Context(), key, request, payloadHash, "s3", "us-east-1", time.Now()))
	for name, value := range unsigned {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, response.Body.Close())
	return response.StatusCode
}

func testRefusedDeleteBucketKeepsUploads(t *bucketTest) {
	for round := range 60 {
		raced := newBucketTest(t.TB, t.cluster)
		uploadID := raced.createUpload()
		t.requireSuccess(raced.uploadPart(uploadID, 1, nil))
		var deleteErr, putErr error
		runRace(
			func() {
				_, deleteErr = t.gateways[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: raced.bucket})
			},
			func() { putErr = t.gateways[1].Put(t.Context(), *raced.bucket, "note", nil) },
			time.Duration(round)*50*time.Microsecond)
		if deleteErr == nil && putErr != nil {
			continue
		}
		t.requireErrorCode(deleteErr, "BucketNotEmpty")
		t.requireTexts("uploads", raced.listUploadIDs(), *uploadID)
		raced.putBody("later", nil)
	}
}

func testSelfCopyRevertsNoWrite(t *bucketTest) {
	t.raceSelfCopyWithPut("/note", func() {})
	t.raceSelfCopyWithPut("/note?versionId=null", func() {})
	setVersioning := func(status types.BucketVersioningStatus) {
		t.requireSuccess(t.gateways[0].PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
			Bucket: t.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
		}))
	}

	// A copy of a noncurrent null version restores it.
	setVersioning(types.BucketVersioningStatusEnabled)
	t.putBody("note", []byte("newest"))
	t.requireSuccess(t.gateways[0].CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: t.bucket, Key: new("note"), CopySource: new(*t.bucket + "/note?versionId=null")}))
	t.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("new"))

	// While versioning is suspended, a write deletes the noncurrent null version.
	setVersioning(types.BucketVersioningStatusSuspended)
	t.raceSelfCopyWithPut("/note?versionId=null", func() {
		setVersioning(types.BucketVersioningStatusEnabled)
		t.putBody("note", nil)
		setVersioning(types.BucketVersioningStatusSuspended)
	})
}

func (t *bucketTest) raceSelfCopyWithPut(source string, beforeRace func()) {
	for round := range 60 {
		t.putBody("note", []byte("old"))
		beforeRace()
		var err error
		runRace(func() { harness.RequireNoError(t, t.gateways[1].Put(t.Context(), *t.bucket, "note", []byte("new"))) }, func() {
			_, err = t.gateways[0].CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: t.bucket, Key: new("note"), CopySource: new(*t.bucket + source), MetadataDirective: types.MetadataDirectiveReplace,
			})
		}, time.Duration(round)*10*time.Microsecond)
		if err != nil {
			t.requireErrorCode(err, "ServiceUnavailable")
		}
		t.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("new"))
	}
}

func testMisaddressedOperationIsRefused(t *bucketTest) {
	if status := t.sendSigned(http.MethodDelete, "/?x-id=DeleteObject", nil, nil); status != http.StatusBadRequest {
		t.Fatalf("DeleteObject without a key: status = %d, expected 400", status)
	}
	t.putBody("note", []byte("body"))
	for target, method := range map[string]string{
		"/note?x-id=AbortMultipartUpload": http.MethodDelete, "/note?uploadId=": http.MethodDelete,
		"/note?x-id=UploadPart": http.MethodPut, "/note?x-id=CopyObject": http.MethodPut,
	} {
		if status := t.sendSigned(method, target, nil, nil); status != http.StatusBadRequest {
			t.Errorf("%s %s: status = %d, expected 400", method, target, status)
		}
	}
	t.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("body"))
}

func testWriteDropsNoCondition(t *bucketTest) {
	const date = "Fri, 01 Jan 2100 00:00:00 GMT"
	t.putBody("note", []byte("body"))
	t.putBody("source", nil)
	for expected, requests := range map[int][]map[string]string{
		http.StatusNotImplemented: {{"If-Modified-Since": date}, {"If-Range": date}, {"X-Amz-If-Match-Initiated-Time": date}, {"X-Amz-Copy-Source-If-Match": "other"}},
		http.StatusBadRequest: {
			{"X-Amz-Copy-Source": *t.bucket + "/source", "X-Amz-Copy-Source-If-Match": ""},
			{"X-Amz-Copy-Source": *t.bucket + "/source", "X-Amz-Copy-Source-If-Modified-Since": "tomorrow"},
		},
	} {
		for _, headers := range requests {
			if status := t.sendSigned(http.MethodPut, "/note", headers, nil); status != expected {
				t.Errorf("PUT with %v: status = %d, expected %d", headers, status, expected)
			}
		}
	}
	key, empty := new("note"), new("")
	entries := []types.ObjectIdentifier{{Key: key, ETag: empty}, {Key: key, VersionId: empty}}
	output, err := t.gateways[0].DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: t.bucket, Delete: &types.Delete{Objects: entries}})
	if err != nil || len(output.Errors) != len(entries) {
		t.Errorf("DeleteObjects with empty elements = %+v, %v, expected an error for each", output, err)
	}
	t.requireBody(0, s3.GetObjectInput{Key: key}, []byte("body"))
}

func testIfRangeKeepsSignedRange(t *bucketTest) {
	etag := *t.putBody("note", []byte("preview, then the rest")).ETag
	signedRange, both := map[string]string{"Range": "bytes=0-6"}, map[string]string{"Range": "bytes=0-6", "If-Range": `"other"`}
	t.requireTexts("statuses", []string{fmt.Sprint(
		t.sendSigned(http.MethodGet, "/note", signedRange, map[string]string{"If-Range": `"other"`}),
		t.sendSigned(http.MethodGet, "/note?Range=bytes%3D0-6", nil, map[string]string{"If-Range": `"other"`}),
		t.sendSigned(http.MethodGet, "/note", signedRange, map[string]string{"If-Range": etag}),
		t.sendSigned(http.MethodGet, "/note", both, nil),
		t.sendSigned(http.MethodGet, "/note", nil, both),
	)}, "412 412 206 200 200")
}

func testCopySourceReadsPlusAsSpace(t *bucketTest) {
	for source, key := range map[string]string{"my+note": "my note", "my%2Bnote": "my+note"} {
		t.putBody(key, []byte(key))
		t.requireSuccess(t.gateways[0].CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: t.bucket, Key: new("copy"), CopySource: new(*t.bucket + "/" + source)}))
		t.requireBody(0, s3.GetObjectInput{Key: new("copy")}, []byte(key))
	}
}
