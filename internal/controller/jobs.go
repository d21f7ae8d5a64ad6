package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	jobWaitTimeout  = time.Second
	jobPollInterval = 10 * time.Millisecond
)

// runningJob is a job that this leader runs.
type runningJob struct {
	cancel   context.CancelCauseFunc
	progress atomic.Pointer[adminapi.BackupProgress]
	// damage is that of the job's outcome, until that is committed.
	damage atomic.Pointer[layers.DamageList]
}

func (l *leader) submitJob(ctx context.Context, submission backup.Submission) (adminapi.BackupJob, error) {
	if err := cmp.Or(submission.Validate(), l.checkRestorePointsSupported(&submission)); err != nil {
		return adminapi.BackupJob{}, err
	}
	var err error
	if submission.Start, err = l.readStart(ctx, &submission); err != nil {
		return adminapi.BackupJob{}, err
	}
	if submission.Start != nil && l.getClusterVersion() < wire.ClusterVersion5 {
		// Release 0.5.0 refuses a log entry with the start, so the job gets it only from this leader.
		l.unloggedStarts.Store(submission.Request.RequestID, submission.Start)
		submission.Start = nil
	}
	_, _ = l.fetchClusterTime(ctx) // The last reading stays valid, unless the clocks have stepped since.
	now := l.getClusterTime()
	if submission.Request.Operation == adminapi.BackupPrune {
		now = l.limitPruningTime(now)
	}
	if now.IsZero() {
		return adminapi.BackupJob{}, fmt.Errorf("the time of a majority of the key nodes is unknown: %w", wire.ErrUnavailable)
	}
	submission.SubmittedAt = now.Truncate(time.Millisecond)
	result, err := l.propose(ctx, command{Time: now, SubmitJob: &submission})
	job, _ := result.(backup.Job)
	return l.describeJob(job), err
}

// readStart returns the Start of submission, or nil if it needs none.
func (l *leader) readStart(ctx context.Context, submission *backup.Submission) (*backup.Start, error) {
	if submission.Request.Operation != adminapi.BackupRestore {
		return nil, nil
	}
	// A new leader, and above all a rebuilt one, learns from heartbeats which nodes are up and which partitions exist.
	if err := wait.Sleep(ctx, time.Until(l.heartbeats.createdAt.Add(contactWindow))); err != nil {
		return nil, err
	}
	snapshot := l.machine.takeSnapshot()
	store := &backup.Store{Location: l.getRepositoryLocation(snapshot.Policy)}
	coordinator := backup.Coordinator{Store: store, Endpoint: l.config.Endpoint, Cluster: l}
	return coordinator.ReadStart(ctx, submission, &snapshot.Jobs, snapshot.Policy, l.listDamagedRanges)
}

// listDamagedRanges returns the users whose partitions are unknown, or cannot elect a leader.
func (l *leader) listDamagedRanges() []wire.Range {
	damage := topology.AssessDamage(l.machine.takeSnapshot().Records, l.assessHealth())
	ranges := damage.Gaps
	for _, partition := range slices.Concat(damage.Lost, damage.Unreachable) {
		ranges = append(ranges, partition.Range)
	}
	return ranges
}

// waitForJob describes a job once it has finished or has got its undo point, or after jobWaitTimeout.
func (l *leader) waitForJob(ctx context.Context, id string) (adminapi.BackupJob, error) {
	for deadline, lackedUndoID := time.Now().Add(jobWaitTimeout), false; ; {
		var job *backup.Job
		l.machine.read(func() { job = l.machine.jobs.FindJob(id) })
		if job == nil {
			return adminapi.BackupJob{}, fmt.Errorf("backup job %.64q: %w", id, wire.ErrNotFound)
		}
		described := l.describeJob(*job)
		if job.IsFinished || lackedUndoID && described.Result.UndoID != "" || time.Now().After(deadline) || wait.Sleep(ctx, jobPollInterval) != nil {
			return described, nil
		}
		lackedUndoID = described.Result.UndoID == ""
	}
}

func (l *leader) describeJob(job backup.Job) adminapi.BackupJob {
	if running, isRunning := l.runningJobs.Load(job.ID); isRunning && !job.IsFinished {
		if progress := running.(*runningJob).progress.Load(); progress != nil {
			job.Progress = *progress
		}
	}
	if job.State != nil && !job.IsFinished {
		job.Result.UndoID = job.State.UndoID
	}
	job.Progress.IsStarting = job.IsStarting()
	return job.BackupJob
}

// cancelJob is waitForJob after it has told the job to end. The request is not durable,
// so the caller repeats it until the job has finished.
func (l *leader) cancelJob(ctx context.Context, request adminapi.BackupCancellation) (adminapi.BackupJob, error) {
	var isWaiting bool
	l.machine.read(func() { isWaiting = l.machine.jobs.IsWaiting(request.JobID) })
	if running, isRunning := l.runningJobs.Load(request.JobID); isRunning {
		running.(*runningJob).cancel(backup.ErrCanceled)
	} else if isWaiting {
		if err := l.cancelWaitingJob(ctx, request.JobID); err != nil {
			return adminapi.BackupJob{}, err
		}
	}
	return l.waitForJob(ctx, request.JobID)
}

// cancelWaitingJob has no effect if the job becomes runnable first, since it must then end as a running one does.
func (l *leader) cancelWaitingJob(ctx context.Context, id string) error {
	_, err := l.propose(ctx, command{FinishJob: &backup.Outcome{JobID: id, Error: backup.ErrCanceled.Error(), RequiresWaiting: true}})
	return err
}

// startJobs starts the runnable jobs and submits the scheduled ones.
func (l *leader) startJobs(ctx context.Context) error {
	if time.Since(l.heartbeats.createdAt) < contactWindow {
		return nil
	}
	var due *backup.Submission
	var blockingPruneID string
	now, archiveStatus := l.getClusterTime(), l.archiver.GetStatus()
	// A job leaves runningJobs only after its outcome has been applied, so under
	// the machine's lock a finished job cannot be started again.
	l.machine.read(func() {
		policy := l.machine.policy
		for _, job := range l.machine.jobs.ListRunnable() {
			if _, isRunning := l.runningJobs.Load(job.ID); !isRunning {
				jobContext, cancel := context.WithCancelCause(ctx)
				running := &runningJob{cancel: cancel}
				l.runningJobs.Store(job.ID, running)
				l.activities.Go(func() { l.commitOutcome(ctx, job, running, l.runJob(jobContext, job, policy, running)) })
			}
		}
		blockingPruneID = l.machine.jobs.FindBlockingPrune()
		if l.getRepositoryLocation(policy) != "" && !now.IsZero() {
			due = cmp.Or(l.machine.jobs.FindDueJob(policy, l.isLastBackupMissing(&l.machine.jobs), now), l.findDueBase(archiveStatus, now))
		}
	})
	if blockingPruneID != "" {
		return l.cancelWaitingJob(ctx, blockingPruneID)
	} else if due == nil {
		return nil
	}
	_, err := l.submitJob(ctx, *due)
	return err
}

// commitOutcome finishes job. If ctx ends first, the next leader resumes the job.
func (l *leader) commitOutcome(ctx context.Context, job backup.Job, running *runningJob, outcome backup.Outcome) {
	defer l.runningJobs.Delete(job.ID)
	l.archiveDamage(ctx, running, outcome.Damage)
	l.recordOutcomeEvent(ctx, job, outcome)
	for ; ctx.Err() == nil; time.Sleep(tickInterval) {
		if _, err := l.propose(ctx, command{FinishJob: &outcome}); err == nil {
			l.config.Logger.Info("backup job finished", "job", job.ID, "operation", job.Request.Operation, "error", outcome.Error,
				"damaged_files", outcome.Result.DamagedFiles, "damaged_object_count", outcome.Result.DamagedObjects)
			return
		}
	}
}

func (l *leader) runJob(ctx context.Context, job backup.Job, policy adminapi.Policy, running *runningJob) backup.Outcome {
	defer running.cancel(nil)
	if start, exists := l.unloggedStarts.LoadAndDelete(job.Request.RequestID); exists && job.State == nil {
		job.State = &backup.JobState{JobID: job.ID, StartIndexes: start.(*backup.Start).Indexes}
	}
	store, err := l.openStore(policy)
	if job.Request.FromReturned && err != nil {
		store, err = &backup.Store{}, nil // The cluster need not have a repository.
	}
	isInherited := job.ID <= l.lastInheritedJobID
	if err == nil && job.Request.Operation == adminapi.BackupRestore && isInherited {
		// The previous leader's imports must end before this restore can, even if it is canceled.
		expiry := l.heartbeats.createdAt.Add(backup.TaskExpiry)
		if err = wait.Sleep(ctx, time.Until(expiry)); errors.Is(context.Cause(ctx), backup.ErrCanceled) {
			time.Sleep(time.Until(expiry))
			err = backup.ErrCanceled
		}
	}
	if err != nil {
		return backup.Outcome{JobID: job.ID, Error: err.Error()}
	}
	coordinator := l.newCoordinator(store)
	coordinator.IsJobInherited = isInherited
	runCoordinator := func() backup.Outcome {
		return coordinator.RunJob(ctx, job, policy, func(progress adminapi.BackupProgress) { running.progress.Store(&progress) })
	}
	if job.Request.FromReturned && !job.Request.DryRun {
		return l.recoverAfterExports(ctx, runCoordinator)
	}
	return runCoordinator()
}

// GetClusterVersion implements backup.Cluster.
func (l *leader) GetClusterVersion() wire.ClusterVersion { return l.getClusterVersion() }

// SaveJobState implements backup.Cluster.
func (l *leader) SaveJobState(ctx context.Context, state backup.JobState) error {
	_, err := l.propose(ctx, command{SaveJobState: &state})
	return err
}

// ListOverlapping implements backup.Cluster.
func (l *leader) ListOverlapping(users wire.Range) (partitions []backup.Partition) {
	l.machine.read(func() {
		for _, partition := range l.machine.topology.Partitions {
			if partition.Range.Overlaps(users) {
				partitions = append(partitions, backup.Partition{
					ID: partition.Partition, Range: partition.Range, IsFilling: partition.IsFilling,
					IsEmpty: partition.IsFilling || (partition.IsRestoring && partition.RecoveredReplica == 0),
					Lineage: backup.Lineage{HistoryID: l.machine.topology.Version.HistoryID, Incarnation: partition.Incarnation},
				})
			}
		}
	})
	return partitions
}
