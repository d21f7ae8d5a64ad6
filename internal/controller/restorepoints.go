package controller

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
)

const (
	// shortRoundInterval replaces a longer period until there is a restore point, and once the deltas that the last one lacks have arrived.
	shortRoundInterval = time.Second
	// minConfirmationInterval bounds the log entries of an idle cluster.
	minConfirmationInterval = 10 * time.Second
	// maxRecoveryPointDelay is how much older than the period the recovery point of a healthy cluster may be.
	maxRecoveryPointDelay = 45 * time.Second
)

// roundSchedule belongs to the goroutine of writeRestorePoints.
type roundSchedule struct {
	startedAt time.Time
	hasFailed bool
	// enabledAt is when this leader first found the continuous backup on, or nil. Other goroutines read it.
	enabledAt atomic.Pointer[time.Time]
	// lastBackupID and location are those at startedAt.
	lastBackupID, location string
}

// writeRestorePoints runs a round of the continuous backup if one is due.
func (l *leader) writeRestorePoints(ctx context.Context) error {
	policy := l.getPolicy()
	interval := time.Duration(policy.ContinuousBackupSeconds) * time.Second
	// A round may have lacked the backup that has just ended, and a partial one must not stay newer than the last restore point.
	lastBackupID := new(l.GetQueue()).GetLastFinished(adminapi.BackupCreate).ID
	location := l.getRepositoryLocation(policy)
	if interval == 0 || location == "" {
		l.rounds.enabledAt.Store(nil)
	} else {
		l.rounds.enabledAt.CompareAndSwap(nil, new(time.Now()))
	}
	if status := l.archiver.GetStatus(); status.PointID == "" || status.HasLateResult && status.Err != nil {
		interval = min(interval, shortRoundInterval)
	}
	isDue := time.Since(l.rounds.startedAt) >= interval || lastBackupID != l.rounds.lastBackupID || location != l.rounds.location
	if interval == 0 || !isDue || location == "" || l.getClusterVersion() < wire.ClusterVersion5 || time.Since(l.heartbeats.createdAt) < contactWindow {
		return nil
	}
	l.rounds.startedAt, l.rounds.lastBackupID, l.rounds.location = time.Now(), lastBackupID, location
	store, err := l.openStore(policy)
	if err != nil {
		return err
	}
	earlier := l.archiver.GetStatus()
	_, err = l.archiver.RunRound(ctx, l.newCoordinator(store), policy)
	hasFailed := err != nil && ctx.Err() == nil && !errors.Is(err, backup.ErrNoBackup)
	if hasFailed && !l.rounds.hasFailed {
		l.config.Logger.Warn("the continuous backup has fallen behind", "error", err)
	}
	l.rounds.hasFailed = hasFailed
	return l.confirmRestorePoint(ctx, earlier)
}

// confirmRestorePoint commits the recovery point if the last round, which followed earlier, has advanced it without a new restore point.
func (l *leader) confirmRestorePoint(ctx context.Context, earlier backup.ArchiveStatus) error {
	status := l.archiver.GetStatus()
	isDue := status.PointID == earlier.PointID && status.RecoveryPoint.Sub(l.GetQueue().Confirmation.RecoveryPoint) >= minConfirmationInterval
	if !isDue || l.getClusterVersion() < wire.ClusterVersion6 {
		return nil
	}
	_, err := l.propose(ctx, command{ConfirmPoint: &backup.PointConfirmation{PointID: status.PointID, RecoveryPoint: status.RecoveryPoint}})
	return err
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
	described := &adminapi.ContinuousBackupStatus{
		LastID: status.PointID, RecoveryPoint: status.RecoveryPoint,
		PendingObjects: status.Completeness.PendingObjectCount, LostObjects: status.Completeness.LostObjectCount,
	}
	if status.Err != nil {
		described.Error = status.Err.Error()
	} else if queue := l.GetQueue(); queue.LastPointID == "" && status.PointID == "" {
		described.Error = "the first restore point has not been written yet"
	} else if age, isMeasured := l.measureRecoveryPointAge(policy, &queue); isMeasured && age > getMaxRecoveryPointAge(policy) {
		described.Error = "the current round has not ended"
	}
	return described
}

func getMaxRecoveryPointAge(policy adminapi.Policy) time.Duration {
	return time.Duration(policy.ContinuousBackupSeconds)*time.Second + maxRecoveryPointDelay
}

// measureRecoveryPointAge returns how much a disaster would lose now. It reports false while the continuous backup is off.
// A round without changes writes nothing, so a new leader cannot know the age until its first round has ended or is overdue.
func (l *leader) measureRecoveryPointAge(policy adminapi.Policy, jobs *backup.Queue) (time.Duration, bool) {
	status, now, enabledAt := l.archiver.GetStatus(), l.getClusterTime(), l.rounds.enabledAt.Load()
	if policy.ContinuousBackupSeconds == 0 || enabledAt == nil || now.IsZero() {
		return 0, false
	}
	age := max(now.Sub(cmp.Or(status.RecoveryPoint, jobs.GetLastBackupTime(), jobs.CreatedAt)), 0)
	isFirstRound := status.Err == nil && age > time.Since(*enabledAt)
	return age, !isFirstRound || time.Since(*enabledAt) > maxRecoveryPointDelay
}

// enableContinuousBackup precedes the raise of the cluster version from version. Earlier releases left the continuous backup off in
// some clusters, although no operator had chosen that. A cluster that has had restore points keeps its policy.
func (l *leader) enableContinuousBackup(ctx context.Context, version wire.ClusterVersion) error {
	isOffByDefault := l.config.Settings.ContinuousBackupSeconds == 0 && l.getPolicy().ContinuousBackupSeconds == 0 && l.GetQueue().LastPointID == ""
	if version >= wire.ClusterVersion6 || !isOffByDefault {
		return nil
	}
	_, err := l.propose(ctx, command{PolicyChanges: map[string]int64{continuousBackupField: backup.DefaultRoundSeconds}})
	return err
}

func (l *leader) selectBackup(ctx context.Context, selector string) (adminapi.Backup, error) {
	store, err := l.openStore(l.getPolicy())
	if err != nil {
		return adminapi.Backup{}, err
	}
	status := l.archiver.GetStatus()
	if status.Interval = time.Duration(l.getPolicy().ContinuousBackupSeconds) * time.Second; status.Interval == 0 {
		status.RoundID = "" // No round will add the writes since then.
	}
	selected, err := store.SelectBackup(ctx, selector, l.GetQueue().LastPointID, status, l.getClusterTime())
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
