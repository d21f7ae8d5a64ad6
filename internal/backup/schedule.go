package backup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// scheduleRetryInterval separates the attempts at one scheduled backup. It is also the
// age below which a cluster gets no scheduled backup.
const scheduleRetryInterval = time.Hour

// baseRetryInterval separates the attempts at a backup that restore points need.
const baseRetryInterval = 10 * time.Minute

// FindDueJob returns the job that the schedule requires at now, or nil: a backup in
// each interval and after a report of damage or loss, and then the jobs that follow it.
func (q *Queue) FindDueJob(policy adminapi.Policy, isLastBackupMissing bool, now time.Time) *Submission {
	interval, offset := time.Duration(policy.BackupIntervalSeconds)*time.Second, time.Duration(policy.BackupOffsetSeconds)*time.Second
	last := q.FindJob(q.LastCreateID)
	if interval == 0 || (last != nil && !last.IsFinished) {
		return nil
	}
	needsEarlyBackup := q.LastBackupID == "" || q.HasDamage() || isLastBackupMissing
	if due := q.findFollowUpJob(); due != nil {
		return due
	}
	if last != nil && last.isScheduledBackup() {
		needsEarlyBackup = needsEarlyBackup && !last.IsCanceled()
		// A repository that damages every backup must not get a new one each hour.
		needsEarlyBackup = needsEarlyBackup && (last.Error != "" || q.LastBackupID == "" || (!last.Request.Full && !last.IsRepair))
	}
	// A time in the future is from a wrong clock, and postpones nothing.
	isRecent := func(moment time.Time) bool { return now.Sub(moment).Abs() < min(interval/2, scheduleRetryInterval) }
	attemptedAt, endedAt := q.getScheduledTimes()
	isInCurrentInterval := endedAt.Add(-offset).Truncate(interval).Equal(now.Add(-offset).Truncate(interval))
	isDue := !isInCurrentInterval && !isRecent(attemptedAt) || needsEarlyBackup && (last == nil || !isRecent(last.getTime()))
	if !isDue || isRecent(q.CreatedAt) {
		return nil
	}
	return newScheduledJob(adminapi.BackupCreate, q.LastCreateID)
}

// FindDueBase returns the backup that restore points need after that of the job lastCreateID, or nil
// if another has been submitted since. It waits for restores, which may still re-create partitions.
func (q *Queue) FindDueBase(lastCreateID string, now time.Time) *Submission {
	if q.LastCreateID != lastCreateID || slices.ContainsFunc(q.ListUnfinished(), Job.isRestore) {
		return nil
	}
	const requestPrefix = "base of restore points after "
	last := q.FindJob(lastCreateID)
	isRetry := last != nil && (last.Error != "" || strings.HasPrefix(last.Request.RequestID, requestPrefix)) && !q.HasRestoredSince(lastCreateID)
	if isRetry && now.Sub(last.getTime()).Abs() < baseRetryInterval {
		return nil
	}
	return &Submission{Request: adminapi.BackupRequest{Operation: adminapi.BackupCreate, RequestID: requestPrefix + lastCreateID}}
}

// isScheduled reports whether the job is a result of newScheduledJob.
func (j *Job) isScheduled() bool {
	return strings.HasPrefix(j.Request.RequestID, newScheduledJob(j.Request.Operation, "").Request.RequestID)
}

func (j *Job) isScheduledBackup() bool {
	return j.Request.Operation == adminapi.BackupCreate && j.Request.RequestID == newScheduledJob(adminapi.BackupCreate, j.PreviousCreateID).Request.RequestID
}

// getScheduledTimes returns when the last scheduled backup began, and when the last one began that
// completed or was canceled. A manual backup does not count, because no prune follows it.
func (q *Queue) getScheduledTimes() (attemptedAt, endedAt time.Time) {
	if len(q.Jobs) == 0 {
		return time.Time{}, q.GetLastBackupTime()
	}
	endedAt = q.CreatedAt
	for index := range q.Jobs {
		if job := &q.Jobs[index]; job.isScheduledBackup() {
			if attemptedAt = job.getTime(); job.Error == "" || job.IsCanceled() {
				endedAt = attemptedAt
			}
		}
	}
	return attemptedAt, endedAt
}

// findFollowUpJob returns the next job after the last scheduled backup, or nil: a prune, which also
// follows a failure because the repository may be full, and then a rolling verification.
func (q *Queue) findFollowUpJob() *Submission {
	var last *Job
	for index := range q.Jobs {
		if q.Jobs[index].isScheduledBackup() {
			last = &q.Jobs[index]
		}
	}
	if last == nil || last.IsCanceled() {
		return nil
	}
	// A prune that waited for a verify would block all later backups and restores.
	if slices.ContainsFunc(q.Jobs, func(job Job) bool { return job.Request.Operation == adminapi.BackupVerify && !job.IsFinished }) {
		return nil
	}
	prune, verify := newScheduledJob(adminapi.BackupPrune, last.ID), newScheduledJob(adminapi.BackupVerify, last.ID)
	verify.Request.Rolling = true
	switch {
	case q.findRequest(prune.Request.RequestID) == nil:
		return prune
	case last.Error == "" && q.findRequest(verify.Request.RequestID) == nil:
		return verify
	default:
		return nil
	}
}

// newScheduledJob returns the submission of operation that follows the create job previousID.
func newScheduledJob(operation adminapi.BackupOperation, previousID string) *Submission {
	return &Submission{Request: adminapi.BackupRequest{Operation: operation, RequestID: fmt.Sprintf("scheduled %s after %s", operation, previousID)}}
}
