package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// unmountedRepository fails the first failureCount calls of Get.
type unmountedRepository struct {
	repository.Repository
	failureCount atomic.Int64
}

func (r *unmountedRepository) Get(ctx context.Context, name string) ([]byte, error) {
	if r.failureCount.Add(-1) >= 0 {
		return nil, repository.ErrNotMounted
	}
	return r.Repository.Get(ctx, name)
}

// recreationFailureCluster ends a restore at its first step after the read of the manifest.
type recreationFailureCluster struct{ *testCluster }

func (recreationFailureCluster) RecreateLostPartitions(context.Context, adminapi.BackupRequest) ([]wire.PartitionID, error) {
	return nil, errors.New("the manifest was read")
}

func TestInheritedRestoreOutlastsAnOutageOfTheRepository(t *testing.T) {
	for isInherited, expected := range map[bool]string{false: "nothing was restored", true: "the manifest was read"} {
		c, job := startTestCluster(t, wire.MaxClusterVersion), newJob(adminapi.BackupRestore)
		job.Request.BackupID, job.Request.All, job.Request.LostOnly = c.createBackups(1), true, true
		files := &unmountedRepository{Repository: c.coordinator.Files}
		files.failureCount.Store(6)
		c.coordinator.Files, c.coordinator.Cluster, c.coordinator.IsJobInherited = files, recreationFailureCluster{c}, isInherited
		c.expectError(c.runJob(time.Hour, job), expected)
	}
}

func TestInheritedRestoreFailsAfterTheStallTimeout(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, job := &testCluster{t: t, now: time.Now()}, newJob(adminapi.BackupRestore)
		c.coordinator = &Coordinator{Store: &Store{Files: readErrorRepository{err: repository.ErrNotMounted}}, IsJobInherited: true}
		job.Request.BackupID, job.Request.All, job.Request.LostOnly = "20270101T000000.000Z", true, true
		c.expectError(c.runJob(0, job), "may be unfinished")
		if elapsed := time.Since(c.now); elapsed < stallTimeout || elapsed > stallTimeout+time.Second {
			t.Errorf("the job failed after %s, expected %s", elapsed, stallTimeout)
		}
	})
}
