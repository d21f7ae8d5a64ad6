package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestChangedRulePostponesTheUploadsThatHaveBegun(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c, start, part := startClockTest(t, false), time.Now(), generateBody(100_000)
	setAbortDays := func(days int32) {
		rule := newPrefixRule(*uploadKey, nil)
		rule.AbortIncompleteMultipartUpload = &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: &days}
		c.setRules(rule)
	}
	setAbortDays(1)
	completedID, abortedID := c.createUpload(), c.createUpload()
	parts := []types.CompletedPart{testutil.RequireValue(c.uploadPart(completedID, 1, part))}
	testutil.RequireValue(c.uploadPart(abortedID, 1, part))
	c.deleteRules()
	c.setTime(start.Add(3*day), 0)
	setAbortDays(10)
	c.setTime(start.Add(9*day), 0)
	setAbortDays(1) // A shorter period applies only to later uploads.
	c.requireSuccess(c.gateways[0].CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: c.bucket, Key: uploadKey, UploadId: completedID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}))
	c.requireBody(1, s3.GetObjectInput{Key: uploadKey}, part)
	if uploadIDs := c.listUploadIDs(); !slices.Contains(uploadIDs, *abortedID) {
		t.Fatalf("uploads = %q, expected %s", uploadIDs, *abortedID)
	}
	c.setTime(start.Add(12*day), 0)
	if _, err := c.uploadPart(abortedID, 2, nil); harness.GetErrorCode(err) != "NoSuchUpload" {
		t.Fatalf("part of an upload after its last period: error = %v, expected NoSuchUpload", err)
	}
}
