package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Half of the users overwrite their notes as soon as the job reports its start. The others show that the restore has run.
func TestRestoreKeepsTheWritesThatFollowItsReportedStart(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 4, partitionCount: 6}, func(c *cluster) {
		ctx, s3Client, userIDs := c.t.Context(), c.newS3Client(0), make([]string, 24)
		for index := range userIDs {
			userIDs[index] = fmt.Sprint("restored-", index)
		}
		writeNotes := func(userIDs []string, content string) {
			for _, userID := range userIDs {
				c.waitUntil("the note is written", func() error { return s3Client.Put(ctx, userID, "draft", []byte(content)) })
			}
		}
		c.waitUntil("the users exist", func() error {
			_, err := c.admin.CreateUsers(ctx, userIDs...)
			return err
		})
		writeNotes(userIDs, "backup")
		backupID := c.runJob(client.BackupRequest{Operation: client.BackupCreate}).ID
		writers := userIDs[:len(userIDs)/2]

		for _, fault := range []string{"cut link", "failover", "split"} {
			writeNotes(userIDs, "before")
			_, controllerLeader := c.findLeaders()
			c.logEvent("restoring beside a %s", fault)
			if fault == "split" {
				parent := c.listPartitions()[0]
				_, _ = c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation}) // It may be moving.
			} else {
				c.cutLinks([]*machine{controllerLeader}, c.shuffleMachines(wire.RoleStorage)[:1])
			}
			var job client.BackupJob
			request := client.BackupRequest{RequestID: fault, Operation: client.BackupRestore, BackupID: backupID, Users: userIDs, Overwrite: true}
			pollJob := func() error {
				job = client.BackupJob{}
				return c.admin.Call(ctx, client.Request{Method: http.MethodPost, Path: "backup-jobs", Body: request}, &job)
			}
			c.waitUntil("the job is accepted", pollJob)
			if job.Progress.IsStarting {
				c.t.Fatalf("%s: the job was accepted before its start, although every partition has a leader", fault)
			}
			if fault == "failover" {
				controllerLeader.kill()
			}
			writeNotes(writers, "after")
			time.Sleep(time.Second)
			c.endFaults()
			if job = c.runJob(request); job.Result.RestoredObjects+job.Result.ExistingObjects != uint64(len(userIDs)) || job.Result.ExistingObjects > uint64(len(writers)) {
				c.t.Errorf("%s: result = %+v, expected %d objects, of which at most %d exist", fault, job.Result, len(userIDs), len(writers))
			}
			c.waitForRepair()
			for index, userID := range userIDs {
				expected := map[bool]string{true: "after", false: "backup"}[index < len(writers)]
				c.waitUntil("the note is read", func() error {
					content, err := s3Client.Get(ctx, userID, "draft")
					if err == nil && string(content) != expected {
						c.t.Errorf("%s: the note of %s is %q, expected %q", fault, userID, content, expected)
					}
					return err
				})
			}
		}
	})
}
