package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// newDevice creates userID with the objects names, and returns a device that has them.
func (c *cluster) newDevice(userID string, names ...string) *harness.Device {
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
	device := &harness.Device{UserID: userID}
	c.deviceUserIDs = append(c.deviceUserIDs, userID)
	c.putNotes(userID, names...)
	c.expectChanges(device, "the first request", strings.Join(names, " "))
	return device
}

// putNotes alternates between bodies that are stored in their record and in a volume.
func (c *cluster) putNotes(userID string, names ...string) {
	s3Client := c.newS3Client(0)
	for _, name := range names {
		body := append([]byte(time.Now().String()), make([]byte, []int{photoBytes, 0}[c.bodyCount.Add(1)%2])...)
		c.waitUntil("the note is written", func() error { return s3Client.Put(c.t.Context(), userID, name, body) })
	}
}

func (c *cluster) deleteNote(userID, name string) {
	s3Client := c.newS3Client(0)
	c.waitUntil("the note is deleted", func() error {
		_, err := s3Client.DeleteObject(c.t.Context(), &s3.DeleteObjectInput{Bucket: &userID, Key: &name})
		return err
	})
}

// expectChanges synchronizes device. expected lists the changed keys in order, with a minus sign before each deleted one.
func (c *cluster) expectChanges(device *harness.Device, event, expected string) {
	c.t.Helper()
	changes := testutil.RequireValue(device.Synchronize(c.t.Context(), c.admin))
	described := map[string]string{}
	for _, change := range changes {
		described[change.Key] = map[string]string{client.ChangeDelete: "-"}[change.Type] + change.Key
	}
	var actual []string
	for _, key := range slices.Sorted(maps.Keys(described)) {
		actual = append(actual, described[key])
	}
	if strings.Join(actual, " ") != expected {
		c.t.Errorf("changes after %s = %q, expected %q", event, actual, expected)
	}
}

// pollResult is the outcome of a long poll.
type pollResult struct {
	page    client.ChangesPage
	err     error
	endedAt time.Time
}

// startPoll returns once a request of device is waiting at the last gateway. It is sent only once.
func (c *cluster) startPoll(device *harness.Device, wait time.Duration) <-chan pollResult {
	api := testutil.RequireValue(client.New(client.Config{
		Endpoints: []string{c.target.Gateways[len(c.target.Gateways)-1].URL}, HTTPClient: c.newHTTPClient(), RetryTimeout: time.Nanosecond,
		AccessKeyID: c.target.AccessKey.ID, SecretAccessKey: c.target.AccessKey.Secret,
	}))
	result, request := make(chan pollResult, 1), device.Request
	request.Wait = wait
	go func() {
		page, err := api.ListChanges(c.t.Context(), device.UserID, request)
		result <- pollResult{page, err, time.Now()}
	}()
	time.Sleep(time.Second)
	return result
}

// expectWakeUp writes name, and requires that poll reports it within maxDelay.
func (c *cluster) expectWakeUp(poll <-chan pollResult, device *harness.Device, name string, maxDelay time.Duration) {
	c.t.Helper()
	c.putNotes(device.UserID, name)
	writtenAt, result := time.Now(), <-poll
	if delay := result.endedAt.Sub(writtenAt); result.err != nil || len(result.page.Changes) != 1 || result.page.Changes[0].Key != name || delay > maxDelay {
		c.t.Errorf("the poll returned %+v and %v after %s, expected %s within %s", result.page.Changes, result.err, delay, name, maxDelay)
	}
	c.expectChanges(device, "a write", name)
}

func TestCursorsAndWaitingRequestsSurviveSplitsAndFailovers(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		var devices []*harness.Device
		for index := range 4 {
			devices = append(devices, c.newDevice(fmt.Sprint("synced-", index), "a", "b"))
		}
		idleDevice := *devices[0]
		idleDevice.Objects = maps.Clone(idleDevice.Objects)
		c.deleteNote(idleDevice.UserID, "a")
		c.expectChanges(devices[0], "a deletion", "-a")
		pollAcross := func(name string, maxDelay time.Duration, runFault func()) {
			var polls []<-chan pollResult
			for _, device := range devices {
				polls = append(polls, c.startPoll(device, 5*time.Minute))
			}
			runFault()
			for index, device := range devices {
				c.expectWakeUp(polls[index], device, name, maxDelay)
			}
		}
		pollAcross("c", 100*time.Millisecond, func() { time.Sleep(15 * time.Second) }) // That exceeds the stall timeout.
		pollAcross("d", 3*time.Second, func() {
			parent := c.listPartitions()[0]
			c.waitUntil("the partition splits", func() error {
				_, err := c.admin.SplitPartition(c.t.Context(), client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
				return err
			})
		})
		// Each replica is rebuilt from a snapshot, which must carry the deleted name.
		for index, m := range c.shuffleMachines(wire.RoleStorage) {
			pollAcross(fmt.Sprint("e", index), 10*time.Second, func() { c.isolate(m) })
			m.wipeDataDirectory()
			c.endFaults()
			c.waitForRepair()
			c.waitUntilSafeToStop([]*machine{m})
		}
		c.expectChanges(&idleDevice, "all faults", "-a c d e0 e1 e2")
		if expiryCount := int(c.load.ExpiredCursorCount.Load()) + idleDevice.ExpiryCount; expiryCount > 0 {
			c.t.Errorf("%d cursors have expired", expiryCount)
		}
	})
}

func TestErasureAndSuspensionEndAWaitingRequest(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, erased, suspended, idle := c.t.Context(), c.newDevice("erased", "a"), c.newDevice("suspended", "a"), c.newDevice("idle")
		polls := map[string]<-chan pollResult{"UserErased": c.startPoll(erased, time.Minute), "UserSuspended": c.startPoll(suspended, time.Minute)}
		testutil.RequireValue(c.admin.RequestErasures(ctx, erased.UserID))
		testutil.RequireValue(c.admin.ScheduleErasures(ctx, client.ErasuresRequest{Users: []string{suspended.UserID}, Delay: 24 * time.Hour, Suspend: true}))
		requestedAt := time.Now()
		for expectedCode, poll := range polls {
			result := <-poll
			if refusal, _ := errors.AsType[*client.Error](result.err); refusal == nil || refusal.Code != expectedCode || result.endedAt.Sub(requestedAt) > 2*time.Second {
				c.t.Errorf("the poll ended with %v after %s, expected %s at once", result.err, result.endedAt.Sub(requestedAt), expectedCode)
			}
		}
		startedAt := time.Now()
		if result := <-c.startPoll(idle, 20*time.Second); result.err != nil || len(result.page.Changes) > 0 || result.endedAt.Sub(startedAt).Round(time.Second) != 20*time.Second {
			c.t.Errorf("the poll of an idle user = %+v after %s, expected no change after 20s", result, result.endedAt.Sub(startedAt))
		}
	})
}

func TestFeedReportsTagsExpiryRestoresAndMerges(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 2, startDelay: 24*time.Hour - 40*time.Second}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		device, expiring, versioned := c.newDevice("halina", "a", "b", "c"), c.newDevice("expiring", "a"), c.newDevice("versioned")
		testutil.RequireValue(s3Client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: &versioned.UserID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		}))
		c.putNotes(versioned.UserID, "a")
		c.expectChanges(versioned, "a write", "a")
		oldVersionID := versioned.Objects["a"].VersionID
		c.putNotes(versioned.UserID, "a", "a")
		c.expectChanges(versioned, "two writes", "a")
		testutil.RequireValue(s3Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &versioned.UserID, Key: new("a"), VersionId: &oldVersionID}))
		c.expectChanges(versioned, "the deletion of a noncurrent version", "a")
		for _, ruled := range []*harness.Device{expiring, versioned} {
			c.setExpirationDate(ruled.UserID, firstMidnight)
			testutil.RequireValue(ruled.Synchronize(ctx, c.admin))
		}
		backupID := c.runJob(client.BackupRequest{Operation: client.BackupCreate}).ID

		testutil.RequireValue(s3Client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: &device.UserID, Key: new("a"), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("album"), Value: new("sea")}}},
		}))
		c.deleteNote(device.UserID, "b")
		c.deleteNote(device.UserID, "b")
		c.deleteNote(device.UserID, "absent")
		testutil.RequireValue(s3Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &device.UserID, Key: new("c")}))
		c.expectChanges(device, "a change of tags and a deletion", "a -b")
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: []string{device.UserID}})
		c.expectChanges(device, "a restore", "b")
		// Nobody reads the objects, so the leader's expiry must end the polls.
		for _, poll := range []<-chan pollResult{c.startPoll(expiring, 2*time.Minute), c.startPoll(versioned, 2*time.Minute)} {
			if result := <-poll; result.err != nil || len(result.page.Changes) != 1 || result.page.Changes[0].Type != client.ChangeDelete {
				c.t.Errorf("the poll across an expiry = %+v, expected a deletion", result)
			}
		}

		c.putNotes(device.UserID, "d")
		c.deleteNote(device.UserID, "c")
		c.expectChanges(device, "a write and a deletion", "-c d")
		c.load.StopLoad()
		c.loseAndRestorePartitions(backupID)
		if c.expectChanges(device, "the loss of the partition", "a b c"); device.ExpiryCount != 1 {
			c.t.Errorf("the cursor has expired %d times, expected once", device.ExpiryCount)
		}
		for _, m := range c.listMachines(wire.RoleStorage) {
			c.remountDataDirectory(m)
			_, _ = c.admin.RunBackupJob(ctx, mergeRequest, nil) // The chunks of some objects are on the other disks.
		}
		c.runJob(mergeRequest)
		// The returned replicas have "b" from the first restore, which the merge repeats.
		if c.expectChanges(device, "a merge", "a b -c d"); device.ExpiryCount != 1 {
			c.t.Errorf("the cursor has expired %d times, expected once", device.ExpiryCount)
		}
	})
}

func TestFeedReportsAnExpiryThatWasAnnouncedBeforeTheClocksSteppedBack(t *testing.T) {
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1, startDelay: 24*time.Hour - 20*time.Second}, func(c *cluster) {
		const step, searchTimeout = 70 * time.Second, 45 * time.Second
		device := c.newDevice("halina")
		testutil.RequireValue(c.newS3Client(0).PutBucketVersioning(c.t.Context(), &s3.PutBucketVersioningInput{
			Bucket: &device.UserID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		}))
		c.setExpirationDate(device.UserID, firstMidnight)
		c.putNotes(device.UserID, "a")
		c.expectChanges(device, "a write", "a")
		time.Sleep(time.Until(firstMidnight.Add(searchTimeout)))
		forEach(c.listMachines(wire.AllRoles), func(m *machine) { m.clock.SetWallOffset(-step) })
		time.Sleep(8 * time.Second)
		c.expectChanges(device, "the announcement", "a")
		time.Sleep(time.Until(firstMidnight.Add(step + searchTimeout)))
		c.expectChanges(device, "the expiry", "-a")
	})
}
