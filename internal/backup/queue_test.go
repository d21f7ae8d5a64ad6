package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// runSchedule returns the jobs that the default schedule starts from noon of day 1
// until endDay. Each ends at once with the result of getOutcome.
func runSchedule(t *testing.T, endDay int, getOutcome func(Job, time.Time) Outcome) (history []string) {
	now := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	queue, policy := Queue{CreatedAt: now}, client.Policy{BackupIntervalSeconds: 24 * 3600, BackupOffsetSeconds: 2 * 3600}
	for ; now.Day() < endDay; now = now.Add(time.Minute) {
		if due := queue.FindDueJob(policy, now); due != nil {
			job, err := queue.Submit(*due, now)
			if err != nil || due.Validate() != nil {
				t.Fatal(err, due.Validate())
			}
			outcome, name := getOutcome(job, now), string(job.Request.Operation)
			outcome.JobID = job.ID
			if queue.Finish(outcome); job.Request.Full {
				name = "full"
			}
			history = append(history, name+now.Format(" 2 15:04"))
		}
	}
	return history
}

func TestScheduleRunsNightlyAndRetriesHourly(t *testing.T) {
	history := runSchedule(t, 4, func(_ Job, now time.Time) Outcome {
		if now.Day() == 3 && now.Hour() == 2 {
			return Outcome{Error: "failed"}
		}
		return Outcome{}
	})
	expected := []string{
		"create 1 13:00", "prune 1 13:01", "verify 1 13:02", "create 2 02:00", "prune 2 02:01", "create 3 02:00", "create 3 03:00", "prune 3 03:01",
	}
	if !slices.Equal(history, expected) {
		t.Fatalf("history = %q, expected %q", history, expected)
	}
}

func TestScheduleVerifiesWeeklyAndReplacesDamagedBackup(t *testing.T) {
	history := runSchedule(t, 24, func(job Job, now time.Time) Outcome {
		if job.Request.Operation == client.BackupVerify && now.Day() == 15 && now.Hour() == 2 {
			return Outcome{Error: "damaged", FoundDamage: true}
		}
		return Outcome{}
	})
	expectVerifiesAndFullBackups(t, history,
		"verify 1 13:02", "verify 8 02:02", "verify 15 02:02", "full 15 03:00", "verify 15 03:02", "verify 22 02:02")
}

func expectVerifiesAndFullBackups(t *testing.T, history []string, expected ...string) {
	t.Helper()
	history = slices.DeleteFunc(history, func(job string) bool { return strings.HasPrefix(job, "create") || strings.HasPrefix(job, "prune") })
	if !slices.Equal(history, expected) {
		t.Fatalf("history = %q, expected %q", history, expected)
	}
}

// failWithDamage makes every job of operation find damage.
func failWithDamage(operation client.BackupOperation) func(Job, time.Time) Outcome {
	return func(job Job, _ time.Time) Outcome {
		if job.Request.Operation == operation {
			return Outcome{Error: "damaged", FoundDamage: true}
		}
		return Outcome{}
	}
}

func TestRepeatedDamageCausesOneFullBackupPerInterval(t *testing.T) {
	expectVerifiesAndFullBackups(t, runSchedule(t, 3, failWithDamage(client.BackupVerify)),
		"verify 1 13:02", "full 1 14:00", "verify 1 14:02", "full 2 02:00", "verify 2 02:02")
}

// Every prune fails until the backup with a damaged manifest has expired.
func TestDamagedOldManifestCausesVerifiesInsteadOfFullBackups(t *testing.T) {
	expectVerifiesAndFullBackups(t, runSchedule(t, 3, failWithDamage(client.BackupPrune)), "verify 1 13:02", "verify 2 02:02")
}

func TestLongVerifyDelaysNoRestore(t *testing.T) {
	var queue Queue
	policy := client.Policy{BackupIntervalSeconds: 24 * 3600}
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for ; now.Day() < 4; now = now.Add(time.Minute) {
		if due := queue.FindDueJob(policy, now); due != nil {
			if _, err := queue.Submit(*due, now); err != nil {
				t.Fatal(err)
			}
		}
		for _, job := range queue.ListRunnable() {
			if job.Request.Operation != client.BackupVerify {
				queue.Finish(Outcome{JobID: job.ID})
			}
		}
	}
	if day := queue.GetLastBackupTime().Day(); day != 3 {
		t.Errorf("the last backup is from day %d, expected 3", day)
	}
	restore, err := queue.Submit(Submission{Request: client.BackupRequest{Operation: client.BackupRestore, RequestID: "restore"}}, now)
	if err != nil || !slices.ContainsFunc(queue.ListRunnable(), func(job Job) bool { return job.ID == restore.ID }) {
		t.Errorf("the restore is not runnable; error = %v", err)
	}
}

func TestQueueOrdersConflictingJobs(t *testing.T) {
	var queue Queue
	now := time.Now()
	for index, operation := range []client.BackupOperation{"create", "restore", "create", "prune", "verify"} {
		submission := Submission{Request: client.BackupRequest{RequestID: fmt.Sprint(index), Operation: operation}}
		for range 2 { // a retry, and a clock that goes backwards
			now = now.Add(-time.Hour)
			if _, err := queue.Submit(submission, now); err != nil {
				t.Fatal(err)
			}
		}
	}
	previousID := ""
	for _, expectedCount := range []int{2, 1, 1, 1, 0} {
		runnable := queue.ListRunnable()
		if len(runnable) != expectedCount {
			t.Fatalf("runnable = %+v, expected %d jobs", runnable, expectedCount)
		}
		for _, job := range runnable {
			if job.ID <= previousID {
				t.Fatalf("job %s follows job %s", job.ID, previousID)
			}
			previousID = queue.Finish(Outcome{JobID: job.ID}).ID
		}
	}
}

func TestOverlappingLayersCoverEveryUser(t *testing.T) {
	layers := []string{"0", "1", "2", "3", "4", "5", "6"}
	for partitionCount := 1; partitionCount < 20; partitionCount++ {
		for prefix := range 1 << 12 {
			user := wire.StorageID{byte(prefix >> 4), byte(prefix << 4)}
			selected := selectOverlappingLayers(layers, int(user.Partition(partitionCount)), partitionCount)
			if !slices.Contains(selected, layers[user.Partition(len(layers))]) {
				t.Fatalf("%d partitions: layers %v lack user %x", partitionCount, selected, user)
			}
		}
	}
}
