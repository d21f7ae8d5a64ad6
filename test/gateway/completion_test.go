package gateway_test

import (
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

// prepareCompletion returns the request that completes a new upload of one empty part.
func (t *bucketTest) prepareCompletion() *s3.CompleteMultipartUploadInput {
	uploadID := t.createUpload()
	part, err := t.uploadPart(uploadID, 1, nil)
	harness.RequireNoError(t, err)
	return &s3.CompleteMultipartUploadInput{
		Bucket: t.bucket, Key: uploadKey, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}},
	}
}

func testCompletionRetryAfterNewerVersion(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	input := t.prepareCompletion()
	first, err := t.gateways[0].CompleteMultipartUpload(t.Context(), input)
	harness.RequireNoError(t, err)
	t.putBody(*uploadKey, []byte("newer"))
	retry, err := t.gateways[1].CompleteMultipartUpload(t.Context(), input)
	harness.RequireNoError(t, err)
	t.requireTexts("version and ETag", []string{*retry.VersionId, *retry.ETag}, *first.VersionId, *first.ETag)
	t.requireBody(0, s3.GetObjectInput{Key: uploadKey}, []byte("newer"))
}

func testOverlappingConditionalCompletions(t *bucketTest) {
	for round := range 100 {
		input := t.prepareCompletion()
		input.IfNoneMatch = new("*")
		complete := func() {
			if _, err := t.gateways[0].CompleteMultipartUpload(t.Context(), new(*input)); err != nil {
				t.Errorf("round %d: %v", round, err)
			}
		}
		runRace(complete, complete, time.Duration(round)*30*time.Microsecond)
		t.deleteVersion(*uploadKey, nil)
	}
}

func testCompletionRacesReplacedEmptyPart(t *bucketTest) {
	for round := range 100 {
		input := t.prepareCompletion()
		var partErr, completionErr error
		runRace(
			func() { _, partErr = t.uploadPart(input.UploadId, 1, []byte("replacement")) },
			func() { _, completionErr = t.gateways[0].CompleteMultipartUpload(t.Context(), input) },
			time.Duration(round)*50*time.Microsecond)
		if (partErr == nil) == (completionErr == nil) {
			t.Fatalf("round %d: UploadPart = %v and completion = %v, expected exactly one to succeed", round, partErr, completionErr)
		}
	}
}
