package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// abandonRuleChange kills the first gateway after it has stored a rule that expires every object, and before it has applied it.
func (c *cluster) abandonRuleChange(userID string) {
	ctx, gateway := c.t.Context(), c.findFirstGateway()
	c.degradeLinks([]*machine{gateway}, c.listMachines(wire.RoleStorage), newDelayedLink(400*time.Millisecond))
	go func() {
		_, _ = c.newS3Client(0).PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: &userID, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
				Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
				Expiration: &types.LifecycleExpiration{Date: new(time.Date(pastYear, 1, 1, 0, 0, 0, 0, time.UTC))},
			}}},
		}, func(options *s3.Options) { options.RetryMaxAttempts = 1 }) // Its gateway is killed.
	}()
	c.waitUntil("the rule is stored", func() error {
		_, err := c.newS3Client(1).GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &userID})
		return err
	})
	gateway.kill()
}

func TestFeedResumesAnAbandonedChangeOfTheRules(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		device := c.newDevice("halina", "a")
		c.load.StopLoad()
		c.abandonRuleChange(device.UserID)
		// The poll ends before the controller hands the change to a gateway.
		if result := <-c.startPoll(device, 55*time.Second); result.err != nil || len(result.page.Changes) != 1 || result.page.Changes[0].Type != client.ChangeDelete {
			c.t.Errorf("the poll = %+v, expected the expiry", result)
		}
	})
}

func TestIdleBucketFreesTheObjectsOfAnAbandonedRuleChange(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		// A request for the bucket would resume the change, so the test reads a storage node's count.
		countRecords := func() float64 { return c.sumMetric("shredstore_storage_records", c.listMachines(wire.RoleStorage)[0]) }
		c.abandonRuleChange(affectedUserID)
		forEach(c.listMachines(wire.RoleGateway), (*machine).kill)
		c.endFaults()
		c.waitForRepair()
		time.Sleep(40 * time.Second)
		initialCount := countRecords()
		testutil.WaitUntil(c.t, 2*time.Minute, "the due note is freed", func() bool {
			time.Sleep(5 * time.Second)
			return countRecords() < initialCount
		})
	})
}

func TestDefaultRuleTakesADateWithoutATime(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		const document = `{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": "trash/"}, "Expiration": {"Date": "2030-01-01%s"}}]}`
		for _, suffix := range []string{"", "T00:00:00", "T00:00:00Z"} {
			stored, err := c.admin.SetBucketDefaults(c.t.Context(), fmt.Appendf(nil, document, suffix))
			if err != nil || !strings.Contains(string(stored.Document), `"2030-01-01T00:00:00Z"`) {
				c.t.Errorf("defaults for the suffix %q = %s, %v, expected midnight UTC", suffix, stored.Document, err)
			}
		}
	})
}
