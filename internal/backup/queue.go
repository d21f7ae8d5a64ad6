package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

const (
	maxUnfinishedJobCount = 64
	maxRecordedJobCount   = 256
)

// Job is the durable record of a submission.
type Job struct {
	adminapi.BackupJob
	User wire.StorageID `json:"user,omitzero"`
	// SubmittedAt is that of the Submission.
	SubmittedAt time.Time `json:"submitted_at,omitzero"`
	// Selection is dropped when the job finishes.
	Selection
	// PreviousCreateID is the last create job before this one.
	PreviousCreateID string `json:"previous_create_id,omitempty"`
	// IsRepair means that Damage was not empty when a create job was submitted.
	IsRepair bool `json:"repair,omitempty"`
	// Damage is that of the queue when a create job was submitted, or another job
	// started. It and State are dropped when the job finishes.
	Damage layers.DamageList `json:"damage,omitempty"`
	State  *JobState         `json:"state,omitempty"`
	// These are those of the queue when the job started.
	LastBackupID string `json:"-"`
	LastPointID  string `json:"-"`
	VerifyCursor int    `json:"-"`
	// LastPruneID is the last prune before then, if that has succeeded.
	LastPruneID string `json:"-"`
	// CreateIDs are the create jobs that the queue had recorded then.
	CreateIDs []string `json:"-"`
}

func (j *Job) getTime() time.Time { return cmp.Or(j.SubmittedAt, parseID(j.ID)) }

// Outcome ends a job.
type Outcome struct {
	JobID  string                `json:"job_id"`
	Error  string                `json:"error,omitempty"`
	Result adminapi.BackupResult `json:"result"`
	// NeedsFullBackup means that a job at cluster version 1 found a damaged file. Only old logs hold it.
	NeedsFullBackup bool `json:"found_damage,omitempty"`

	// The other fields need cluster version 2. ReportsDamage means that Error does.
	ReportsDamage bool `json:"reports_damage,omitempty"`
	// Damage lists the files that the next backup must replace.
	Damage layers.DamageList `json:"damage,omitempty"`
	// IsRestoreComplete means that a restore has imported everything that is intact.
	IsRestoreComplete bool `json:"restore_complete,omitempty"`
	// RequiresWaiting makes the outcome void unless the job still waits for another.
	RequiresWaiting bool `json:"requires_waiting,omitempty"`
	VerifyCursor    *int `json:"verify_cursor,omitempty"`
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
	// LastBackupAt is the SubmittedAt of that backup's job.
	LastBackupAt time.Time `json:"last_backup_at,omitzero"`
	// LastPointID is the ID of the newest restore point, which may not have been written. It needs wire.ClusterVersion5.
	LastPointID string `json:"last_point_id,omitempty"`
	// Confirmation is that of the last round that found no change. It needs wire.ClusterVersion6.
	Confirmation PointConfirmation `json:"confirmation,omitzero"`
	// NeedsFullBackup is set from when a verify or restore finds damage at cluster
	// version 1 until a full backup completes.
	NeedsFullBackup bool `json:"needs_full_backup,omitempty"`
	// Damage lists the files that jobs found damaged, until a backup has replaced them.
	Damage layers.DamageList `json:"damage,omitempty"`
	// VerifyCursor is the first four digits of the storage ID at which the next rolling
	// verification starts.
	VerifyCursor int `json:"verify_cursor,omitempty"`
}

// PointConfirmation records that restore point PointID has every write that was acknowledged before RecoveryPoint.
// A round without changes writes nothing to the repository, so the next leader would otherwise not know that.
type PointConfirmation struct {
	PointID       string    `json:"point_id"`
	RecoveryPoint time.Time `json:"recovery_point"`
}

// Submit appends a job, or returns the recorded one with the same request ID.
func (q *Queue) Submit(submission Submission, now time.Time) (Job, error) {
	if recorded := q.findRequest(submission.Request.RequestID); recorded != nil {
		return *recorded, nil
	}
	if len(q.ListUnfinished()) >= maxUnfinishedJobCount {
		return Job{}, fmt.Errorf("backup job queue at limit %d: %w", maxUnfinishedJobCount, wire.ErrOverloaded)
	}
	job := Job{User: submission.User, SubmittedAt: submission.SubmittedAt, Selection: submission.Selection, PreviousCreateID: q.LastCreateID}
	job.ID, job.Request = now.UTC().Format(idLayout), submission.Request
	if len(q.Jobs) > 0 {
		job.ID = max(job.ID, parseID(q.Jobs[len(q.Jobs)-1].ID).Add(time.Millisecond).Format(idLayout))
	}
	if job.Request.Operation == adminapi.BackupCreate {
		q.LastCreateID = job.ID
		job.Request.Full = job.Request.Full || q.NeedsFullBackup
		job.Damage, job.IsRepair = q.Damage, len(q.Damage) > 0
	}
	if start := submission.Start; start != nil {
		later := slices.DeleteFunc(slices.Clone(q.Jobs), func(other Job) bool { return other.ID <= start.PrecedingJobID })
		if err := job.checkStart(start, later); err != nil {
			return Job{}, err
		}
		job.State = &JobState{JobID: job.ID, StartIndexes: start.Indexes, HasSubmittedStart: true}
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
	if job == nil || job.IsFinished || (outcome.RequiresWaiting && !q.IsWaiting(job.ID)) {
		return nil
	}
	repaired := job.Damage
	job.Selection = Selection{}
	job.IsFinished, job.Error, job.Result, job.Damage, job.State = true, outcome.Error, outcome.Result, nil, nil
	switch operation := job.Request.Operation; {
	case operation == adminapi.BackupCreate:
		if q.LastError = job.Error; job.Error == "" {
			q.LastBackupID, q.LastBackupAt = job.ID, job.SubmittedAt
			q.NeedsFullBackup = q.NeedsFullBackup && !job.Request.Full
			q.Damage = slices.DeleteFunc(slices.Clone(q.Damage), func(damage layers.Damage) bool { return slices.Contains(repaired, damage) })
		}
	case outcome.NeedsFullBackup:
		// A prune reports a damaged old backup until that expires, and no new one helps.
		q.NeedsFullBackup, q.LastError = q.NeedsFullBackup || operation != adminapi.BackupPrune, job.Error
	case outcome.ReportsDamage:
		q.LastError = job.Error
	}
	if q.Damage = q.Damage.Add(outcome.Damage...); len(outcome.Damage) > 0 && job.Error == "" {
		q.LastError = fmt.Sprintf("damaged or missing files: %v", outcome.Result.DamagedFiles)
	}
	if outcome.VerifyCursor != nil {
		q.VerifyCursor = *outcome.VerifyCursor
	}
	return job
}

// SaveState records the progress of a job that has not finished.
func (q *Queue) SaveState(state JobState) {
	q.Jobs = slices.Clone(q.Jobs)
	if job := q.FindJob(state.JobID); job != nil && !job.IsFinished {
		job.State = &state
	}
}

// ForgetRepository drops what the queue knows of a repository that is being replaced.
func (q *Queue) ForgetRepository() error {
	if unfinished := q.ListUnfinished(); len(unfinished) > 0 {
		return fmt.Errorf("%s job %s uses the repository; wait for it, or run `shredstore backup cancel`: %w",
			unfinished[0].Request.Operation, unfinished[0].ID, wire.ErrConflict)
	}
	q.LastBackupID, q.LastBackupAt, q.LastError = "", time.Time{}, ""
	return nil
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
			if job.LastBackupID, job.VerifyCursor = q.LastBackupID, q.VerifyCursor; job.Request.Operation != adminapi.BackupCreate {
				job.Damage = q.Damage
			}
			job.CreateIDs, job.LastPointID = q.listCreateIDs(), q.LastPointID
			if prune := q.GetLastFinished(adminapi.BackupPrune); prune.Error == "" && q.LastBackupID != "" { // It is empty after a move of the repository.
				job.LastPruneID = prune.ID
			}
			runnable = append(runnable, job)
		}
	}
	return runnable
}

func (q *Queue) listCreateIDs() (ids []string) {
	for index := range q.Jobs {
		if q.Jobs[index].Request.Operation == adminapi.BackupCreate {
			ids = append(ids, q.Jobs[index].ID)
		}
	}
	return ids
}

// getLastFinishedCreateID returns "" if no create job has finished.
func (q *Queue) getLastFinishedCreateID() string {
	if job := q.FindJob(q.LastCreateID); job != nil && !job.IsFinished {
		return q.findFirstJob(func(job Job) bool { return !job.IsFinished && job.Request.Operation == adminapi.BackupCreate }).PreviousCreateID
	}
	return q.LastCreateID
}

// IsWaiting reports whether job id has not started because of an earlier one.
func (q *Queue) IsWaiting(id string) bool {
	hasID := func(job Job) bool { return job.ID == id }
	return slices.ContainsFunc(q.ListUnfinished(), hasID) && !slices.ContainsFunc(q.ListRunnable(), hasID)
}

// FindBlockingPrune returns the ID of a waiting prune if only such prunes keep a backup or a
// restore from running, and else "".
func (q *Queue) FindBlockingPrune() string {
	unfinished := q.ListUnfinished()
	pruneIndex := slices.IndexFunc(unfinished, func(job Job) bool { return job.Request.Operation == adminapi.BackupPrune })
	for _, operation := range []adminapi.BackupOperation{adminapi.BackupCreate, adminapi.BackupRestore} {
		if index := slices.IndexFunc(unfinished, func(job Job) bool { return job.Request.Operation == operation }); pruneIndex > 0 && index > pruneIndex {
			return unfinished[pruneIndex].ID
		}
	}
	return ""
}

func (j Job) isRestore() bool { return j.Request.Operation == adminapi.BackupRestore }

func (j Job) conflictsWith(other Job) bool {
	a, b := j.Request.Operation, other.Request.Operation
	return a == b || a == adminapi.BackupPrune || b == adminapi.BackupPrune
}

// GetLastFinished returns the last job of operation that has finished and was not
// canceled, or the zero job. It ignores dry runs, and verifications that are not rolling.
func (q *Queue) GetLastFinished(operation adminapi.BackupOperation) Job {
	for _, job := range slices.Backward(q.Jobs) {
		if request := job.Request; job.IsFinished && request.Operation == operation && !request.DryRun &&
			request.Rolling == (operation == adminapi.BackupVerify) && !job.IsCanceled() {
			return job
		}
	}
	return Job{}
}

// HasDamage reports whether the newest backup may depend on a damaged file.
func (q *Queue) HasDamage() bool { return q.NeedsFullBackup || len(q.Damage) > 0 }

// HasRestoredSince reports whether a restore after the job jobID may have changed a partition.
func (q *Queue) HasRestoredSince(jobID string) bool {
	return slices.ContainsFunc(q.Jobs, func(job Job) bool {
		hasChanges := job.Request.FromReturned || job.Result.RecreatedPartitions > 0 || job.Result.RestoredObjects+job.Result.RemovedObjects > 0
		return job.ID > jobID && !job.Request.DryRun && hasChanges
	})
}

// GetLastBackupTime returns when the newest complete backup started, or zero.
func (q *Queue) GetLastBackupTime() time.Time { return cmp.Or(q.LastBackupAt, parseID(q.LastBackupID)) }
