package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxUnfinishedJobCount = 64
	maxRecordedJobCount   = 256
	maxRequestIDBytes     = 64
)

// Submission asks for a job. It holds no user ID.
type Submission struct {
	Request client.BackupRequest `json:"request"`
	// User is the user to restore, unless Request.All is set.
	User wire.StorageID `json:"user,omitzero"`
}

// Job is the durable record of a submission.
type Job struct {
	client.BackupJob
	User wire.StorageID `json:"user,omitzero"`
	// PreviousCreateID is the last create job before this one.
	PreviousCreateID string `json:"previous_create_id,omitempty"`
}

// Outcome ends a job.
type Outcome struct {
	JobID  string              `json:"job_id"`
	Error  string              `json:"error,omitempty"`
	Result client.BackupResult `json:"result"`
	// FoundDamage means that the job failed on a corrupt file of the repository.
	FoundDamage bool `json:"found_damage,omitempty"`
}

// Queue is the replicated list of jobs. It is deterministic and performs no I/O.
// Jobs is never modified in place, so a copy of a Queue stays valid.
type Queue struct {
	CreatedAt    time.Time `json:"created_at"`
	Jobs         []Job     `json:"jobs,omitempty"`
	LastCreateID string    `json:"last_create_id,omitempty"`
	// LastBackupID is the newest complete backup, and LastError the error of a
	// later attempt, or of a later job that found damage.
	LastBackupID string `json:"last_backup_id,omitempty"`
	LastError    string `json:"last_error,omitempty"`
	// NeedsFullBackup is set from when a verify or restore finds damage until a full
	// backup completes. An incremental backup could depend on the damaged file.
	NeedsFullBackup bool `json:"needs_full_backup,omitempty"`
}

// Validate returns why the submission is malformed, or nil.
func (s *Submission) Validate() error {
	request := s.Request
	needsBackup := request.Operation == client.BackupVerify || request.Operation == client.BackupRestore
	var problem string
	switch {
	case request.RequestID == "" || len(request.RequestID) > maxRequestIDBytes:
		problem = fmt.Sprintf("request_id must have 1 to %d bytes", maxRequestIDBytes)
	case !needsBackup && request.Operation != client.BackupCreate && request.Operation != client.BackupPrune:
		problem = "operation must be create, verify, restore or prune"
	case needsBackup && parseID(request.BackupID).IsZero():
		problem = fmt.Sprintf("backup ID %.64q does not have the form %s", request.BackupID, idLayout)
	case !needsBackup && request.BackupID != "":
		problem = "only verify and restore take backup_id"
	case request.Operation == client.BackupRestore && request.All == (s.User != wire.StorageID{}):
		problem = "a restore needs either all or user"
	case request.LostOnly && !request.All:
		problem = "lost_only needs all"
	case request.User != "":
		problem = "only a restore takes user"
	case request.DryRun && request.Operation == client.BackupCreate:
		problem = "create does not take dry_run"
	case request.KeepLast < 0:
		problem = fmt.Sprintf("keep_last is %d, expected at least 0", request.KeepLast)
	default:
		return nil
	}
	return fmt.Errorf("%s: %w", problem, wire.ErrInvalid)
}

// Submit appends a job, or returns the recorded one with the same request ID.
func (q *Queue) Submit(submission Submission, now time.Time) (Job, error) {
	if recorded := q.findRequest(submission.Request.RequestID); recorded != nil {
		return *recorded, nil
	}
	if len(q.ListUnfinished()) >= maxUnfinishedJobCount {
		return Job{}, fmt.Errorf("backup job queue at limit %d: %w", maxUnfinishedJobCount, wire.ErrOverloaded)
	}
	job := Job{User: submission.User, PreviousCreateID: q.LastCreateID}
	job.ID, job.Request = now.UTC().Format(idLayout), submission.Request
	if len(q.Jobs) > 0 {
		job.ID = max(job.ID, parseID(q.Jobs[len(q.Jobs)-1].ID).Add(time.Millisecond).Format(idLayout))
	}
	if job.Request.Operation == client.BackupCreate {
		q.LastCreateID = job.ID
		job.Request.Full = job.Request.Full || q.NeedsFullBackup
	}
	q.Jobs = append(slices.Clone(q.Jobs), job)
	if len(q.Jobs) > maxRecordedJobCount {
		oldest := slices.IndexFunc(q.Jobs, func(job Job) bool { return job.IsFinished })
		q.Jobs = slices.Delete(q.Jobs, oldest, oldest+1)
	}
	return job, nil
}

// FindJob returns the record of job id, which must not be modified, or nil.
func (q *Queue) FindJob(id string) *Job {
	return q.findFirstJob(func(job Job) bool { return job.ID == id })
}

func (q *Queue) findRequest(requestID string) *Job {
	return q.findFirstJob(func(job Job) bool { return job.Request.RequestID == requestID })
}

func (q *Queue) findFirstJob(isMatch func(Job) bool) *Job {
	if index := slices.IndexFunc(q.Jobs, isMatch); index >= 0 {
		return &q.Jobs[index]
	}
	return nil
}

// Finish records outcome, and returns its job unless that had finished before.
func (q *Queue) Finish(outcome Outcome) *Job {
	q.Jobs = slices.Clone(q.Jobs)
	job := q.FindJob(outcome.JobID)
	if job == nil || job.IsFinished {
		return nil
	}
	job.IsFinished, job.Error, job.Result = true, outcome.Error, outcome.Result
	if job.Request.Operation == client.BackupCreate {
		if q.LastError = job.Error; job.Error == "" {
			q.LastBackupID = job.ID
			q.NeedsFullBackup = q.NeedsFullBackup && !job.Request.Full
		}
	} else if outcome.FoundDamage {
		// A prune reports a damaged old backup until that expires, and no new one helps.
		q.NeedsFullBackup, q.LastError = q.NeedsFullBackup || job.Request.Operation != client.BackupPrune, job.Error
	}
	return job
}

// ListUnfinished returns the running and waiting jobs in order.
func (q *Queue) ListUnfinished() []Job {
	var unfinished []Job
	for _, job := range q.Jobs {
		if !job.IsFinished {
			unfinished = append(unfinished, job)
		}
	}
	return unfinished
}

// ListRunnable returns the unfinished jobs that conflict with no earlier one.
func (q *Queue) ListRunnable() []Job {
	var runnable []Job
	unfinished := q.ListUnfinished()
	for index, job := range unfinished {
		if !slices.ContainsFunc(unfinished[:index], job.conflictsWith) {
			runnable = append(runnable, job)
		}
	}
	return runnable
}

func (j Job) conflictsWith(other Job) bool {
	a, b := j.Request.Operation, other.Request.Operation
	return a == b || a == client.BackupPrune || b == client.BackupPrune
}

// HasFailed reports whether the last finished job of operation failed. Dry runs do not count.
func (q *Queue) HasFailed(operation client.BackupOperation) bool {
	for _, job := range slices.Backward(q.Jobs) {
		if job.IsFinished && job.Request.Operation == operation && !job.Request.DryRun {
			return job.Error != ""
		}
	}
	return false
}

// GetLastBackupTime returns when the newest complete backup started, or zero.
func (q *Queue) GetLastBackupTime() time.Time { return parseID(q.LastBackupID) }
