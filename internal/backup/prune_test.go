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
		c := startTestCluster(t, wire.MinClusterVersion)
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
	c := startTestCluster(t, wire.MinClusterVersion)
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

func (c *testCluster) listFileNames(prefix, backupID string) (names []string) {
	for _, file := range testutil.RequireValue(c.coordinator.Files.List(c.t.Context(), prefix)) {
		if strings.Contains(file.Name, backupID) {
			names = append(names, file.Name)
		}
	}
	return names
}

func TestPruneKeepsAnUnreadableBackupThatMayBeTheLastCompleteOne(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.partitions = []Partition{{ID: 0, Range: wire.GetInitialRange(0, 2)}, {ID: 1, Range: wire.GetInitialRange(1, 2)}}
	completeID := c.createBackups(1)
	c.isUnavailable = map[wire.PartitionID]bool{1: true}
	c.expectError(c.runJob(time.Hour, newJob(adminapi.BackupCreate)), "is partial")
	for _, name := range c.listFileNames(manifestPrefix, completeID) {
		testutil.RequireNoError(t, c.coordinator.Files.Put(t.Context(), name, []byte("unreadable")))
	}
	prune := newJob(adminapi.BackupPrune)
	prune.Request.KeepLast = 1
	c.expectError(c.runJob(time.Hour, prune), "nothing was pruned")
	testutil.RequireNoError(t, c.coordinator.CheckBackupExists(t.Context(), completeID))

	clear(c.isUnavailable)
	c.createBackups(1)
	c.expectError(c.runJob(time.Hour, prune), "")
	c.listBackups(1)
}

// pruneByAge runs a prune for which all backups but the newest have expired.
func (c *testCluster) pruneByAge() Outcome {
	prune := newJob(adminapi.BackupPrune)
	prune.ID = c.now.Add(time.Hour).Format(idLayout)
	policy := adminapi.Policy{BackupBytesPerSecond: 1 << 30, BackupRetentionSeconds: 1}
	return c.coordinator.RunJob(c.t.Context(), prune, policy, func(adminapi.BackupProgress) {})
}

func TestPruneByAgeKeepsABackupThatLacksOtherFiles(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	earlierID := c.createBackups(1)
	c.incarnation.Add(1) // The next backup reuses no index.
	damagedID := c.createBackups(1)
	for _, name := range c.listFileNames("records/", "") {
		if strings.Contains(name, damagedID) || strings.HasSuffix(name, ".copy") {
			testutil.RequireNoError(t, c.coordinator.Files.Delete(t.Context(), name))
		}
	}
	c.expectError(c.pruneByAge(), "nothing was pruned")
	testutil.RequireNoError(t, c.coordinator.CheckBackupExists(t.Context(), earlierID))
}

func TestKeepLastKeepsTheOnlyCopyOfLostObjects(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	manifest := testutil.RequireValue(c.coordinator.LocateBackup(t.Context(), c.createBackups(2))).Manifest
	manifest.LostObjects = 1
	for _, name := range c.listFileNames(manifestPrefix, manifest.ID) {
		testutil.RequireNoError(t, c.coordinator.Files.Put(t.Context(), name, testutil.RequireValue(c.coordinator.encodeManifest(t.Context(), manifest))))
	}
	prune := newJob(adminapi.BackupPrune)
	prune.Request.KeepLast = 1
	c.expectError(c.runJob(time.Hour, prune), "damage list")
	c.listBackups(2)

	c.createBackups(1)
	c.expectError(c.runJob(time.Hour, prune), "")
	c.listBackups(1)
}

func TestPruneByAgeContinuesAfterSharedDamage(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	manifest := testutil.RequireValue(c.coordinator.LocateBackup(t.Context(), c.createBackups(1))).Manifest
	manifest.ID = c.now.Add(time.Minute).Format(idLayout)
	testutil.RequireNoError(t, c.coordinator.Files.Put(t.Context(), formatManifestName(manifest.ID), testutil.RequireValue(c.coordinator.encodeManifest(t.Context(), manifest))))
	for _, name := range c.listFileNames("records/", "") {
		testutil.RequireNoError(t, c.coordinator.Files.Delete(t.Context(), name))
	}
	c.listBackups(2)
	if outcome := c.pruneByAge(); len(outcome.Damage) == 0 {
		t.Errorf("outcome = %+v, expected the missing index as damage", outcome)
	}
	c.listBackups(1)
}
