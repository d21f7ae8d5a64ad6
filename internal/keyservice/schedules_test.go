package keyservice

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *testCluster) newChange(userIDs ...string) keyapi.UsersChange {
	return keyapi.UsersChange{Actor: keyapi.Actor{AccessKeyID: c.accessKey.ID}, Users: userIDs}
}

func (c *testCluster) getSchedule(userID string) keyapi.Schedule {
	return testutil.RequireValue(c.client.GetSchedules(c.ctx, []string{userID})).Schedules[0]
}

// requireRefusal repeats call, whose client retries until its context ends, until it
// fails with an error that contains expected.
func (c *testCluster) requireRefusal(expected string, call func(context.Context) error) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, "the error says "+expected, func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, archiveBarrierTimeout+2*time.Second)
		defer cancel()
		err := call(ctx)
		if err == nil {
			c.t.Fatalf("the call succeeded, expected %q", expected)
		}
		return strings.Contains(err.Error(), expected)
	})
}

// requestUnarchivedErasure requires that the request is in force, and is not acknowledged.
func (c *testCluster) requestUnarchivedErasure(userID string) {
	c.t.Helper()
	c.requireRefusal("the change is in force", func(ctx context.Context) error {
		_, err := c.client.Client.SubmitErasures(ctx, keyapi.ErasureSubmission{UsersChange: c.newChange(userID)})
		return err
	})
	c.requireErased(userID)
}

func TestAcknowledgedCreationsAndErasuresAreArchived(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitUntilHealthy(c.nodes...)
		c.createUser("marek")
		recoverNodes := func() {
			c.stopNodes(c.findLeader())
			c.stopNodes(c.nodes...)
			c.removeDataDirectories(c.nodes...)
			for _, node := range c.nodes {
				testutil.RequireNoError(t, c.recoverNode(node))
			}
			c.startNodes(c.nodes...)
		}
		startedAt := time.Now()
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		storageID := c.createUser("halina")
		if time.Since(startedAt) > maxCreationLag/2 { // A creation does not wait for an archive that lags.
			testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		}
		recoverNodes()
		c.requireLive("halina", storageID)
		c.storage.setUnavailable(storageID.Partition(testPartitionCount)) // A fence would bring the request back.
		c.requestErasures("halina")
		recoverNodes()
		c.requireErased("halina")
	})
}

func TestHoldReachesAPartitionThatWasUnavailable(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		storageID := c.createUser("halina")
		for _, isHeld := range []bool{true, false} {
			c.storage.setUnavailable(storageID.Partition(testPartitionCount))
			c.requireRefusal("a partition is unavailable", func(ctx context.Context) error {
				_, err := c.client.ChangeHolds(ctx, keyapi.HoldChange{UsersChange: c.newChange("halina"), IsHeld: isHeld})
				return err
			})
			if actual := c.getSchedule("halina"); actual.IsHeld != isHeld || c.storage.isHeld(storageID) == isHeld {
				t.Fatalf("schedule = %+v, expected held = %t in the key service alone", actual, isHeld)
			}
			leader := c.findLeader()
			c.stopNodes(leader)
			c.startNodes(leader)
			c.storage.setUnavailable()
			testutil.WaitUntil(t, testTimeout, "the partition has the change", func() bool { return c.storage.isHeld(storageID) == isHeld })
		}
	})
}

func TestCancellationIsInForceButUnacknowledgedWithoutTheArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		testutil.RequireValue(c.client.SubmitErasures(c.ctx, keyapi.ErasureSubmission{UsersChange: c.newChange("halina"), NotBefore: time.Now().Add(time.Hour)}))
		testutil.RequireNoError(t, os.Rename(c.settings.BackupRepository, c.settings.BackupRepository+".unmounted"))
		c.requireRefusal("the change is in force", func(ctx context.Context) error {
			_, err := c.client.Client.CancelErasures(ctx, keyapi.Cancellation{UsersChange: c.newChange("halina")})
			return err
		})
		if actual := c.getSchedule("halina"); actual.State != adminapi.ErasureCancelled {
			t.Fatalf("schedule = %+v, expected a cancelled one", actual)
		}
		c.createUser("marek") // Only a creation is acknowledged without the archive.
		c.requestUnarchivedErasure("marek")
	})
}

func TestAcknowledgedSchedulesHoldsAndEventsSurviveARecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		heldID := c.createUser("halina")
		c.createUser("marek")
		c.createUser("zofia")
		testutil.RequireValue(c.client.SubmitErasures(c.ctx, keyapi.ErasureSubmission{UsersChange: c.newChange("marek", "zofia"), NotBefore: time.Now().Add(time.Hour)}))
		testutil.RequireValue(c.client.ChangeHolds(c.ctx, keyapi.HoldChange{UsersChange: c.newChange("halina"), IsHeld: true}))
		c.requestErasures("halina")
		testutil.RequireValue(c.client.CancelErasures(c.ctx, keyapi.Cancellation{UsersChange: c.newChange("zofia")}))
		before := testutil.RequireValue(c.client.ListEvents(c.ctx, "", 0))
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		for _, node := range c.nodes {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes...)

		for userID, expected := range map[string]adminapi.ErasureState{"halina": adminapi.ErasureHeld, "marek": adminapi.ErasureScheduled, "zofia": adminapi.ErasureCancelled} {
			if actual := c.getSchedule(userID); actual.State != expected {
				t.Errorf("schedule of %s = %+v, expected state %s", userID, actual, expected)
			}
		}
		c.requireLive("halina", heldID)
		testutil.RequireValue(c.client.ChangeHolds(c.ctx, keyapi.HoldChange{UsersChange: c.newChange("halina")}))
		if c.storage.isHeld(heldID) {
			t.Error("the partition ignored a release after the recovery")
		}
		testutil.WaitUntil(t, testTimeout, "the held request starts", func() bool { return c.getSchedule("halina").State.HasStarted() })
		all, later := testutil.RequireValue(c.client.ListEvents(c.ctx, "", 0)), testutil.RequireValue(c.client.ListEvents(c.ctx, before.Cursor, 0))
		if len(before.Events) != 5 || len(all.Events) < 8 || later.Events[0].Type != adminapi.EventKeyServiceRecovered ||
			later.Events[1].Type != adminapi.EventHoldReleased || all.Events[5].Cursor != later.Events[0].Cursor {
			t.Errorf("events = %+v, and after the recovery %+v, expected 5 before the recovery and the release", all, later)
		}
	})
}

func TestDelayCountsFromTheClusterTime(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		requestedAt := time.Now()
		submission := keyapi.ErasureSubmission{UsersChange: c.newChange("halina"), NotBefore: requestedAt.Add(-2 * time.Minute), Delay: 10 * time.Minute}
		erasures, err := c.client.SubmitErasures(c.ctx, submission)
		if err != nil || erasures[0].DueAt.Sub(requestedAt) < submission.Delay-time.Minute {
			t.Fatalf("erasures = %+v, %v, expected one that is due in %s", erasures, err, submission.Delay)
		}
	})
}

func TestGatewaysRestrictAUserWhoseHoldIsPending(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		storageID := c.createUser("halina")
		request := keyapi.LeaseRequest{Session: "session"}
		request.Confirmed = testutil.RequireValue(c.client.RenewLease(c.ctx, request)).Position
		c.storage.setUnavailable(storageID.Partition(testPartitionCount))
		c.requireRefusal("a partition is unavailable", func(ctx context.Context) error {
			_, err := c.client.ChangeHolds(ctx, keyapi.HoldChange{UsersChange: c.newChange("halina"), IsHeld: true})
			return err
		})
		getState := func() keyapi.UserState { return testutil.RequireValue(c.client.LookupState(c.ctx, "halina")) }
		if reply := testutil.RequireValue(c.client.RenewLease(c.ctx, request)); len(reply.Restricted) == 0 || getState() != keyapi.UserHoldPending {
			t.Fatalf("restricted = %v and state = %s, expected the user and a pending hold", reply.Restricted, getState())
		}
		c.storage.setUnavailable()
		testutil.WaitUntil(t, testTimeout, "the user is served", func() bool { return getState() == keyapi.UserExists })
		if !c.storage.isHeld(storageID) {
			t.Error("the user is served before the partition has the hold")
		}
	})
}

func TestLateCancellationIsNotCalledInForceWithoutTheArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		testutil.RequireNoError(t, os.Rename(c.settings.BackupRepository, c.settings.BackupRepository+".unmounted"))
		c.requestUnarchivedErasure("halina")
		c.requireRefusal("came too late and changed nothing", func(ctx context.Context) error {
			_, err := c.client.Client.CancelErasures(ctx, keyapi.Cancellation{UsersChange: c.newChange("halina")})
			return err
		})
	})
}
