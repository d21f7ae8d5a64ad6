package gateway_test

import (
	"bytes"
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func newPut(key, body string) client.BatchOperation {
	return client.BatchOperation{Type: client.BatchPut, Key: key, Body: []byte(body)}
}

func newGet(key string) client.BatchOperation {
	return client.BatchOperation{Type: client.BatchGet, Key: key}
}

func newRename(source, key string) client.BatchOperation {
	return client.BatchOperation{Type: client.BatchRename, Key: key, Source: source}
}

func computeETag(body string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(body))) }

func (t *bucketTest) runBatch(token string, operations ...client.BatchOperation) ([]client.BatchResult, error) {
	return t.cluster.Client.RunBatch(t.Context(), *t.bucket, client.BatchRequest{Operations: operations, IdempotencyToken: token})
}

// requireBatchResponse sends body as it is, and expects a response with expectedStatus that contains expectedText.
func (t *bucketTest) requireBatchResponse(key aws.Credentials, body string, expectedStatus int, expectedText string) {
	t.Helper()
	target, payloadHash := t.cluster.ListEndpoints()[0]+"/"+*t.bucket+"?batch=", sigv4.HashPayload([]byte(body))
	request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPost, target, strings.NewReader(body)))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	harness.RequireNoError(t, v4.NewSigner().SignHTTP(t.Context(), key, request, payloadHash, "s3", client.DefaultRegion, time.Now()))
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	if text := testutil.RequireValue(io.ReadAll(response.Body)); response.StatusCode != expectedStatus || !bytes.Contains(text, []byte(expectedText)) {
		t.Errorf("%.200s: response = %d %.300s, expected %d with %q", body, response.StatusCode, text, expectedStatus, expectedText)
	}
}

func encodeBatch(operations ...client.BatchOperation) string {
	return string(testutil.RequireValue(json.Marshal(client.BatchRequest{Operations: operations})))
}

func testBatchAppliesAllOrNothing(t *bucketTest) {
	photo, device := generateBody(3<<20), &harness.Device{UserID: *t.bucket}
	photoETag := *t.putBody("staged", photo).ETag
	t.putBody("index", []byte("old"))
	t.putBody("draft", []byte("draft"))
	t.requireSuccess(device.Synchronize(t.Context(), t.cluster.Client))
	note := newPut("note \"ż\"", "text")
	note.ContentType, note.Metadata, note.IfNoneMatch = "text/plain", map[string]string{"Title": "sea"}, "*"
	operations := []client.BatchOperation{
		note, newPut("index", "new"), newGet("index"), newGet("absent"), newGet("staged"), newRename("staged", "photo"),
		{Type: client.BatchDelete, Key: "draft"}, {Type: client.BatchCheck, Key: "draft", IfMatch: computeETag("other")},
	}
	if _, err := t.runBatch("", operations...); !errors.Is(err, client.ErrPreconditionFailed) {
		t.Fatalf("error = %v, expected ErrPreconditionFailed", err)
	}
	if _, err := t.runBatch("", note, newRename("absent", "photo")); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("error = %v, expected ErrNotFound", err)
	}
	t.requireTexts("keys after the refusals", t.listKeys(), "draft", "index", "staged")

	operations[len(operations)-1].IfMatch = computeETag("draft")
	expected := []client.BatchResult{
		{Key: note.Key, ETag: computeETag("text")}, {Key: "index", ETag: computeETag("new")},
		{Key: "index", ETag: computeETag("old"), Body: []byte("old"), ContentType: "application/octet-stream", Metadata: map[string]string{}},
		{Key: "absent", Error: "NoSuchKey"}, {Key: "staged", ETag: photoETag, Error: "EntityTooLarge"}, {Key: "photo", ETag: photoETag},
		{Key: "draft"}, {Key: "draft", ETag: computeETag("draft")},
	}
	for range 2 { // The retry gets the first response, although its conditions no longer hold.
		results := testutil.RequireValue(t.runBatch("save-1", operations...))
		if !reflect.DeepEqual(results, expected) {
			t.Errorf("results = %+v, expected %+v", results, expected)
		}
	}
	if _, err := t.runBatch("save-1", newPut("index", "other")); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("error for a reused token = %v, expected ErrInvalid", err)
	}
	t.requireTexts("keys", t.listKeys(), "index", note.Key, "photo")
	t.requireBody(1, s3.GetObjectInput{Key: new("photo")}, photo)
	t.requireBody(1, s3.GetObjectInput{Key: new("index")}, []byte("new"))
	changes := testutil.RequireValue(device.Synchronize(t.Context(), t.cluster.Client))
	if saved := device.Objects[note.Key]; len(changes) != 5 || saved.ContentType != "text/plain" || saved.Metadata["title"] != "sea" {
		t.Errorf("changes = %+v, expected 5 with the headers of the note", changes)
	}
	t.eraseUser()
	if _, err := t.runBatch("save-1", operations...); !errors.Is(err, client.ErrErased) {
		t.Errorf("error after the receipt = %v, expected ErrErased", err)
	}
}

func testBatchGetsSmallMultipartObject(t *bucketTest) {
	completion := t.prepareCompletion()
	t.requireSuccess(t.gateways[0].CompleteMultipartUpload(t.Context(), completion))
	result := testutil.RequireValue(t.runBatch("", newGet(*completion.Key)))[0]
	t.requireBody(0, s3.GetObjectInput{Key: completion.Key}, result.Body)
}

func testConcurrentAttemptsOfABatchApplyOnce(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	const roundCount = 20
	t.putBody("0", nil)
	for round := range roundCount {
		t.runConcurrently(8, func(int) error {
			return getError(t.runBatch(fmt.Sprint("token-", round), newRename(strconv.Itoa(round), strconv.Itoa(round+1)), newPut("log", "entry")))
		})
	}
	listing := testutil.RequireValue(t.gateways[1].ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: t.bucket, Prefix: new("log")}))
	if len(listing.Versions) != roundCount {
		t.Errorf("the log has %d versions, expected %d", len(listing.Versions), roundCount)
	}
}

// The two keys are far apart in the batch, so that they are read at different times.
func testBatchOfGetsReadsOneSnapshot(t *bucketTest) {
	t.putBody("left", nil)
	gets := slices.Repeat([]client.BatchOperation{newGet("right")}, 100)
	for index := range len(gets) - 1 {
		gets[index].Key = fmt.Sprint("absent-", index)
	}
	gets[0].Key = "left"
	var isFinished atomic.Bool
	t.runConcurrently(3, func(index int) error {
		if index == 0 {
			defer isFinished.Store(true)
			for keys, count := []string{"left", "right"}, 0; count < 200; count++ {
				if _, err := t.runBatch("", newRename(keys[count%2], keys[1-count%2])); err != nil {
					return err
				}
			}
		}
		for index > 0 && !isFinished.Load() {
			if results, err := t.runBatch("", gets...); err != nil {
				return err
			} else if left, right := results[0], results[len(gets)-1]; left.Error == right.Error {
				return fmt.Errorf("results = %+v and %+v, expected the object under exactly one key", left, right)
			}
		}
		return nil
	})
}

func testBatchRefusesBadInput(t *bucketTest) {
	key, largest := t.getAdminKey(), strings.Repeat("x", 64<<10)
	t.requireSuccess(t.runBatch("", newPut("largest", largest)))
	for operation, expectedText := range map[string]string{
		`{"type":"move","key":"a"}`:                                                        "Operation 2: type",
		`{"type":"put"}`:                                                                   "key is empty",
		`{"type":"put","key":"a","if_matches":"*"}`:                                        "if_matches",
		`{"type":"put","key":"a","if_match":""}`:                                           "must not be empty",
		`{"type":"put","key":"a","body":"not base64"}`:                                     "base64",
		`{"type":"put","key":"a\ud800"}`:                                                   "surrogate",
		"{\"type\":\"put\",\"key\":\"a\xff\"}":                                             "UTF-8",
		`{"type":"put","key":"a","metadata":{"a":"b\r\nc: d"}}`:                            "control character",
		`{"type":"put","key":"a","metadata":{"a":"1","A":"2"}}`:                            "only in case",
		`{"type":"delete","key":"first"}`:                                                  "twice",
		`{"type":"rename","key":"a","source":"a"}`:                                         "twice",
		`{"type":"rename","key":"a"}`:                                                      "needs a source",
		`{"type":"get","key":"a","body":"YQ=="}`:                                           "Only a put",
		`{"type":"check","key":"a"}`:                                                       "needs if_match",
		`{"type":"get","key":"` + strings.Repeat("k", 1025) + `"}`:                         "KeyTooLong",
		strings.Repeat(`{"type":"get","key":"a"},`, 99) + `{}`:                             "101 operations",
		strings.Repeat(`{"type":"get","key":"largest"},`, 48) + `{"type":"get","key":"a"}`: "exceeds 4 MiB",
	} {
		t.requireBatchResponse(key, `{"operations":[{"type":"put","key":"first"},`+operation+`]}`, http.StatusBadRequest, expectedText)
	}
	for _, body := range []string{"", "{}", "[]", encodeBatch(newPut("a", "")) + "{}", `{"idempotency_token":"","operations":[{"type":"put","key":"a"}]}`} {
		t.requireBatchResponse(key, body, http.StatusBadRequest, "InvalidArgument")
	}
	t.requireBatchResponse(key, encodeBatch(newPut("a", largest+"x")), http.StatusBadRequest, "EntityTooLarge")
	t.requireBatchResponse(key, "\uFEFF"+`{"operations":[{"type":"get","key":"\ud83d\ude00\\ud800"}]}`, http.StatusOK, `😀\\ud800`)
	if _, body := t.sendPresigned(key, http.MethodPost, "/"+*t.bucket+"?batch="); !strings.Contains(body, "no presigned URL") {
		t.Errorf("response to a presigned URL = %s, expected a refusal", body)
	}
	t.requireTexts("keys", t.listKeys(), "largest")
}

func testBatchOfLargestOperations(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	var puts, gets, renames []client.BatchOperation
	for index := range 94 {
		key := strconv.Itoa(index)
		puts, gets, renames = append(puts, newPut(key, string(generateBody(64<<10)))), append(gets, newGet(key)), append(renames, newRename(key, "trash/"+key))
	}
	t.requireSuccess(t.runBatch("", puts[:47]...))
	t.requireSuccess(t.runBatch("", puts[47:]...))
	if _, err := t.runBatch("", renames...); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "8 MiB") {
		t.Errorf("error = %v, expected the limit of a commit", err)
	}
	for range 2 {
		for index, result := range testutil.RequireValue(t.runBatch("token", slices.Concat(gets[:47], renames[:30])...))[:47] {
			if !bytes.Equal(result.Body, puts[index].Body) {
				t.Fatalf("get %d returned %d bytes that differ from those of the put", index, len(result.Body))
			}
		}
	}
}

func testBatchStaysWithinItsCredentials(t *bucketTest) {
	t.putBody("notes/a", nil)
	t.putBody("private", nil)
	full, withoutDeletion := t.assumePolicy(`"s3:GetObject", "s3:PutObject", "s3:DeleteObject"`), t.assumePolicy(`"s3:GetObject", "s3:PutObject"`)
	for _, operation := range []client.BatchOperation{
		newGet("private"), newPut("private", ""), newRename("private", "notes/c"), newRename("notes/a", "private"),
		{Type: client.BatchDelete, Key: "private"}, {Type: client.BatchCheck, Key: "private", IfMatch: "*"},
	} {
		t.requireBatchResponse(full, encodeBatch(newPut("notes/b", ""), operation), http.StatusForbidden, "AccessDenied")
	}
	reader, writer, rename := t.createKey("read"), t.createKey("write"), encodeBatch(newRename("notes/a", "notes/c"))
	for _, key := range []aws.Credentials{withoutDeletion, reader, writer} {
		t.requireBatchResponse(key, rename, http.StatusForbidden, "AccessDenied")
	}
	t.requireBatchResponse(writer, encodeBatch(newGet("notes/a")), http.StatusForbidden, "AccessDenied")
	t.requireBatchResponse(reader, encodeBatch(newPut("notes/b", "")), http.StatusForbidden, "AccessDenied")
	t.requireBatchResponse(reader, encodeBatch(newGet("notes/a")), http.StatusOK, `"body":""`)
	t.requireBatchResponse(full, rename, http.StatusOK, "notes/c")
	t.requireTexts("keys", t.listKeys(), "notes/c", "private")
}

func testRenameObject(t *bucketTest) {
	const source = "album/sea + żółw?.jpg"
	ctx, photo := t.Context(), generateBody(2<<20)
	written := testutil.RequireValue(t.gateways[0].PutObject(ctx, &s3.PutObjectInput{
		Bucket: t.bucket, Key: new(source), Body: bytes.NewReader(photo), Metadata: map[string]string{"title": "sea"}, Tagging: new("a=b"),
	}))
	t.putBody("existing", nil)
	rename := func(input s3.RenameObjectInput) error {
		input.Bucket = t.bucket
		if input.RenameSource == nil {
			input.RenameSource = new(url.QueryEscape(source))
		}
		return getError(t.gateways[1].RenameObject(ctx, &input))
	}
	past, future, target := new(time.Now().Add(-time.Hour)), new(time.Now().Add(time.Hour)), new("trash/sea")
	for _, input := range []s3.RenameObjectInput{
		{Key: new("existing"), DestinationIfNoneMatch: new("*")}, {Key: new("existing"), DestinationIfUnmodifiedSince: past},
		{Key: new("existing"), DestinationIfModifiedSince: future}, {Key: target, DestinationIfMatch: written.ETag},
		{Key: target, SourceIfMatch: new(computeETag(""))}, {Key: target, SourceIfNoneMatch: written.ETag},
		{Key: target, SourceIfUnmodifiedSince: past}, {Key: target, SourceIfModifiedSince: future},
	} {
		t.requireErrorCode(rename(input), "PreconditionFailed")
	}
	t.requireErrorCode(rename(s3.RenameObjectInput{Key: new(source)}), "InvalidRequest")
	t.requireErrorCode(rename(s3.RenameObjectInput{Key: target, RenameSource: new("existing?versionId=null")}), "InvalidArgument")
	copySource := s3.WithAPIOptions(smithyhttp.AddHeaderValue("x-amz-copy-source", *t.bucket+"/existing"))
	t.requireErrorCode(getError(t.gateways[1].RenameObject(ctx, &s3.RenameObjectInput{Bucket: t.bucket, Key: target, RenameSource: new("existing")}, copySource)), "InvalidRequest")
	t.requireTexts("keys after the refusals", t.listKeys(), source, "existing")

	input := s3.RenameObjectInput{Key: target, ClientToken: new("token"), SourceIfMatch: written.ETag, DestinationIfNoneMatch: new("*")}
	harness.RequireNoError(t, errors.Join(rename(input), rename(input)))
	t.requireErrorCode(rename(s3.RenameObjectInput{Key: target, ClientToken: input.ClientToken}), "IdempotencyParameterMismatch")
	t.requireErrorCode(rename(s3.RenameObjectInput{Key: target}), "NoSuchKey")
	harness.RequireNoError(t, rename(s3.RenameObjectInput{Key: new("existing"), RenameSource: new("/" + *t.bucket + "/" + *target)}))
	t.requireTexts("keys", t.listKeys(), "existing")
	t.requireBody(0, s3.GetObjectInput{Key: new("existing")}, photo)
	head := testutil.RequireValue(t.gateways[0].HeadObject(ctx, &s3.HeadObjectInput{Bucket: t.bucket, Key: new("existing")}))
	tags := testutil.RequireValue(t.gateways[0].GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: t.bucket, Key: new("existing")})).TagSet
	if *head.ETag != *written.ETag || head.Metadata["title"] != "sea" || len(tags) != 1 {
		t.Errorf("ETag = %s, metadata = %v, tags = %v, expected those of the source", *head.ETag, head.Metadata, tags)
	}

	// The records of the tokens are neither uploads nor objects.
	t.requireTexts("uploads", t.listUploadIDs())
	t.requireSuccess(t.gateways[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: t.bucket, Key: new("existing")}))
	t.requireSuccess(t.gateways[0].DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: t.bucket}))
}
