package gateway_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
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

// Release 0.5.0 writes the versions, and the upgrade sets all clocks back.
func TestWriteFollowsTheFutureDateOfADeletedLegacyVersion(t *testing.T) {
	t.Parallel()
	executable, clock := filepath.Join(t.TempDir(), "shredstore"), harness.NewWallClock(t)
	harness.BuildWithWallClock(t, "../..", executable)
	cluster := harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 2})
	conditional, byID := newBucketTest(t, cluster), newBucketTest(t, cluster)
	byID.setVersioning(byID.gateways[0], types.BucketVersioningStatusEnabled)
	deletions := map[*bucketTest]*s3.DeleteObjectInput{
		conditional: {IfMatch: conditional.putBody("note", []byte("first")).ETag},
		byID:        {VersionId: byID.putBody("note", []byte("first")).VersionId},
	}
	conditional.putBody("kept", nil)
	byID.putBody("kept", nil)

	clock.SetOffset(-10 * time.Minute)
	cluster.RestartAll(func(node *harness.Node) {
		node.UseCurrentRelease()
		node.Command = append([]string{"env", clock.GetEnvironmentEntry(), executable}, node.Command[1:]...)
	})
	harness.WaitUntil(t, "the cluster is at version 5", func() error {
		status, err := cluster.Client.GetStatus(t.Context())
		return errors.Join(err, wire.ClusterVersion(status.ClusterVersion).Require(wire.ClusterVersion5, "the test"))
	})
	// A restarted gateway learns the cluster version before it serves.
	gateways := cluster.ListNodes(wire.RoleGateway)
	harness.KillNodes(gateways)
	cluster.StartNodes(gateways...)
	for test, deletion := range deletions {
		test.waitUntilServed()
		first, err := test.gateways[0].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: test.bucket, Key: new("note")})
		harness.RequireNoError(t, err)
		deletion.Bucket, deletion.Key = test.bucket, new("note")
		test.requireSuccess(test.gateways[0].DeleteObject(t.Context(), deletion))
		test.putBody("note", []byte("second"))
		test.requireBody(0, s3.GetObjectInput{Key: new("note"), IfModifiedSince: first.LastModified}, []byte("second"))
	}
}
