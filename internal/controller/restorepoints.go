package controller

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
)

// roundSchedule belongs to the goroutine of writeRestorePoints.
type roundSchedule struct {
	startedAt time.Time
	hasFailed bool
	// lastBackupID is that of the queue at startedAt.
	lastBackupID string
}

// writeRestorePoints runs a round of the continuous backup if one is due.
func (l *leader) writeRestorePoints(ctx context.Context) error {
	policy := l.getPolicy()
	interval := time.Duration(policy.ContinuousBackupSeconds) * time.Second
	// A round may have lacked the backup that has just ended.
	lastBackupID := l.GetQueue().LastBackupID
	isDue := time.Since(l.rounds.startedAt) >= interval || lastBackupID != l.rounds.lastBackupID
	if interval == 0 || !isDue || l.getRepositoryLocation(policy) == "" || time.Since(l.heartbeats.createdAt) < contactWindow {
		return nil
	}
	l.rounds.startedAt, l.rounds.lastBackupID = time.Now(), lastBackupID
	store, err := l.openStore(policy)
	if err != nil {
		return err
	}
	_, err = l.archiver.RunRound(ctx, l.newCoordinator(store), policy)
	hasFailed := err != nil && ctx.Err() == nil && !errors.Is(err, backup.ErrNoBackup)
	if hasFailed && !l.rounds.hasFailed {
		l.config.Logger.Warn("the continuous backup has fallen behind", "error", err)
	}
	l.rounds.hasFailed = hasFailed
	return nil
}

func (l *leader) newCoordinator(store *backup.Store) *backup.Coordinator {
	return &backup.Coordinator{Store: store, Endpoint: l.config.Endpoint, Cluster: l, Keys: l.keys, Fencer: l.config.Storage, Archiver: l.archiver}
}

// findDueBase returns the backup that restore points need, or nil. It needs the machine's mutex. A backup that began
// before the last lost partition is restored would be partial.
func (l *leader) findDueBase(status backup.ArchiveStatus, now time.Time) *backup.Submission {
	if !status.NeedsBackup || l.machine.policy.ContinuousBackupSeconds == 0 {
		return nil
	}
	for _, partition := range l.machine.topology.Partitions {
		if partition.IsIncomplete() {
			return nil
		}
	}
	return l.machine.jobs.FindDueBase(status.LastCreateID, now)
}

// GetQueue implements backup.PointLog.
func (l *leader) GetQueue() (queue backup.Queue) {
	l.machine.read(func() { queue = l.machine.jobs })
	return queue
}

// GetClusterTime implements backup.PointLog.
func (l *leader) GetClusterTime() time.Time { return l.getClusterTime() }

// CommitPointID implements backup.PointLog.
func (l *leader) CommitPointID(ctx context.Context, id string) error {
	_, err := l.propose(ctx, command{RestorePointID: id})
	return err
}

// describeContinuousBackup returns nil while that is off.
func (l *leader) describeContinuousBackup(policy adminapi.Policy) *adminapi.ContinuousBackupStatus {
	if policy.ContinuousBackupSeconds == 0 || l.getRepositoryLocation(policy) == "" {
		return nil
	}
	status := l.archiver.GetStatus()
	described := &adminapi.ContinuousBackupStatus{LastID: status.PointID, RecoveryPoint: status.RecoveryPoint}
	if status.Err != nil {
		described.Error = status.Err.Error()
	}
	return described
}

// measureRecoveryPointAge returns how much a disaster would lose now. It reports false while the continuous backup is off, has
// no backup to start from, or has not yet ended its first round on this leader.
func (l *leader) measureRecoveryPointAge(policy adminapi.Policy, jobs *backup.Queue) (time.Duration, bool) {
	status := l.archiver.GetStatus()
	if status.RecoveryPoint.IsZero() && status.Err != nil {
		status.RecoveryPoint = jobs.GetLastBackupTime()
	}
	now := l.getClusterTime()
	return max(now.Sub(status.RecoveryPoint), 0), policy.ContinuousBackupSeconds > 0 && !status.RecoveryPoint.IsZero() && !now.IsZero()
}

func (l *leader) selectBackup(ctx context.Context, selector string) (adminapi.Backup, error) {
	store, err := l.openStore(l.getPolicy())
	if err != nil {
		return adminapi.Backup{}, err
	}
	selected, err := store.SelectBackup(ctx, selector, l.GetQueue().LastPointID, l.archiver.GetStatus(), l.getClusterTime())
	return selected, preventRetry(err)
}

func (l *leader) listRestorePoints(ctx context.Context, _ struct{}) (response adminapi.RestorePointsResponse, _ error) {
	store, err := l.openStore(l.getPolicy())
	if err == nil {
		response.IDs, err = store.ListPointIDs(ctx)
	}
	return response, preventRetry(err)
}

// checkRestorePointsSupported fails if submission needs a later cluster version.
func (l *leader) checkRestorePointsSupported(submission *backup.Submission) error {
	if !submission.Request.Rollback {
		return nil
	}
	return l.getClusterVersion().Require(wire.ClusterVersion5, "a rollback")
}
