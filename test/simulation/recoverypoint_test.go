package simulation

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// restoreRecoveryPoint ends each scenario that leaves the continuous backup on, and reports whether that is the case. Once the
// status claims every write, it replaces all storage disks and restores the latest point. The caller then reads the history back.
func (c *cluster) restoreRecoveryPoint() bool {
	if testutil.RequireValue(c.admin.GetStatus(c.t.Context())).Backup.Continuous == nil {
		return false
	}
	var expected []objectContents
	for _, users := range c.archivedUsers {
		expected = append(expected, users.readObjects())
	}
	c.logEvent("restoring restore point %s to empty storage nodes", c.waitForRestorePoint())
	nodes := c.listMachines(wire.RoleStorage)
	forEach(nodes, (*machine).losePower)
	time.Sleep(time.Millisecond)
	for _, m := range nodes { // The checks of the files still read these directories.
		testutil.RequireNoError(c.t, os.Rename(m.config.DataDirectory, m.config.DataDirectory+".replaced"))
	}
	forEach(nodes, (*machine).start)
	c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: client.LatestBackupID, All: true, LostOnly: true})
	for index, users := range c.archivedUsers {
		users.requireContents("after the restore of the recovery point", expected[index])
	}
	return true
}

// simulateContinuousBackup runs scenario without the load, on users with a backup and a restore point.
func simulateContinuousBackup(t *testing.T, scenario func(u *archivedUsers, repositoryPath string)) {
	simulate(t, layout{keyNodeCount: 3, gatewayCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u := c.createArchivedUsers(12)
		u.changeObjects(10)
		c.setContinuousBackup(15 * time.Second)
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		c.waitForRestorePoint()
		scenario(u, filepath.Join(c.directory, repositoryDirectory))
	})
}

// writePhotos gives each user a photo under key.
func (u *archivedUsers) writePhotos(key string) {
	for _, userID := range u.userIDs {
		u.writeCount++
		content := fmt.Sprint(u.writeCount, ":", strings.Repeat("x", photoBytes))
		u.waitUntil("the photo is written", func() error { return u.newS3Client(0).Put(u.t.Context(), userID, key, []byte(content)) })
		u.contents[userID+"/"+key] = content
	}
}

// mountCopy replaces the repository with a copy of it, until the returned function is called.
func (c *cluster) mountCopy(path string) (mountOriginal func()) {
	synctest.Wait()
	harness.CopyDirectory(c.t, path, path+".copy")
	testutil.RequireNoError(c.t, errors.Join(os.Rename(path, path+".original"), os.Rename(path+".copy", path)))
	return func() {
		testutil.RequireNoError(c.t, errors.Join(os.Rename(path, path+".copy"), os.Rename(path+".original", path)))
	}
}

func TestRestorePointsBeginWithoutABackup(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, gatewayCount: 1}, func(c *cluster) {
		c.createArchivedUsers(4).writePhotos("0")
		c.setContinuousBackup(15 * time.Second)
		if status := testutil.RequireValue(c.admin.GetStatus(c.t.Context())); status.Verdict == client.VerdictHealthy {
			c.t.Errorf("the verdict is healthy with the continuous backup %+v, expected a problem before the first restore point", status.Backup.Continuous)
		}
		c.waitForRestorePoint()
		c.waitForVerdict(client.VerdictHealthy)
		c.runJob(client.BackupRequest{Operation: client.BackupPrune, KeepLast: 1})
	})
}

func TestRecoveryPointHoldsAfterAMoveToAnIncompleteCopy(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", hasFailover), func(t *testing.T) {
			simulateContinuousBackup(t, func(u *archivedUsers, path string) {
				ctx, movedPath := u.t.Context(), path+".moved"
				u.writePhotos("0")
				u.waitForRestorePoint()
				synctest.Wait()
				harness.CopyDirectory(u.t, path, movedPath)
				testutil.RequireNoError(u.t, os.RemoveAll(filepath.Join(movedPath, "blobs")))
				if hasFailover {
					u.setContinuousBackup(0)
				}
				testutil.RequireValue(u.admin.SetBackupRepository(ctx, movedPath))
				if hasFailover {
					_, leader := u.findLeaders()
					leader.kill()
					u.waitForRepair()
					u.setContinuousBackup(15 * time.Second)
				}
				u.waitForVerdict(client.VerdictHealthy)
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestRecoveryPointHoldsAfterACopyOfTheRepositoryWasMounted(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, path string) {
		mountOriginal := u.mountCopy(path)
		testutil.RequireValue(u.admin.CreateUsers(u.t.Context(), "unarchived"))
		u.writePhotos("0")
		time.Sleep(35 * time.Second)
		mountOriginal()
		u.writePhotos("1")
	})
}

func TestRollbackOnACopyOfTheRepositoryChangesNothing(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, path string) {
		sourceID, mountOriginal := u.waitForRestorePoint(), u.mountCopy(path)
		testutil.RequireValue(u.admin.CreateUsers(u.t.Context(), "unarchived"))
		u.writePhotos("0")
		job, err := u.admin.RunBackupJob(u.t.Context(), client.BackupRequest{Operation: client.BackupRestore, BackupID: sourceID, All: true, Rollback: true}, nil)
		if err == nil || job.Result.UndoID != "" {
			u.t.Errorf("rollback = %+v, %v, expected a failure without an undo point", job, err)
		}
		mountOriginal()
		u.requireContents("after the refused rollback", u.contents)
	})
}

func TestBackupThatBeganOnACopyOfTheRepositoryIsIntactOrFails(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, path string) {
		ctx := u.t.Context()
		u.setContinuousBackup(0)
		u.writePhotos("0")
		mountOriginal := u.mountCopy(path)
		time.Sleep(5 * time.Second)
		time.AfterFunc(15*time.Second, mountOriginal)
		if job, err := u.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil); err == nil {
			time.Sleep(20 * time.Second)
			testutil.RequireValue(u.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupVerify, BackupID: job.ID}, nil))
		}
		u.setContinuousBackup(15 * time.Second)
	})
}

// No job reads the damaged files, and no backup follows.
func TestDamagedFilesOfRestorePointsAreReplacedWithinAMinute(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"bundles": "records/*/*/*.bundle", "blobs": "blobs/*/*/*P-*"} {
		t.Run(name, func(t *testing.T) {
			simulateContinuousBackup(t, func(u *archivedUsers, path string) {
				earlierFiles := strings.Join(testutil.RequireValue(filepath.Glob(filepath.Join(path, "blobs/*/*/*"))), " ")
				u.writePhotos("0")
				u.waitForRestorePoint()
				for _, name := range testutil.RequireValue(filepath.Glob(filepath.Join(path, pattern))) {
					if content := testutil.RequireValue(os.ReadFile(name)); !strings.Contains(earlierFiles, name) {
						content[len(content)/2]++
						testutil.RequireNoError(u.t, os.WriteFile(name, content, 0o600))
					}
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestRecoveryPointAdvancesBesideADiskThatHangsDuringARound(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, _ string) {
		getRecoveryPoint := func() time.Time {
			return testutil.RequireValue(u.admin.GetStatus(u.t.Context())).Backup.Continuous.RecoveryPoint
		}
		u.waitForRestorePoint()
		nextRoundAt := getRecoveryPoint().Add(15 * time.Second)
		time.Sleep(time.Until(nextRoundAt) - time.Second)
		u.writePhotos("0")
		time.Sleep(time.Until(nextRoundAt) + 600*time.Millisecond) // The views wait for a flush.
		u.listMachines(wire.RoleStorage)[0].setSyncDelay(3 * time.Minute)
		u.writePhotos("1")
		writtenAt := time.Now()
		if time.Sleep(time.Minute); getRecoveryPoint().Before(writtenAt) {
			u.t.Errorf("recovery point = %s a minute after the write at %s", getRecoveryPoint(), writtenAt)
		}
		u.endFaults()
		time.Sleep(3 * time.Minute)
	})
}

// After the loss of a volume, those would be the only copies.
func TestBackupReusesTheBlobsOfRestorePointsAfterAFailover(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, _ string) {
		u.writePhotos("0")
		u.waitForRestorePoint()
		u.setContinuousBackup(0)
		_, leader := u.findLeaders()
		leader.kill()
		u.waitForRepair()
		if written := u.runJob(client.BackupRequest{Operation: client.BackupCreate}).Result.WrittenBytes; written >= photoBytes {
			u.t.Errorf("the backup has written %d bytes, expected it to copy no photo again", written)
		}
	})
}

func TestRollbackToAnIdlePeriodIsAcceptedAfterAFailover(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, _ string) {
		time.Sleep(3 * time.Minute)
		u.waitForRestorePoint()
		idleTime, expected := time.Now().Format(time.RFC3339Nano), maps.Clone(u.contents)
		u.writePhotos("0")
		_, leader := u.findLeaders()
		leader.kill()
		u.waitForRepair()
		u.waitForRestorePoint()
		u.rollBack(idleTime, false)
		u.requireContents("after the rollback", expected)
	})
}

// The round finds no change that it can copy, so only a new restore point can say that it lacks the photo.
func TestUndoPointThatLagsIsStoredAsPartial(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, path string) {
		ctx, sourceID, blobPath := u.t.Context(), u.waitForRestorePoint(), filepath.Join(path, "blobs")
		testutil.RequireNoError(u.t, errors.Join(os.MkdirAll(blobPath, 0o700), os.Rename(blobPath, blobPath+".saved"), os.WriteFile(blobPath, nil, 0o600)))
		testutil.RequireNoError(u.t, u.newS3Client(0).Put(ctx, u.userIDs[1], "0", make([]byte, photoBytes)))
		job, _ := u.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupRestore, BackupID: sourceID, All: true, Rollback: true}, nil)
		if undoID := job.Result.UndoID; undoID != "" && testutil.RequireValue(u.admin.SelectBackup(ctx, undoID)).Partial == nil {
			u.t.Errorf("undo point %s is stored as complete, although it lacks the photo", undoID)
		}
		testutil.RequireNoError(u.t, errors.Join(os.Remove(blobPath), os.Rename(blobPath+".saved", blobPath)))
	})
}

func TestRestorePointsContinueWithoutTheKeyArchive(t *testing.T) {
	simulateContinuousBackup(t, func(u *archivedUsers, archivePath string) {
		ctx := u.t.Context()
		getStatus := func() client.ContinuousBackupStatus {
			return *testutil.RequireValue(u.admin.GetStatus(ctx)).Backup.Continuous
		}
		testutil.RequireNoError(u.t, os.Mkdir(archivePath+".data", 0o700))
		testutil.RequireValue(u.admin.SetBackupRepository(ctx, archivePath+".data"))
		u.waitForRestorePoint()
		synctest.Wait()
		testutil.RequireNoError(u.t, errors.Join(os.Rename(archivePath, archivePath+".unmounted"), os.Mkdir(archivePath, 0o700)))
		testutil.RequireValue(u.admin.CreateUsers(ctx, "unarchived"))
		outageStart := time.Now()
		u.writePhotos("0")
		time.Sleep(time.Minute)
		status, expected := getStatus(), maps.Clone(u.contents)
		if status.RecoveryPoint.After(outageStart) || !strings.Contains(status.Error, "key archive") {
			u.t.Errorf("continuous backup = %+v, expected an error, and a recovery point before %s", status, outageStart)
		}
		testutil.RequireNoError(u.t, errors.Join(os.RemoveAll(archivePath), os.Rename(archivePath+".unmounted", archivePath)))
		u.waitForRestorePoint() // Nothing has changed since the last one.
		u.writePhotos("0")
		u.rollBack(status.LastID, false)
		u.requireContents("after the rollback to the outage", expected)
	})
}
