package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
)

const (
	// scheduleRetryInterval separates the attempts at one scheduled backup. It is
	// also the age below which a cluster gets no scheduled backup.
	scheduleRetryInterval = time.Hour
	// intervalsPerVerify is the period of scheduled verifications, in backup intervals.
	// All kept backups of a partition may depend on one file, which only they reread.
	intervalsPerVerify = 7
)

// FindDueJob returns the job that the schedule requires at now, or nil: a backup in
// each interval and after a report of damage, and then the jobs that follow it.
func (q *Queue) FindDueJob(policy client.Policy, now time.Time) *Submission {
	interval, offset := time.Duration(policy.BackupIntervalSeconds)*time.Second, time.Duration(policy.BackupOffsetSeconds)*time.Second
	last := q.FindJob(q.LastCreateID)
	if interval == 0 || (last != nil && !last.IsFinished) {
		return nil
	}
	lastIntervalStart := q.GetLastBackupTime().Add(-offset).Truncate(interval).Add(offset)
	needsEarlyBackup := q.NeedsFullBackup
	if last != nil && last.Error == "" && last.Request.RequestID == newScheduledJob(client.BackupCreate, last.PreviousCreateID).Request.RequestID {
		if due := q.findFollowUpJob(lastIntervalStart.Add(-(intervalsPerVerify - 1) * interval)); due != nil {
			return due
		}
		// A repository that damages every backup must not get a full one each hour.
		needsEarlyBackup = needsEarlyBackup && !last.Request.Full
	}
	isDue, retryInterval := needsEarlyBackup || !now.Before(lastIntervalStart.Add(interval)), min(interval/2, scheduleRetryInterval)
	if !isDue || now.Sub(parseID(q.LastCreateID)) < retryInterval || now.Sub(q.CreatedAt) < retryInterval {
		return nil
	}
	return newScheduledJob(client.BackupCreate, q.LastCreateID)
}

// findFollowUpJob returns the next job after the last backup, or nil: a prune, and then
// a verify if the prune failed or no backup from periodStart or later has passed one.
func (q *Queue) findFollowUpJob(periodStart time.Time) *Submission {
	// A prune that waited for a verify would block all later backups and restores.
	if slices.ContainsFunc(q.Jobs, func(job Job) bool { return job.Request.Operation == client.BackupVerify && !job.IsFinished }) {
		return nil
	}
	prune, verify := newScheduledJob(client.BackupPrune, q.LastCreateID), newScheduledJob(client.BackupVerify, q.LastCreateID)
	verify.Request.BackupID = q.LastCreateID
	isRecentlyVerified := slices.ContainsFunc(q.Jobs, func(job Job) bool {
		return job.Request.Operation == client.BackupVerify && job.Error == "" && !parseID(job.Request.BackupID).Before(periodStart)
	})
	switch pruneJob := q.findRequest(prune.Request.RequestID); {
	case pruneJob == nil:
		return prune
	case q.findRequest(verify.Request.RequestID) == nil && (pruneJob.Error != "" || !isRecentlyVerified):
		return verify
	default:
		return nil
	}
}

// newScheduledJob returns the submission of operation that follows the create job previousID.
func newScheduledJob(operation client.BackupOperation, previousID string) *Submission {
	return &Submission{Request: client.BackupRequest{Operation: operation, RequestID: fmt.Sprintf("scheduled %s after %s", operation, previousID)}}
}
