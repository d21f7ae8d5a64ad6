package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// The gateways agree with the fast key clock, so the estimate of the cluster time is ahead. Only its lower bound is right.
func TestWrongClockInABareMajorityNeitherExpiresNorRevivesAnObject(t *testing.T) {
	const userID, name, timeToMidnight, offset = "halina", "note", 30 * time.Second, 7 * time.Minute
	simulate(t, layout{keyNodeCount: 3, startDelay: 24*time.Hour - timeToMidnight}, func(c *cluster) {
		ctx, midnight, client := c.t.Context(), c.startedAt.Add(timeToMidnight).UTC(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireNoError(c.t, client.Put(ctx, userID, name, []byte("text")))
		testutil.RequireValue(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: new(userID), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
				Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")}, Expiration: &types.LifecycleExpiration{Date: &midnight},
			}}},
		}))
		keyNodes := c.shuffleMachines(wire.RoleKey)
		keyNodes[0].stop()
		setOffsets := func(offset time.Duration) {
			forEach(append(c.listMachines(wire.RoleGateway|wire.RoleStorage), keyNodes[1]), func(m *machine) { m.clock.SetWallOffset(offset) })
		}
		checkExpired := func() error {
			if _, err := client.Get(ctx, userID, name); harness.GetErrorCode(err) != "NoSuchKey" {
				return fmt.Errorf("the read returned %v, expected NoSuchKey", err) //nolint:errorlint // It may be nil.
			}
			return nil
		}

		for setOffsets(offset); time.Until(midnight) > 5*time.Second; time.Sleep(time.Second) {
			if _, err := client.Get(ctx, userID, name); err != nil {
				c.t.Fatalf("%s before its expiry, a read returned %v", time.Until(midnight), err)
			}
		}
		c.waitUntil("the object has expired", checkExpired)
		setOffsets(-offset)
		for range 15 {
			time.Sleep(time.Second)
			testutil.RequireNoError(c.t, checkExpired())
		}
	})
}

func TestSlowClockBackdatesNoErasureAfterARestartOfAllKeyNodes(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		keyNodes := c.shuffleMachines(wire.RoleKey)
		forEach(keyNodes, (*machine).stop)
		keyNodes[0].clock.SetWallOffset(-72 * time.Hour)
		forEach(keyNodes[:2], (*machine).start)
		for index := range 5 {
			testutil.RequireValue(c.admin.RequestErasures(c.t.Context(), fmt.Sprint("halina-", index)))
			time.Sleep(time.Second)
		}
		var requestCount int
		for _, event := range testutil.RequireValue(c.admin.ListEvents(c.t.Context(), "", 0)).Events {
			latest := time.Now().Add(time.Second) // The time of a receipt is rounded up.
			if event.Time.Before(c.startedAt) || event.Time.After(latest) {
				c.t.Errorf("the time of the event %s = %s, expected %s to %s", event.Type, event.Time, c.startedAt, latest)
			}
			if event.Type == adminapi.EventErasureRequested {
				requestCount++
			}
		}
		if requestCount < 5 {
			c.t.Errorf("the log has %d requests, expected at least 5", requestCount)
		}
	})
}

func TestStepOfAllClocksMisdatesNoWrite(t *testing.T) {
	const userID = "halina"
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		writeObject := func(name string) time.Time {
			c.waitUntil("the write succeeds", func() error { return client.Put(ctx, userID, name, nil) })
			return *testutil.RequireValue(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: &name})).LastModified
		}
		var previousDate time.Time
		for index, offset := range []time.Duration{10 * time.Minute, 0, -5 * time.Second, 0} {
			forEach(c.listMachines(wire.AllRoles), func(m *machine) { m.clock.SetWallOffset(offset) })
			time.Sleep(8 * time.Second)
			if date, now := writeObject(fmt.Sprint("new-", index)), time.Now().Add(offset); now.Sub(date).Abs() > 2*time.Second {
				c.t.Errorf("at offset %s a new object is dated %s, expected %s", offset, date, now)
			}
			date := writeObject("note")
			if !date.After(previousDate) {
				c.t.Errorf("at offset %s an overwrite is dated %s, expected a date after %s", offset, date, previousDate)
			}
			previousDate = date
		}
	})
}

func TestDateOfAKeyDeletedBeforeAClockCorrectionValidatesNoLaterVersion(t *testing.T) {
	const userID, name = "halina", "note"
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		writeAtOffset := func(offset time.Duration) time.Time {
			forEach(c.listMachines(wire.AllRoles), func(m *machine) { m.clock.SetWallOffset(offset) })
			time.Sleep(8 * time.Second)
			c.waitUntil("the write succeeds", func() error { return client.Put(ctx, userID, name, []byte(offset.String())) })
			return *testutil.RequireValue(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: new(name)})).LastModified
		}
		expectErrorCode := func(input s3.GetObjectInput, expected string) {
			c.t.Helper()
			input.Bucket, input.Key = new(userID), new(name)
			output, err := client.GetObject(ctx, &input)
			if err == nil {
				testutil.RequireNoError(c.t, output.Body.Close())
			}
			if (err == nil) != (expected == "") || err != nil && harness.GetErrorCode(err) != expected {
				c.t.Errorf("GetObject returned %v, expected the error code %q", err, expected)
			}
		}
		writeAtOffset(0)
		deletedDate := writeAtOffset(10 * time.Minute)
		testutil.RequireValue(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(userID), Key: new(name)}))
		date := writeAtOffset(0)
		if time.Since(date).Abs() > 2*time.Second {
			c.t.Errorf("LastModified = %s, expected %s", date, time.Now())
		}
		testutil.RequireValue(client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: new(userID), Key: new(name)}))
		expectErrorCode(s3.GetObjectInput{IfModifiedSince: &deletedDate}, "")
		expectErrorCode(s3.GetObjectInput{IfUnmodifiedSince: &deletedDate}, "PreconditionFailed")
		for _, since := range []time.Time{date, date.Add(time.Minute), deletedDate.Add(time.Minute)} {
			expectErrorCode(s3.GetObjectInput{IfModifiedSince: &since}, "NotModified")
			expectErrorCode(s3.GetObjectInput{IfUnmodifiedSince: &since}, "")
		}
	})
}
