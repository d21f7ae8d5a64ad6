package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const repositoryLatency = 200 * time.Millisecond

// slowRepository delays and counts the reads of whole files.
type slowRepository struct {
	repository.Repository
	readCount atomic.Int64
}

func (r *slowRepository) Get(ctx context.Context, name string) ([]byte, error) {
	r.readCount.Add(1)
	time.Sleep(repositoryLatency)
	return r.Repository.Get(ctx, name)
}

func TestManyBackupsAreNotReadInSeries(t *testing.T) {
	const backupCount = 100
	store, newestID := (&testCluster{t: t}).createStore(wire.ClusterSettings{}), ""
	for index := range backupCount {
		newestID = time.Date(2027, 1, 1, index, 0, 0, 0, time.UTC).Format(idLayout)
		testutil.RequireNoError(t, store.writeManifest(t.Context(), &Manifest{ID: newestID}))
	}
	files := &slowRepository{Repository: store.Files}
	store.Files = files
	virtualtime.RunInProcess(t, func(t *testing.T) {
		newest := testutil.RequireValue(store.copyForRequest().readNewestBackup(t.Context(), nil))
		if readCount := files.readCount.Load(); newest.ID != newestID || readCount != 1 {
			t.Errorf("found backup %s with %d reads, expected %s with one", newest.ID, readCount, newestID)
		}
		startedAt := time.Now()
		selected := testutil.RequireValue(store.SelectBackup(t.Context(), adminapi.LatestBackupID, "", ArchiveStatus{}, time.Time{}))
		if elapsed := time.Since(startedAt); selected.ID != newestID || elapsed > backupCount/10*repositoryLatency {
			t.Errorf("selected backup %s after %s, expected %s within %s", selected.ID, elapsed, newestID, backupCount/10*repositoryLatency)
		}
	})
}

func TestBaseOfRestorePointsFollowsARestoreAtOnceAfterAFailedBackup(t *testing.T) {
	var queue Queue
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	runJob := func(operation adminapi.BackupOperation, outcome Outcome) string {
		outcome.JobID = testutil.RequireValue(queue.Submit(Submission{Request: adminapi.BackupRequest{Operation: operation, RequestID: string(operation)}}, now)).ID
		return queue.Finish(outcome).ID
	}
	failedID := runJob(adminapi.BackupCreate, Outcome{Error: "no partition could be copied"})
	if queue.FindDueBase(failedID, now) != nil {
		t.Error("a backup is due just after a failed one, expected a delay")
	}
	runJob(adminapi.BackupRestore, Outcome{Result: adminapi.BackupResult{RecreatedPartitions: 1}})
	if queue.FindDueBase(failedID, now) == nil {
		t.Error("no backup is due after the restore, expected one")
	}
}
