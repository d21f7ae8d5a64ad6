package controller

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	repositoryProbeInterval = 3 * time.Second
	repositoryProbeTimeout  = 5 * time.Second
)

// repositoryProbe measures whether the repository still holds the last backup.
type repositoryProbe struct {
	// isRunning stays set while a hung filesystem blocks a probe.
	isRunning atomic.Bool
	latest    atomic.Pointer[probeResult]
}

type probeResult struct {
	backupID string
	err      error
}

func (l *leader) probeRepository(ctx context.Context) error {
	var policy adminapi.Policy
	var id string
	l.machine.read(func() { policy, id = l.machine.policy, l.machine.jobs.LastBackupID })
	if id == "" {
		return nil
	}
	probeContext, cancel := context.WithTimeout(ctx, repositoryProbeTimeout)
	defer cancel()
	results := make(chan error, 1)
	if !l.probe.isRunning.Swap(true) {
		go func() {
			store, err := l.openStore(policy)
			if err == nil {
				err = store.CheckBackupExists(probeContext, id)
			}
			l.probe.isRunning.Store(false)
			results <- err
		}()
	}
	result := &probeResult{backupID: id}
	select {
	case result.err = <-results:
	case <-probeContext.Done():
		result.err = fmt.Errorf("the repository has not answered for %s", repositoryProbeTimeout)
	}
	l.probe.latest.Store(result)
	return wait.Sleep(ctx, repositoryProbeInterval)
}

// getProbeError returns why the last backup of jobs could not be found just now, or nil.
func (l *leader) getProbeError(jobs *backup.Queue) error {
	if result := l.probe.latest.Load(); result != nil && result.backupID == jobs.LastBackupID {
		return result.err
	}
	return nil
}

func (l *leader) isLastBackupMissing(jobs *backup.Queue) bool {
	return errors.Is(l.getProbeError(jobs), wire.ErrNotFound)
}

// describeBackupError prefers what was just measured to what a job has reported.
func (l *leader) describeBackupError(jobs *backup.Queue) string {
	if err := l.getProbeError(jobs); err != nil {
		return err.Error()
	}
	if last := jobs.GetLastFinished(adminapi.BackupCreate); jobs.LastError == "" && last.ID == jobs.LastBackupID && last.Result.DamagedObjects > 0 {
		return fmt.Sprintf("backup %s lacks %d objects of which no replica has an intact copy; `shredstore damage list` names them", last.ID, last.Result.DamagedObjects)
	}
	return jobs.LastError
}
