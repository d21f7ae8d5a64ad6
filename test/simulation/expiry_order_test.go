package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const racedObjectName = "note"

// expiryRace is a user whose only object is rescued from its rule at about its expiry time.
type expiryRace struct {
	userID string
	// rescue is sent at rescueAt. It is nil if a change of the defaults rescues the object.
	rescue   func(ctx context.Context, gateway harness.S3Client) error
	rescueAt time.Time
	// pollInterval separates the reads, which go through each gateway in turn.
	pollInterval time.Duration
}

// readObject reports whether a GET or a listing finds the object.
func (r *expiryRace) readObject(ctx context.Context, gateway harness.S3Client, isListing bool) (exists bool, _ error) {
	if isListing {
		output, err := gateway.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &r.userID})
		return err == nil && len(output.Contents) > 0, err
	}
	_, err := gateway.Get(ctx, r.userID, racedObjectName)
	if harness.GetErrorCode(err) == "NoSuchKey" {
		return false, nil
	}
	return err == nil, err
}

// checkReads reads until end. isRescued is closed once the rescue has been acknowledged.
func (r *expiryRace) checkReads(ctx context.Context, gateways []harness.S3Client, dueAt, end time.Time, isRescued <-chan struct{}) (exists bool, _ error) {
	wasAbsent, isSafe := false, false
	for readIndex := 0; time.Now().Before(end); readIndex++ {
		time.Sleep(r.pollInterval)
		followsRescue := false
		select {
		case <-isRescued:
			followsRescue = true
		default:
		}
		found, err := r.readObject(ctx, gateways[readIndex%len(gateways)], readIndex%3 == 0)
		switch {
		case err != nil:
			continue
		case found && wasAbsent:
			return true, fmt.Errorf("the object of %s has come back at %s", r.userID, time.Now())
		case !found && (isSafe || time.Now().Before(dueAt)):
			return false, fmt.Errorf("the object of %s is lost at %s", r.userID, time.Now())
		}
		wasAbsent, isSafe = !found, isSafe || found && followsRescue
	}
	return !wasAbsent, nil
}

// prepareRace writes the object of a user. The index selects its versioning and its rescue.
func (c *cluster) prepareRace(index int, rule types.LifecycleRule) *expiryRace {
	ctx, gateway := c.t.Context(), c.newS3Client(0)
	race := &expiryRace{userID: fmt.Sprint("raced-", index), pollInterval: 50*time.Millisecond + c.drawDuration(time.Second)}
	bucket := &race.userID
	testutil.RequireValue(c.admin.CreateUsers(ctx, race.userID))
	if status := []types.BucketVersioningStatus{"", types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended}[index/3%3]; status != "" {
		testutil.RequireValue(gateway.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}}))
	}
	setRule := func(ctx context.Context, gateway harness.S3Client, status types.ExpirationStatus) error {
		own := rule
		own.Status = status
		_, err := gateway.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{own}},
		})
		return err
	}
	switch index % 3 {
	case 0:
		testutil.RequireNoError(c.t, setRule(ctx, gateway, types.ExpirationStatusEnabled))
		race.rescue = func(ctx context.Context, gateway harness.S3Client) error {
			return setRule(ctx, gateway, types.ExpirationStatusDisabled)
		}
	case 1:
		race.rescue = func(ctx context.Context, gateway harness.S3Client) error {
			_, err := gateway.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: bucket, Key: new(racedObjectName)})
			return err
		}
	}
	testutil.RequireValue(gateway.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new(racedObjectName), Tagging: new("state=trash")}))
	return race
}

// One gateway hears of the time and of the defaults late, and the other's commits are slow.
func TestRescueAndExpiryOfAnObjectHaveOneOrder(t *testing.T) {
	const raceCount, timeToMidnight = 36, 15 * time.Second
	simulate(t, layout{keyNodeCount: 3, startDelay: 24*time.Hour - timeToMidnight}, func(c *cluster) {
		ctx, midnight := c.t.Context(), c.startedAt.Add(timeToMidnight).UTC()
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, fmt.Appendf(nil,
			`{"Rules": [{"Status": "Enabled", "Filter": {"Tag": {"Key": "state", "Value": "trash"}}, "Expiration": {"Date": %q}}]}`, midnight.Format(time.RFC3339))))
		time.Sleep(2 * time.Second) // Both gateways poll the defaults.
		rule := types.LifecycleRule{Filter: &types.LifecycleRuleFilter{Prefix: new("")}, Expiration: &types.LifecycleExpiration{Date: &midnight}}
		races := make([]*expiryRace, raceCount)
		for index := range races {
			races[index] = c.prepareRace(index, rule)
			races[index].rescueAt = midnight.Add(c.drawDuration(3*time.Second) - 2*time.Second)
		}
		machines, gateways := c.listMachines(wire.RoleGateway), []harness.S3Client{c.newS3Client(0), c.newS3Client(1)}
		c.setLinks(c.listMachines(wire.RoleKey), machines[:1], simnet.Link{Delay: 700 * time.Millisecond})
		c.setLinks(machines[1:], c.listMachines(wire.RoleStorage), simnet.Link{Delay: 300 * time.Millisecond})
		machines[0].clock.SetWallOffset(-900 * time.Millisecond)

		var requests sync.WaitGroup
		startRescue := func(sendAt time.Time, send func() error) <-chan struct{} {
			isRescued := make(chan struct{})
			requests.Go(func() {
				if time.Sleep(time.Until(sendAt)); send() == nil {
					close(isRescued)
				}
			})
			return isRescued
		}
		areDefaultsRemoved := startRescue(midnight.Add(c.drawDuration(time.Second)), func() error {
			_, err := c.newAdminClient(c.target.Gateways[1].URL).SetBucketDefaults(ctx, []byte("{}"))
			return err
		})
		exists := make([]bool, raceCount)
		for index, race := range races {
			isRescued := areDefaultsRemoved
			if race.rescue != nil {
				isRescued = startRescue(race.rescueAt, func() error { return race.rescue(ctx, gateways[index%2]) })
			}
			requests.Go(func() {
				time.Sleep(time.Until(midnight) - 2*time.Second)
				var err error
				if exists[index], err = race.checkReads(ctx, gateways, midnight, midnight.Add(20*time.Second), isRescued); err != nil {
					c.t.Error(err)
				}
			})
		}
		requests.Wait()
		if counts := countValues(exists); counts[true] == 0 || counts[false] == 0 {
			c.t.Errorf("%d objects were rescued and %d have expired, expected some of each", counts[true], counts[false])
		}
	})
}

func countValues(values []bool) map[bool]int {
	counts := map[bool]int{}
	for _, value := range values {
		counts[value]++
	}
	return counts
}
