package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// runSchedule returns the jobs that the default schedule starts from noon of day 1
// until endDay. Each ends at once with the result of getOutcome.
func runSchedule(t *testing.T, endDay int, getOutcome func(Job, time.Time) Outcome) (history []string) {
	now := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	queue, policy := Queue{CreatedAt: now}, adminapi.Policy{BackupIntervalSeconds: 24 * 3600, BackupOffsetSeconds: 2 * 3600}
	for ; now.Day() < endDay; now = now.Add(time.Minute) {
		if due := queue.FindDueJob(policy, false, now); due != nil {
			job, err := queue.Submit(*due, now)
			if err != nil || due.Validate() != nil {
				t.Fatal(err, due.Validate())
			}
			outcome, name := getOutcome(job, now), string(job.Request.Operation)
			outcome.JobID = job.ID
			if queue.Finish(outcome); job.IsRepair {
				name = "repair"
			}
			history = append(history, name+now.Format(" 2 15:04"))
		}
	}
	return history
}

func expectHistory(t *testing.T, history []string, expected ...string) {
	t.Helper()
	if !slices.Equal(history, expected) {
		t.Fatalf("history = %q, expected %q", history, expected)
	}
}

// A backup that fails because the repository is full must not prevent the prune.
func TestScheduleRetriesHourlyAndPrunesAfterFailure(t *testing.T) {
	history := runSchedule(t, 3, func(job Job, now time.Time) Outcome {
		if job.Request.Operation == adminapi.BackupCreate && now.Day() == 2 && now.Hour() == 2 {
			return Outcome{Error: "full"}
		}
		return Outcome{}
	})
	expectHistory(t, history,
		"create 1 13:00", "prune 1 13:01", "verify 1 13:02", "create 2 02:00", "prune 2 02:01", "create 2 03:00", "prune 2 03:01", "verify 2 03:02")
}

func TestCanceledScheduledBackupWaitsForTheNextInterval(t *testing.T) {
	history := runSchedule(t, 4, func(_ Job, now time.Time) Outcome {
		if now.Day() < 3 {
			return Outcome{Error: ErrCanceled.Error()}
		}
		return Outcome{}
	})
	expectHistory(t, history, "create 1 13:00", "create 2 02:00", "create 3 02:00", "prune 3 02:01", "verify 3 02:02")
}

func TestRepeatedDamageCausesOneEarlyBackupPerInterval(t *testing.T) {
	history := runSchedule(t, 3, func(job Job, _ time.Time) Outcome {
		if job.Request.Operation == adminapi.BackupVerify {
			return Outcome{Error: "damaged", ReportsDamage: true, Damage: layers.DamageList{{File: "file"}}}
		}
		return Outcome{}
	})
	expectHistory(t, history, "create 1 13:00", "prune 1 13:01", "verify 1 13:02", "repair 1 14:00", "prune 1 14:01", "verify 1 14:02",
		"repair 2 02:00", "prune 2 02:01", "verify 2 02:02")
}

func TestBackupClearsOnlyTheDamageThatItKnew(t *testing.T) {
	known, later := layers.DamageList{{File: "known"}}, layers.DamageList{{File: "later"}}
	queue := Queue{Damage: known}
	create, _ := queue.Submit(Submission{Request: adminapi.BackupRequest{Operation: adminapi.BackupCreate, RequestID: "create"}}, time.Now())
	verify, _ := queue.Submit(Submission{Request: adminapi.BackupRequest{Operation: adminapi.BackupVerify, RequestID: "verify"}}, time.Now())
	queue.Finish(Outcome{JobID: verify.ID, Damage: later})
	if queue.Finish(Outcome{JobID: create.ID}); !slices.Equal(queue.Damage, later) {
		t.Fatalf("damage = %v, expected %v", queue.Damage, later)
	}
}

func TestLongVerifyDelaysNoRestore(t *testing.T) {
	var queue Queue
	policy := adminapi.Policy{BackupIntervalSeconds: 24 * 3600}
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for ; now.Day() < 4; now = now.Add(time.Minute) {
		if due := queue.FindDueJob(policy, false, now); due != nil {
			if _, err := queue.Submit(*due, now); err != nil {
				t.Fatal(err)
			}
		}
		for _, job := range queue.ListRunnable() {
			if job.Request.Operation != adminapi.BackupVerify {
				queue.Finish(Outcome{JobID: job.ID})
			}
		}
	}
	if day := queue.GetLastBackupTime().Day(); day != 3 {
		t.Errorf("the last backup is from day %d, expected 3", day)
	}
	restore, err := queue.Submit(Submission{Request: adminapi.BackupRequest{Operation: adminapi.BackupRestore, RequestID: "restore"}}, now)
	if err != nil || !slices.ContainsFunc(queue.ListRunnable(), func(job Job) bool { return job.ID == restore.ID }) {
		t.Errorf("the restore is not runnable; error = %v", err)
	}
}

func TestQueueOrdersConflictingJobs(t *testing.T) {
	var queue Queue
	now := time.Now()
	for index, operation := range []adminapi.BackupOperation{"create", "restore", "create", "prune", "verify"} {
		submission := Submission{Request: adminapi.BackupRequest{RequestID: fmt.Sprint(index), Operation: operation}}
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

func TestMissingBackupIsReplacedEarly(t *testing.T) {
	startedAt := time.Date(2027, 1, 1, 3, 0, 0, 0, time.UTC)
	queue, policy := Queue{LastBackupID: startedAt.Format(idLayout)}, adminapi.Policy{BackupIntervalSeconds: 24 * 3600}
	for _, isMissing := range []bool{false, true} {
		if due := queue.FindDueJob(policy, isMissing, startedAt.Add(time.Hour)); (due != nil) != isMissing {
			t.Errorf("isLastBackupMissing = %t: due job = %+v", isMissing, due)
		}
	}
}

// countScheduledJobs runs the default schedule for three days, with a manual backup at each
// manualInterval, and counts the scheduled jobs after the first day by operation.
func countScheduledJobs(queue *Queue, manualInterval time.Duration) map[adminapi.BackupOperation]int {
	counts := map[adminapi.BackupOperation]int{}
	for elapsed := time.Minute; elapsed < 72*time.Hour; elapsed += time.Minute {
		now := queue.CreatedAt.Add(elapsed)
		due := queue.FindDueJob(adminapi.Policy{BackupIntervalSeconds: secondsPerDay}, false, now)
		switch {
		case due != nil:
			counts[due.Request.Operation] += min(1, now.Day()-1)
		case elapsed%manualInterval == 0:
			due = &Submission{Request: adminapi.BackupRequest{Operation: adminapi.BackupCreate, RequestID: elapsed.String()}}
		default:
			continue
		}
		due.SubmittedAt = now
		queue.Finish(Outcome{JobID: testutil.RequireValue(queue.Submit(*due, now)).ID})
	}
	return counts
}

func expectDailyJobs(t *testing.T, counts map[adminapi.BackupOperation]int) {
	t.Helper()
	if counts[adminapi.BackupCreate] != 2 || counts[adminapi.BackupPrune] != 2 || counts[adminapi.BackupVerify] != 2 {
		t.Errorf("scheduled jobs in two days = %v, expected 2 of each", counts)
	}
}

func TestManualBackupsDoNotPostponeTheSchedule(t *testing.T) {
	expectDailyJobs(t, countScheduledJobs(&Queue{CreatedAt: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}, 55*time.Minute))
}

func TestScheduleContinuesAfterAnIDInTheFuture(t *testing.T) {
	queue := &Queue{CreatedAt: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	job := testutil.RequireValue(queue.Submit(*newScheduledJob(adminapi.BackupCreate, ""), queue.CreatedAt.AddDate(0, 0, 20)))
	queue.Finish(Outcome{JobID: job.ID})
	expectDailyJobs(t, countScheduledJobs(queue, 100*time.Hour))
	if day := queue.GetLastBackupTime().Day(); day != 3 {
		t.Errorf("the last backup is from day %d, expected 3", day)
	}
}

func TestOnlyAWaitingPruneBeforeABackupOrRestoreIsBlocking(t *testing.T) {
	for operations, isExpected := range map[string]bool{
		"verify prune restore": true, "verify prune create": true, "create prune restore": true,
		"prune restore": false, "create prune create": false, "create prune verify": false, "verify restore prune": false,
	} {
		var queue Queue
		for index, operation := range strings.Fields(operations) {
			request := adminapi.BackupRequest{RequestID: fmt.Sprint(index), Operation: adminapi.BackupOperation(operation)}
			testutil.RequireValue(queue.Submit(Submission{Request: request}, time.Now()))
		}
		if id := queue.FindBlockingPrune(); (id == queue.Jobs[1].ID) != isExpected || (id != "") != isExpected {
			t.Errorf("%s: blocking prune = %q, expected one = %t", operations, id, isExpected)
		}
	}
}

func TestManualBackupDuringAScheduledOneKeepsItsPrune(t *testing.T) {
	var queue Queue
	for _, submission := range []Submission{*newScheduledJob(adminapi.BackupCreate, ""), {Request: adminapi.BackupRequest{Operation: adminapi.BackupCreate, RequestID: "manual"}}} {
		queue.Finish(Outcome{JobID: testutil.RequireValue(queue.Submit(submission, time.Now())).ID})
	}
	if due := queue.FindDueJob(adminapi.Policy{BackupIntervalSeconds: secondsPerDay}, false, time.Now()); due == nil || due.Request.Operation != adminapi.BackupPrune {
		t.Errorf("due job = %+v, expected a prune", due)
	}
}
