package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// prepareSlowCopy stores a video in a versioned bucket, and delays the first gateway's links to the storage nodes.
func (c *cluster) prepareSlowCopy() *s3.CopyObjectInput {
	ctx, bucket := c.t.Context(), "copier"
	c.load.StopLoad()
	testutil.RequireValue(c.admin.CreateUsers(ctx, bucket))
	other := c.newS3Client(1)
	testutil.RequireValue(other.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	testutil.RequireNoError(c.t, other.Put(ctx, bucket, "video", make([]byte, 48<<20)))
	c.setLinks(c.listMachines(wire.RoleGateway)[:1], c.listMachines(wire.RoleStorage), simnet.Link{Delay: 300 * time.Millisecond})
	return &s3.CopyObjectInput{Bucket: &bucket, Key: new("trash"), CopySource: new(bucket + "/video")}
}

func TestSlowCopyNamesItsVersionBeforeItCommits(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		input := c.prepareSlowCopy()
		startedAt := time.Now()
		copied := testutil.RequireValue(c.newS3Client(0).CopyObject(c.t.Context(), input))
		if elapsed := time.Since(startedAt); elapsed < 4*time.Second {
			c.t.Fatalf("the copy took %s, too short for an early response", elapsed)
		}
		stored := testutil.RequireValue(c.newS3Client(1).HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: input.Bucket, Key: input.Key}))
		if copied.VersionId == nil || *copied.VersionId != *stored.VersionId || *copied.CopyObjectResult.ETag != *stored.ETag {
			c.t.Errorf("the copy reported %+v, expected the version %s with the ETag %s", copied, *stored.VersionId, *stored.ETag)
		}
	})
}

func TestSlowCopyFollowsAVersionFromAClockThatIsAhead(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, input, other := c.t.Context(), c.prepareSlowCopy(), c.newS3Client(1)
		otherClock := c.listMachines(wire.RoleGateway)[1].clock
		otherClock.SetWallOffset(5 * time.Minute)
		testutil.RequireNoError(c.t, other.Put(ctx, *input.Bucket, *input.Key, []byte("earlier")))
		otherClock.SetWallOffset(0)
		copied := testutil.RequireValue(c.newS3Client(0).CopyObject(ctx, input))
		listed := testutil.RequireValue(other.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: input.Bucket, Prefix: input.Key}))
		if len(listed.Versions) != 2 || *listed.Versions[0].VersionId != *copied.VersionId || !*listed.Versions[0].IsLatest {
			c.t.Errorf("versions = %+v, expected the copy %s before one earlier version", listed.Versions, *copied.VersionId)
		}
	})
}

func TestAbandonedCopyDoesNotUndoADeletion(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		input, other := c.prepareSlowCopy(), c.newS3Client(1)
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		if _, err := c.newS3Client(0).CopyObject(ctx, input); !errors.Is(err, context.DeadlineExceeded) {
			c.t.Fatalf("CopyObject() = %v, expected the client's timeout", err)
		}
		testutil.RequireValue(other.DeleteObject(c.t.Context(), &s3.DeleteObjectInput{Bucket: input.Bucket, Key: input.Key}))
		time.Sleep(time.Minute)
		listed := testutil.RequireValue(other.ListObjectVersions(c.t.Context(), &s3.ListObjectVersionsInput{Bucket: input.Bucket, Prefix: input.Key}))
		if len(listed.Versions) > 0 {
			c.t.Errorf("the destination has %d versions after its deletion, expected none", len(listed.Versions))
		}
	})
}

func TestLargeCopyAtADistantGatewayNamesItsVersion(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		input := c.prepareSlowCopy()
		c.degradeLinks(c.listMachines(wire.RoleGateway)[:1], c.listMachines(wire.RoleStorage), simnet.Link{Delay: 700 * time.Millisecond})
		time.Sleep(10 * time.Second)
		if copied := testutil.RequireValue(c.newS3Client(0).CopyObject(c.t.Context(), input)); copied.VersionId == nil {
			c.t.Errorf("the copy reported %+v, expected a version", copied)
		}
	})
}
