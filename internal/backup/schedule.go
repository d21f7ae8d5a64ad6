package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// scheduleRetryInterval separates the attempts at one scheduled backup. It is also the
// age below which a cluster gets no scheduled backup.
const scheduleRetryInterval = time.Hour

// FindDueJob returns the job that the schedule requires at now, or nil: a backup in
// each interval and after a report of damage or loss, and then the jobs that follow it.
func (q *Queue) FindDueJob(policy adminapi.Policy, isLastBackupMissing bool, now time.Time) *Submission {
	interval, offset := time.Duration(policy.BackupIntervalSeconds)*time.Second, time.Duration(policy.BackupOffsetSeconds)*time.Second
	last := q.FindJob(q.LastCreateID)
	if interval == 0 || (last != nil && !last.IsFinished) {
		return nil
	}
	lastStartedAt, needsEarlyBackup := q.GetLastBackupTime(), q.HasDamage() || isLastBackupMissing
	if last != nil && last.Request.RequestID == newScheduledJob(adminapi.BackupCreate, last.PreviousCreateID).Request.RequestID {
		if last.Error == ErrCanceled.Error() {
			lastStartedAt, needsEarlyBackup = parseID(last.ID), false
		} else if due := q.findFollowUpJob(last.Error == ""); due != nil {
			return due
		}
		// A repository that damages every backup must not get a new one each hour.
		needsEarlyBackup = needsEarlyBackup && (last.Error != "" || (!last.Request.Full && !last.IsRepair))
	}
	lastIntervalStart := lastStartedAt.Add(-offset).Truncate(interval).Add(offset)
	isDue, retryInterval := needsEarlyBackup || !now.Before(lastIntervalStart.Add(interval)), min(interval/2, scheduleRetryInterval)
	if !isDue || now.Sub(parseID(q.LastCreateID)) < retryInterval || now.Sub(q.CreatedAt) < retryInterval {
		return nil
	}
	return newScheduledJob(adminapi.BackupCreate, q.LastCreateID)
}

// findFollowUpJob returns the next job after the last backup, or nil: a prune, which also
// follows a failure because the repository may be full, and then a rolling verification.
func (q *Queue) findFollowUpJob(includesVerify bool) *Submission {
	// A prune that waited for a verify would block all later backups and restores.
	if slices.ContainsFunc(q.Jobs, func(job Job) bool { return job.Request.Operation == adminapi.BackupVerify && !job.IsFinished }) {
		return nil
	}
	prune, verify := newScheduledJob(adminapi.BackupPrune, q.LastCreateID), newScheduledJob(adminapi.BackupVerify, q.LastCreateID)
	verify.Request.Rolling = true
	switch {
	case q.findRequest(prune.Request.RequestID) == nil:
		return prune
	case includesVerify && q.findRequest(verify.Request.RequestID) == nil:
		return verify
	default:
		return nil
	}
}

// newScheduledJob returns the submission of operation that follows the create job previousID.
func newScheduledJob(operation adminapi.BackupOperation, previousID string) *Submission {
	return &Submission{Request: adminapi.BackupRequest{Operation: operation, RequestID: fmt.Sprintf("scheduled %s after %s", operation, previousID)}}
}
