package backup

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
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
	t.Run("missing files", func(t *testing.T) {
		checkPruneAfterDamage(t, func(files repository.Repository, name string) error { return files.Delete(t.Context(), name) })
	})
	t.Run("flipped bit", func(t *testing.T) {
		checkPruneAfterDamage(t, func(files repository.Repository, name string) error {
			if !strings.HasSuffix(name, ".records") {
				return nil
			}
			content := slices.Clone(testutil.RequireValue(files.Get(t.Context(), name)))
			content[len(content)/2] ^= 1
			return files.Put(t.Context(), name, content)
		})
	})
}

// checkPruneAfterDamage calls damageFile for each file under records/ of the newer of two backups.
func checkPruneAfterDamage(t *testing.T, damageFile func(files repository.Repository, name string) error) {
	c := startTestCluster(t, wire.ClusterVersion3)
	c.item.Store(&export.Item{Kind: export.KindRecord, Record: storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Revision: 1, Value: []byte("note")}})
	intactID := c.createBackups(1)
	c.incarnation.Add(1) // The next backup reuses no index.
	damagedID := c.createBackups(1)
	files, err := c.coordinator.Files.List(t.Context(), "records/")
	testutil.RequireNoError(t, err)
	for _, file := range files {
		if strings.Contains(file.Name, damagedID) {
			testutil.RequireNoError(t, damageFile(c.coordinator.Files, file.Name))
		}
	}
	prune := newJob(adminapi.BackupPrune)
	prune.Request.KeepLast = 1
	outcome := c.runJob(time.Hour, prune)
	if c.expectError(outcome, "create a backup first"); len(outcome.Damage) == 0 {
		t.Error("the outcome has no damage, expected the damaged files")
	}
	testutil.RequireNoError(t, c.coordinator.CheckBackupExists(t.Context(), intactID))

	c.incarnation.Add(1)
	c.createBackups(1)
	c.expectError(c.runJob(time.Hour, prune), "")
	c.listBackups(1)
}
