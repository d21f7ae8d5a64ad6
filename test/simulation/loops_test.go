package simulation

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A step that is repeated after its commit would leave a second version. The writes conflict with each other, meet a
// new config, and at last are due when they commit, which makes them wait once more.
func TestRepeatedStepsCommitOnce(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, userID, key := c.t.Context(), "halina", "note"
		c.createVersionedUser(userID)
		var mutex sync.Mutex
		var expected []string
		putVersion := func(gatewayIndex int) {
			output, err := c.newS3Client(gatewayIndex).PutObject(ctx, &s3.PutObjectInput{Bucket: &userID, Key: &key, Body: strings.NewReader("text")})
			if err != nil {
				c.t.Errorf("write through gateway %d: %v", gatewayIndex, err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			expected = append(expected, *output.VersionId)
		}
		for range 3 {
			var writers sync.WaitGroup
			for index := range 6 {
				writers.Go(func() { putVersion(index % 2) })
			}
			writers.Wait()
		}
		testutil.RequireValue(c.newS3Client(0).PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: &userID, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
				Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
				Expiration: &types.LifecycleExpiration{Date: new(time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC))},
			}}},
		}))
		for index := range 6 {
			key += "-due" // A delete marker would move the write to a worker before its commit.
			putVersion(index % 2)
		}
		var actual []string
		for _, version := range testutil.RequireValue(c.newS3Client(0).ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &userID})).Versions {
			actual = append(actual, *version.VersionId)
		}
		slices.Sort(actual)
		if slices.Sort(expected); !slices.Equal(actual, expected) {
			c.t.Errorf("versions = %q, expected those that the writes returned: %q", actual, expected)
		}
	})
}
