package backup

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *replicatedCluster) readStart(t *testing.T, submission *Submission, queue *Queue, damaged ...wire.Range) (err error) {
	submission.Start, err = c.coordinator.ReadStart(t.Context(), submission, queue, adminapi.Policy{}, func() []wire.Range { return damaged })
	return err
}

func TestRestoreIsNotAcceptedWhileItsPartitionIsSilent(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, queue := startReplicatedCluster(t), &Queue{}
		submission := newRestoreSubmission("a")
		testutil.RequireError(t, c.readStart(t, &submission, queue, upperHalf), wire.ErrOverloaded)
		submission.Users = submission.Users[:1]
		testutil.RequireNoError(t, c.readStart(t, &submission, queue))
		submission.Users, submission.Request.All = nil, true
		testutil.RequireError(t, c.readStart(t, &submission, queue), wire.ErrOverloaded)
		testutil.RequireNoError(t, c.readStart(t, &submission, queue, upperHalf))

		c.partitions = c.partitions[:1] // A rebuilt controller does not know the other partition yet.
		submission = newRestoreSubmission("a")
		testutil.RequireError(t, c.readStart(t, &submission, queue, upperHalf), wire.ErrOverloaded)
	})
}

func TestRestoreKeepsItsStartUnlessItMustReplaceTheImportsOfAnother(t *testing.T) {
	const otherBackupID = "20270107T020000.000Z"
	cases := []struct {
		name       string
		modify     func(first, second *Submission)
		isAccepted bool
	}{
		{"same backup", func(_, _ *Submission) {}, true},
		{"other backup", func(first, _ *Submission) { first.Request.BackupID = otherBackupID }, false},
		{"other backup without overwrite", func(first, second *Submission) {
			first.Request.BackupID, second.Request.Overwrite = otherBackupID, false
		}, true},
		{"dry run", func(first, _ *Submission) { first.Request.BackupID, first.Request.DryRun = otherBackupID, true }, true},
		{"other users", func(first, _ *Submission) {
			first.Request.BackupID, first.Users = otherBackupID, []wire.StorageID{{0x41}}
		}, true},
		{"returned replicas", func(first, _ *Submission) {
			first.Request.BackupID, first.Request.FromReturned, first.Users = "", true, nil
		}, false},
	}
	virtualtime.Run(t, func(t *testing.T) {
		c := startReplicatedCluster(t)
		c.hasMajority.Store(true)
		for _, test := range cases {
			queue, first, second := &Queue{}, newRestoreSubmission("first"), newRestoreSubmission("second")
			second.Request.Overwrite = true
			test.modify(&first, &second)
			concurrent := second
			testutil.RequireNoError(t, c.readStart(t, &concurrent, queue))
			testutil.RequireValue(queue.Submit(first, c.now))

			readErr := c.readStart(t, &second, queue)
			job, submitErr := queue.Submit(concurrent, c.now)
			if errors.Is(readErr, wire.ErrOverloaded) == test.isAccepted || errors.Is(submitErr, wire.ErrOverloaded) == test.isAccepted {
				t.Errorf("%s: ReadStart = %v, Submit = %v, expected acceptance = %t", test.name, readErr, submitErr, test.isAccepted)
			} else if test.isAccepted && (job.IsStarting() || len(job.State.StartIndexes) != 2) {
				t.Errorf("%s: state = %+v, expected the 2 indexes of the submission", test.name, job.State)
			}
		}
	})
}

func TestRestoreIsNotAcceptedWhileAnotherMayFillItsPartition(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, queue, submission := startReplicatedCluster(t), &Queue{}, newRestoreSubmission("second")
		c.partitions[1].IsEmpty, c.partitions[1].IsFilling = true, true
		testutil.RequireNoError(t, c.readStart(t, &submission, queue))
		fill := Submission{Request: submission.Request}
		fill.Request.RequestID, fill.Request.All, fill.Request.LostOnly = "first", true, true
		testutil.RequireValue(queue.Submit(fill, c.now))
		testutil.RequireError(t, c.readStart(t, &submission, queue), wire.ErrOverloaded)
	})
}

func TestAcceptedRestoreReadsNoLaterStart(t *testing.T) {
	c, queue, submission := startReplicatedCluster(t), &Queue{}, newRestoreSubmission("a")
	c.hasMajority.Store(true)
	submission.Start = &Start{Indexes: map[wire.Range]uint64{lowerHalf: 1}}
	c.expectError(c.runJob(0, testutil.RequireValue(queue.Submit(submission, c.now))), "was unavailable when the job was accepted")
}
