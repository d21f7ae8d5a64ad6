package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestWrongClocksOfGatewayAndStorageNodeDoNotDecideExpiry(t *testing.T) {
	const userID, name, timeToMidnight = "halina", "note", 25 * time.Second
	simulate(t, layout{keyNodeCount: 3, startDelay: 24*time.Hour - timeToMidnight}, func(c *cluster) {
		ctx, midnight := c.t.Context(), c.startedAt.Add(timeToMidnight).UTC()
		skewed, correct := c.newS3Client(0), c.newS3Client(1)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireNoError(c.t, correct.Put(ctx, userID, name, []byte("text")))
		testutil.RequireValue(correct.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: new(userID), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
				Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")}, Expiration: &types.LifecycleExpiration{Date: &midnight},
			}}},
		}))
		// The SDK adopts a gateway's time, so a step must stay within the 15 minutes that signatures tolerate.
		setOffsets := func(offset time.Duration) {
			c.listMachines(wire.RoleGateway)[0].clock.SetWallOffset(offset)
			c.shuffleMachines(wire.RoleStorage)[0].clock.SetWallOffset(offset)
		}
		for setOffsets(7 * time.Minute); time.Until(midnight) > 5*time.Second; time.Sleep(time.Second) {
			for _, reader := range []harness.S3Client{skewed, correct} {
				if _, err := reader.Get(ctx, userID, name); err != nil {
					c.t.Fatalf("%s before its expiry, a read returned %v", time.Until(midnight), err)
				}
			}
		}
		setOffsets(-7 * time.Minute)
		c.waitUntil("the object has expired", func() error {
			if _, err := skewed.Get(ctx, userID, name); harness.GetErrorCode(err) != "NoSuchKey" {
				return fmt.Errorf("the read returned %v", err) //nolint:errorlint // It may be nil.
			}
			return nil
		})
	})
}
