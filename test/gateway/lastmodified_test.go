package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

func (c *clockTest) getLastModified(key string, versionID *string) time.Time {
	c.Helper()
	output, err := c.gateways[0].HeadObject(c.Context(), &s3.HeadObjectInput{Bucket: c.bucket, Key: &key, VersionId: versionID})
	harness.RequireNoError(c, err)
	return *output.LastModified
}

// getPartTime uploads a part, and returns its time. Unlike that of an object, it comes from the gateway.
func (c *clockTest) getPartTime(gatewayIndex int) (time.Time, error) {
	gateway, key := c.gateways[gatewayIndex], new("probe")
	upload, err := gateway.CreateMultipartUpload(c.Context(), &s3.CreateMultipartUploadInput{Bucket: c.bucket, Key: key})
	if err != nil {
		return time.Time{}, err
	}
	_, uploadErr := gateway.UploadPart(c.Context(), &s3.UploadPartInput{Bucket: c.bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1))})
	listed, listErr := gateway.ListParts(c.Context(), &s3.ListPartsInput{Bucket: c.bucket, Key: key, UploadId: upload.UploadId})
	_, abortErr := gateway.AbortMultipartUpload(c.Context(), &s3.AbortMultipartUploadInput{Bucket: c.bucket, Key: key, UploadId: upload.UploadId})
	if err := errors.Join(uploadErr, listErr, abortErr); err != nil {
		return time.Time{}, err
	}
	return *listed.Parts[0].LastModified, nil
}

func TestLastModifiedIgnoresTheGatewayClock(t *testing.T) {
	t.Parallel()
	c := startClockTest(t, false)
	c.gatewayClock.SetOffset(10 * time.Minute)
	harness.RequireNoError(t, c.gateways[1].Put(t.Context(), *c.bucket, "note", []byte("first")))
	first := c.getLastModified("note", nil)
	if now := time.Now(); first.After(now) {
		t.Fatalf("Last-Modified = %s, expected at most %s", first, now)
	}
	time.Sleep(time.Until(first.Add(time.Second))) // HTTP dates have whole seconds.
	harness.RequireNoError(t, c.gateways[0].Put(t.Context(), *c.bucket, "note", []byte("second")))
	c.requireBody(0, s3.GetObjectInput{Key: new("note"), IfModifiedSince: &first}, []byte("second"))

	copied, err := c.gateways[1].CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: c.bucket, Key: new("copy"), CopySource: new(*c.bucket + "/note")})
	harness.RequireNoError(t, err)
	expected := *copied.CopyObjectResult.LastModified
	if now := time.Now(); expected.After(now) {
		t.Fatalf("LastModified of the copy = %s, expected at most %s", expected, now)
	}
	// A tag change and a demotion rewrite the record in a later second.
	time.Sleep(time.Until(expected.Add(time.Second)))
	c.setTags("copy", types.Tag{Key: new("state"), Value: new("seen")})
	c.setVersioning(c.gateways[0], types.BucketVersioningStatusEnabled)
	c.putBody("copy", nil)
	listed, err := c.gateways[1].ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: c.bucket, Prefix: new("copy")})
	harness.RequireNoError(t, err)
	inListing, inHeader := *listed.Versions[1].LastModified, c.getLastModified("copy", new("null"))
	if !inListing.Equal(expected) || !inHeader.Equal(expected.Truncate(time.Second)) {
		t.Fatalf("LastModified = %s in the listing and %s in the header, expected %s", inListing, inHeader, expected)
	}
}
