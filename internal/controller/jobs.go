package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	jobWaitTimeout  = time.Second
	jobPollInterval = 10 * time.Millisecond
)

func (l *leader) listBackups(ctx context.Context, _ struct{}) (client.BackupsResponse, error) {
	files, err := repository.Open(l.config.Settings.BackupRepository)
	if err != nil {
		return client.BackupsResponse{}, err
	}
	backups, err := backup.ListBackups(ctx, files, l.config.Settings.ClusterID)
	return client.BackupsResponse{Backups: backups}, err
}

func (l *leader) submitJob(ctx context.Context, submission backup.Submission) (client.BackupJob, error) {
	if err := submission.Validate(); err != nil {
		return client.BackupJob{}, err
	}
	result, err := l.propose(ctx, command{SubmitJob: &submission})
	job, _ := result.(backup.Job)
	return job.BackupJob, err
}

// waitForJob describes a job once it has finished, or after jobWaitTimeout.
func (l *leader) waitForJob(ctx context.Context, id string) (client.BackupJob, error) {
	for deadline := time.Now().Add(jobWaitTimeout); ; {
		var job *backup.Job
		l.machine.read(func() { job = l.machine.jobs.FindJob(id) })
		if job == nil {
			return client.BackupJob{}, fmt.Errorf("backup job %.64q: %w", id, wire.ErrNotFound)
		}
		if job.IsFinished || time.Now().After(deadline) || wait.Sleep(ctx, jobPollInterval) != nil {
			return l.describeJob(*job), nil
		}
	}
}

func (l *leader) describeJob(job backup.Job) client.BackupJob {
	progress, _ := l.runningJobs.Load(job.ID)
	job.Progress, _ = progress.(client.BackupProgress)
	return job.BackupJob
}

// startJobs starts the runnable jobs and submits the scheduled ones.
func (l *leader) startJobs(ctx context.Context) error {
	if time.Since(l.contacts.createdAt) < contactWindow {
		return nil
	}
	var due *backup.Submission
	// A job leaves runningJobs only after its outcome has been applied, so under
	// the machine's lock a finished job cannot be started again.
	l.machine.read(func() {
		policy := l.machine.policy
		for _, job := range l.machine.jobs.ListRunnable() {
			if _, isRunning := l.runningJobs.LoadOrStore(job.ID, nil); !isRunning {
				l.activities.Go(func() { l.completeJob(ctx, job, policy) })
			}
		}
		due = l.machine.jobs.FindDueJob(policy, time.Now())
	})
	if due == nil || l.config.Settings.BackupRepository == "" {
		return nil
	}
	_, err := l.submitJob(ctx, *due)
	return err
}

// completeJob runs job and commits its outcome. If ctx ends first, the next
// leader resumes the job.
func (l *leader) completeJob(ctx context.Context, job backup.Job, policy client.Policy) {
	defer l.runningJobs.Delete(job.ID)
	result, err := l.runJob(ctx, job, policy)
	outcome := backup.Outcome{JobID: job.ID, Result: result, FoundDamage: errors.Is(err, wire.ErrCorrupt)}
	if err != nil {
		outcome.Error = err.Error()
	}
	for ; ctx.Err() == nil; time.Sleep(tickInterval) {
		if _, err := l.propose(ctx, command{FinishJob: &outcome}); err == nil {
			l.config.Logger.Info("backup job finished", "job", job.ID, "operation", job.Request.Operation, "error", outcome.Error)
			return
		}
	}
}

func (l *leader) runJob(ctx context.Context, job backup.Job, policy client.Policy) (client.BackupResult, error) {
	files, err := repository.Open(l.config.Settings.BackupRepository)
	if err == nil && job.Request.Operation == client.BackupRestore && job.ID <= l.lastInheritedJobID {
		// The previous leader's imports must end before this restore can.
		err = wait.Sleep(ctx, time.Until(l.contacts.createdAt.Add(backup.TaskExpiry)))
	}
	if err != nil {
		return client.BackupResult{}, err
	}
	coordinator := backup.Coordinator{
		Endpoint: l.config.Endpoint, Settings: l.config.Settings, Files: files, Cluster: l, Keys: l.keys, Fencer: l.config.Storage,
	}
	return coordinator.RunJob(ctx, job, policy, func(progress client.BackupProgress) { l.runningJobs.Store(job.ID, progress) })
}
