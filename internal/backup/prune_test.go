package backup

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// omittingRepository leaves the files whose names contain omitted out of its listings.
type omittingRepository struct {
	repository.Repository
	omitted string
}

func (r omittingRepository) List(ctx context.Context, prefix string) ([]repository.File, error) {
	files, err := r.Repository.List(ctx, prefix)
	return slices.DeleteFunc(files, func(file repository.File) bool { return strings.Contains(file.Name, r.omitted) }), err
}

func TestPruneKeepsBackupThatListingOmits(t *testing.T) {
	for omittedIndex, expectedError := range []string{"", "", "the listing omitted"} {
		c := startTestCluster(t, wire.ClusterVersion3)
		ids := []string{c.createBackups(3), c.createBackups(1), c.createBackups(1)}
		c.coordinator.Files = omittingRepository{c.coordinator.Files, ids[omittedIndex]}
		outcome := c.runJob(time.Hour, newJob(adminapi.BackupPrune))
		for _, id := range ids {
			verification := newJob(adminapi.BackupVerify)
			verification.Request.BackupID = id
			c.expectError(c.runJob(time.Second, verification), "")
			testutil.RequireNoError(t, c.coordinator.CheckBackupExists(t.Context(), id))
		}
		c.expectError(outcome, expectedError)
	}
}

func TestPruneKeepsTheLastIntactBackup(t *testing.T) {
	c := startTestCluster(t, wire.ClusterVersion3)
	intactID := c.createBackups(1)
	c.incarnation.Add(1) // The next backup reuses no index.
	damagedID := c.createBackups(1)
	files, err := c.coordinator.Files.List(t.Context(), "records/")
	testutil.RequireNoError(t, err)
	for _, file := range files {
		if strings.Contains(file.Name, damagedID) {
			testutil.RequireNoError(t, c.coordinator.Files.Delete(t.Context(), file.Name))
		}
	}
	prune := newJob(adminapi.BackupPrune)
	prune.Request.KeepLast = 1
	outcome := c.runJob(time.Hour, prune)
	if c.expectError(outcome, "create a backup first"); len(outcome.Damage) == 0 {
		t.Error("the outcome has no damage, expected the missing index")
	}
	testutil.RequireNoError(t, c.coordinator.CheckBackupExists(t.Context(), intactID))

	c.incarnation.Add(1)
	c.createBackups(1)
	c.expectError(c.runJob(time.Hour, prune), "")
	c.listBackups(1)
}
