package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (p *testPartition) requireBackupCount(t *testing.T, expectedCount int) {
	t.Helper()
	if ids, err := listBackupIDs(t.Context(), p.files); err != nil || len(ids) != expectedCount {
		t.Fatalf("backups = %v, error = %v, expected %d backups", ids, err, expectedCount)
	}
}

func (p *testPartition) newPruneRun(elapsed time.Duration) *jobRun {
	const secondsPerDay = 24 * 3600
	run := &jobRun{
		Coordinator: &Coordinator{Files: p.files}, reportProgress: func(client.BackupProgress) {},
		policy: client.Policy{BackupIntervalSeconds: secondsPerDay, BackupRetentionSeconds: 3 * secondsPerDay},
	}
	run.job.ID = p.generateJobID(elapsed)
	return run
}

func TestBackupFailsIfRepositoryIsNotShared(t *testing.T) {
	storageNode, keyNode := newTestPartition(t, 1), newTestPartition(t, 1)
	manifest := Manifest{ID: keyNode.generateJobID(0), Layers: []string{storageNode.exportChanges(1).Layer}}
	if err := writeManifest(t.Context(), keyNode.files, manifest); !errors.Is(err, wire.ErrNotFound) {
		t.Errorf("error = %v, expected ErrNotFound", err)
	}
	keyNode.requireBackupCount(t, 0)
}

func TestPruneAfterClockJumpKeepsOneRetentionPeriod(t *testing.T) {
	p := newTestPartition(t, 1)
	for range 5 {
		p.requireNoError(writeManifest(t.Context(), p.files, Manifest{ID: p.generateJobID(24 * time.Hour)}))
	}
	p.requireNoError(p.newPruneRun(365 * 24 * time.Hour).pruneBackups(t.Context()))
	p.requireBackupCount(t, 3)
}

func TestPruneKeepsBackupsOfAnotherCluster(t *testing.T) {
	p := newTestPartition(t, 1)
	for _, cluster := range []wire.ClusterID{{1}, {}, {}, {}} {
		p.requireNoError(writeManifest(t.Context(), p.files, Manifest{ID: p.generateJobID(24 * time.Hour), ClusterID: cluster}))
	}
	if err := p.newPruneRun(time.Hour).pruneBackups(t.Context()); !errors.Is(err, errForeignBackup) {
		t.Errorf("error = %v, expected errForeignBackup", err)
	}
	p.requireBackupCount(t, 4)
}
