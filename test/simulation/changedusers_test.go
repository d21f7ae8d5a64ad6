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

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// watchedPrefix tells the users of these scenarios from those of the workload.
const watchedPrefix = "watched-"

// expectChangedUsers drains worker. expected lists the delivered users in order, without watchedPrefix.
func (c *cluster) expectChangedUsers(worker *harness.Worker, event, expected string) {
	c.t.Helper()
	delivered := map[string]bool{}
	c.waitUntil("the feed of changed users is read", func() error {
		users, err := worker.Drain(c.t.Context(), c.admin)
		maps.Copy(delivered, users)
		return err
	})
	var actual []string
	for _, userID := range slices.Sorted(maps.Keys(delivered)) {
		if name, isWatched := strings.CutPrefix(userID, watchedPrefix); isWatched {
			actual = append(actual, name)
		}
	}
	if strings.Join(actual, " ") != expected {
		c.t.Errorf("changed users after %s = %q, expected %q", event, actual, expected)
	}
}

// writeWatchedUsers creates the users with watchedPrefix and names, and writes a note for each.
func (c *cluster) writeWatchedUsers(names ...string) {
	for _, name := range names {
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), watchedPrefix+name))
		c.putNotes(watchedPrefix+name, "note")
	}
}

func TestChangedUsersSurviveSplitsSnapshotsAndKeyRecovery(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 2}, func(c *cluster) {
		ctx := c.t.Context()
		c.writeWatchedUsers("a", "b", "c", "d", "e")
		var worker, stalledWorker harness.Worker
		c.expectChangedUsers(&worker, "the start", "")
		stalledWorker = worker

		c.writeWatchedUsers("a", "e", "f")
		c.deleteNote(watchedPrefix+"b", "note")
		testutil.RequireValue(c.newS3Client(0).CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(watchedPrefix + "c"), Key: new("photo")}))
		testutil.RequireValue(c.admin.RequestErasures(ctx, watchedPrefix+"e"))
		c.expectChangedUsers(&worker, "writes, a deletion and an erasure", "a b f")
		c.expectChangedUsers(&worker, "no change", "")

		c.writeWatchedUsers("a", "b", "c")
		for _, parent := range c.listPartitions() {
			c.waitUntil("the partition splits", func() error {
				_, err := c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
				return err
			})
		}
		c.writeWatchedUsers("f")
		c.expectChangedUsers(&worker, "splits", "a b c f")
		for index, m := range c.shuffleMachines(wire.RoleStorage) {
			name := fmt.Sprint("g", index)
			c.waitForRepair()
			c.waitUntilSafeToStop([]*machine{m})
			c.writeWatchedUsers(name)
			m.wipeDataDirectory()
			c.endFaults()
			c.expectChangedUsers(&worker, "the loss of a disk", name)
		}

		c.waitForRepair()
		c.writeWatchedUsers("a", "h")
		c.load.StopLoad()
		time.Sleep(2 * time.Second)
		c.recoverFromMirrors()
		c.expectChangedUsers(&worker, "a recovery of the key service", "a h")
		c.expectChangedUsers(&stalledWorker, "all faults", "a b c f g0 g1 g2 h")
	})
}

func TestChangedUsersWakeAWorkerAndExpireWithAPartition(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 2}, func(c *cluster) {
		ctx, backupID := c.t.Context(), c.createQuietBackup()
		c.load.StopLoad()
		var worker harness.Worker
		c.expectChangedUsers(&worker, "the start", "")
		startedAt := time.Now()
		page := testutil.RequireValue(c.admin.ListChangedUsers(ctx, worker.Cursor, 20*time.Second))
		if elapsed := time.Since(startedAt); len(page.Users) > 0 || page.HasMore || elapsed.Round(time.Second) != 20*time.Second {
			c.t.Errorf("the poll of an idle cluster = %+v after %s, expected no user after 20s", page, elapsed)
		}
		writtenAt := make(chan time.Time, 1)
		time.AfterFunc(5*time.Second, func() {
			c.writeWatchedUsers("a")
			writtenAt <- time.Now()
		})
		page = testutil.RequireValue(c.admin.ListChangedUsers(ctx, page.Cursor, time.Minute))
		returnedAt := time.Now()
		if delay := returnedAt.Sub(<-writtenAt); !slices.Equal(page.Users, []string{watchedPrefix + "a"}) || delay > 300*time.Millisecond {
			c.t.Errorf("the poll = %+v at %s after the write, expected its user within 300ms", page, delay)
		}
		if _, err := c.admin.ListChangedUsers(ctx, page.Cursor[1:], 0); !errors.Is(err, client.ErrInvalid) {
			c.t.Errorf("a truncated cursor got %v, expected ErrInvalid", err)
		}

		c.loseAndRestorePartitions(backupID)
		var restartedWorker harness.Worker
		c.expectChangedUsers(&restartedWorker, "a new start", "")
		if _, err := c.admin.ListChangedUsers(ctx, page.Cursor, 0); !errors.Is(err, client.ErrCursorExpired) {
			c.t.Errorf("the cursor from before the loss got %v, expected ErrCursorExpired", err)
		}
		c.writeWatchedUsers("b")
		c.expectChangedUsers(&restartedWorker, "a write", "b")
	})
}

// Every user also has a usage counter, which must equal the sum of the user's versions in the end.
func TestChangedUsersAndCountersUnderFaults(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		ctx := c.t.Context()
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, []byte(`{"Quota": {"bytes": 1000000000000}}`)))
		c.load.FollowChangedUsers()
		faults := slices.Concat(crashFaults, networkFaults)
		c.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		c.injectFaults(faults[:4])
		c.waitForRepair()
		c.load.StopLoad()
		time.Sleep(time.Minute) // A write with an unknown outcome has ended by then.
		for index := range 16 {
			c.expectUsageOfListing(fmt.Sprint("permanent-", index))
		}
	})
}
