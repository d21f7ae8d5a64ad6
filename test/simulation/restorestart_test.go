package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// restoredNotes are the notes of one user. A backup has the content "backup" for each, and the cluster has "before".
type restoredNotes struct {
	*cluster
	backupID string
	names    []string
}

const restoredUserID = "halina"

func (c *cluster) createRestoredNotes() *restoredNotes {
	notes := &restoredNotes{cluster: c, names: make([]string, 40)}
	for index := range notes.names {
		notes.names[index] = fmt.Sprint("note-", index)
	}
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), restoredUserID))
	notes.writeAll("backup")
	notes.backupID = c.createQuietBackup()
	notes.writeAll("before")
	return notes
}

func (n *restoredNotes) writeAll(content string) {
	for _, name := range n.names {
		testutil.RequireNoError(n.t, n.newS3Client(0).Put(n.t.Context(), restoredUserID, name, []byte(content)))
	}
}

func (n *restoredNotes) newRequest(requestID string) client.BackupRequest {
	return client.BackupRequest{RequestID: requestID, Operation: client.BackupRestore, BackupID: n.backupID, User: restoredUserID, Overwrite: true}
}

func (n *restoredNotes) submitJob(request client.BackupRequest) (job client.BackupJob, err error) {
	err = n.admin.Call(n.t.Context(), client.Request{Method: http.MethodPost, Path: "backup-jobs", Body: request}, &job)
	return job, err
}

// changeNotes overwrites the first quarter of the notes and deletes the second, all at once.
func (n *restoredNotes) changeNotes() {
	var requests sync.WaitGroup
	ctx, s3Client := n.t.Context(), n.newS3Client(0)
	for index, name := range n.names[:len(n.names)/2] {
		sendChange := func() error {
			if index < len(n.names)/4 {
				return s3Client.Put(ctx, restoredUserID, name, []byte("after"))
			}
			_, err := s3Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(restoredUserID), Key: &name})
			return err
		}
		requests.Go(func() {
			for sendChange() != nil && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	requests.Wait()
}

// checkNotes expects the results of changeNotes, and unchangedContent in the other notes.
func (n *restoredNotes) checkNotes(unchangedContent string) {
	n.waitForRepair()
	for index, name := range n.names {
		expected := []string{"after", "NoSuchKey", unchangedContent, unchangedContent}[4*index/len(n.names)]
		content, err := n.newS3Client(0).Get(n.t.Context(), restoredUserID, name)
		if err != nil {
			content = []byte(harness.GetErrorCode(err))
		}
		if string(content) != expected {
			n.t.Errorf("%s = %q, %v, expected %q", name, content, err, expected)
		}
	}
}

// isolateStorageMajority leaves each partition of a cluster with three storage nodes one reachable replica.
func (c *cluster) isolateStorageMajority() {
	for _, m := range c.shuffleMachines(wire.RoleStorage)[:2] {
		c.isolate(m)
	}
}

// The clients change the notes as soon as the job is accepted, whether the partition has returned by then or not.
func TestRestoreUndoesNoWriteOfAPartitionThatReturns(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		notes := c.createRestoredNotes()
		c.isolateStorageMajority()
		// The outage exceeds the client's RetryTimeout.
		const outage = 45 * time.Second
		defer time.AfterFunc(outage, c.network.Heal).Stop()
		submittedAt, request := time.Now(), notes.newRequest("restore")
		if job := testutil.RequireValue(notes.submitJob(request)); job.Progress.IsStarting || time.Since(submittedAt) < outage {
			c.t.Errorf("job %+v was accepted after %s, expected no job during the outage of %s", job, time.Since(submittedAt), outage)
		}
		notes.changeNotes()
		c.runJob(request)
		notes.checkNotes("backup")
	})
}

func TestRestoreOfAnUnavailablePartitionCreatesNoJob(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		notes := c.createRestoredNotes()
		c.isolateStorageMajority()
		job, err := c.admin.RunBackupJob(c.t.Context(), notes.newRequest("restore"), nil)
		isClearRefusal := errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOutcomeUnknown)
		if job.ID != "" || !isClearRefusal || !strings.Contains(err.Error(), "the restore has not begun") {
			c.t.Errorf("restore = %+v, %v, expected no job and the reason", job, err)
		}
		c.endFaults()
		notes.changeNotes()
		time.Sleep(30 * time.Second)
		notes.checkNotes("before")
	})
}

// A restore of all users is accepted beside a partition without a majority, because it may have to re-create that.
func TestRestoreOfAllUsersLeavesAPartitionThatReturnsAfterItsAcceptance(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		notes := c.createRestoredNotes()
		c.isolateStorageMajority()
		request := notes.newRequest("restore")
		request.User, request.All = "", true
		testutil.RequireValue(notes.submitJob(request))
		c.endFaults()
		notes.changeNotes()
		if _, err := c.admin.RunBackupJob(c.t.Context(), request, nil); err == nil || !strings.Contains(err.Error(), "nothing was restored") {
			c.t.Errorf("error = %v, expected that nothing was restored", err)
		}
		notes.checkNotes("before")
	})
}

func TestWaitingRestoreUndoesNoWriteThatFollowsItsAcceptance(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		notes := c.createRestoredNotes()
		// The first restore takes about 8 s to copy a video of another user.
		const otherUserID, videoBytes, bytesPerSecond = "marek", 8 << 20, 1 << 20
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), otherUserID))
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), otherUserID, "video", make([]byte, videoBytes)))
		first, second := notes.newRequest("first"), notes.newRequest("second")
		first.User, first.BackupID = otherUserID, c.createQuietBackup()
		testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"backup_bytes_per_second": bytesPerSecond}))
		testutil.RequireValue(notes.submitJob(first))
		testutil.RequireValue(notes.submitJob(second))
		notes.changeNotes()
		if testutil.RequireValue(notes.submitJob(first)).IsFinished {
			c.t.Fatal("the first restore has finished, expected that the second still waits for it")
		}
		c.runJob(second)
		notes.checkNotes("backup")
	})
}
