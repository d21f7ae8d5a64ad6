package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// objectContents maps USER/KEY to the content of each object.
type objectContents map[string]string

// archivedUsers changes the objects of users that the load does not know.
type archivedUsers struct {
	*cluster
	userIDs    []string
	contents   objectContents
	writeCount int
}

func (c *cluster) createArchivedUsers(userCount int) *archivedUsers {
	u := &archivedUsers{cluster: c, contents: objectContents{}}
	for index := range userCount {
		u.userIDs = append(u.userIDs, fmt.Sprint("archived-", index))
	}
	c.archivedUsers = append(c.archivedUsers, u)
	c.createVersionedUser(u.userIDs[0])
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), u.userIDs[1:]...))
	return u
}

func (c *cluster) setContinuousBackup(interval time.Duration) {
	testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"continuous_backup_seconds": int64(interval / time.Second)}))
}

// waitForRestorePoint returns the ID of one that has every write so far.
func (c *cluster) waitForRestorePoint() (id string) {
	c.t.Helper()
	now := time.Now()
	c.waitUntil("the recovery point has passed the last write", func() error {
		status, err := c.admin.GetStatus(c.t.Context())
		if err != nil || status.Backup.Continuous.RecoveryPoint.Before(now) {
			return cmp.Or(err, fmt.Errorf("continuous backup = %+v", status.Backup.Continuous))
		}
		id = status.Backup.Continuous.LastID
		return nil
	})
	return id
}

func (u *archivedUsers) changeObjects(changeCount int) {
	ctx, s3Client := u.t.Context(), u.newS3Client(0)
	for range changeCount {
		userID, key, otherKey := u.userIDs[u.random.IntN(len(u.userIDs))], fmt.Sprint(u.random.IntN(4)), fmt.Sprint(u.random.IntN(4))
		name, step := userID+"/"+key, u.random.IntN(6)
		u.writeCount++
		switch content, exists := u.contents[name]; {
		case step == 0:
			u.waitUntil("the object is deleted", func() error {
				_, err := s3Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: &key})
				return err
			})
			delete(u.contents, name)
		case step == 1 && exists && key != otherKey:
			rename := client.BatchRequest{IdempotencyToken: fmt.Sprint(u.writeCount), Operations: []client.BatchOperation{{Type: client.BatchRename, Key: otherKey, Source: key}}}
			u.waitUntil("the object is renamed", func() error {
				_, err := u.admin.RunBatch(ctx, userID, rename)
				return err
			})
			delete(u.contents, name)
			u.contents[userID+"/"+otherKey] = content
		default:
			u.contents[name] = fmt.Sprint(u.writeCount, ":", strings.Repeat("x", map[bool]int{true: photoBytes, false: 10}[step == 2]))
			u.waitUntil("the object is written", func() error { return s3Client.Put(ctx, userID, key, []byte(u.contents[name])) })
		}
	}
}

func (u *archivedUsers) readObjects() objectContents {
	found, s3Client := objectContents{}, u.newS3Client(0)
	for _, userID := range u.userIDs {
		for keyIndex := range 4 {
			u.waitUntil("the object is read", func() error {
				content, err := s3Client.Get(u.t.Context(), userID, fmt.Sprint(keyIndex))
				if err == nil {
					found[fmt.Sprint(userID, "/", keyIndex)] = string(content)
				} else if harness.GetErrorCode(err) != "NoSuchKey" {
					return err
				}
				return nil
			})
		}
	}
	return found
}

func (u *archivedUsers) requireContents(description string, expected objectContents) {
	u.t.Helper()
	u.contents = u.readObjects()
	for _, name := range slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(u.contents))) {
		if u.contents[name] != expected[name] {
			u.t.Fatalf("%s: object %s is %.8q, expected %.8q", description, name, u.contents[name], expected[name])
		}
	}
}

func (u *archivedUsers) rollBack(selector string, isDryRun bool) client.BackupResult {
	return u.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: selector, Users: u.userIDs, Rollback: true, DryRun: isDryRun}).Result
}

func TestRollbackReachesEveryRestorePointAndCanBeUndone(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 4, partitionCount: 3}, func(c *cluster) {
		u, ctx, repositoryPath := c.createArchivedUsers(6), c.t.Context(), filepath.Join(c.directory, repositoryDirectory)
		u.changeObjects(20)
		c.setContinuousBackup(2 * time.Second)
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		faults := []func(){
			func() {},
			func() {
				parent := c.listPartitions()[0]
				_, _ = c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation}) // It may be moving.
			},
			func() { c.shuffleMachines(wire.RoleStorage)[0].losePower() },
			func() {
				_, controllerLeader := c.findLeaders()
				controllerLeader.kill()
			},
			func() {
				c.runJob(client.BackupRequest{Operation: client.BackupCreate})
				c.runJob(client.BackupRequest{Operation: client.BackupPrune})
			},
			func() {
				testutil.RequireNoError(c.t, os.Rename(repositoryPath, repositoryPath+".unmounted"))
				u.changeObjects(5)
				time.Sleep(5 * time.Second)
				if status := testutil.RequireValue(c.admin.GetStatus(ctx)).Backup.Continuous; status.Error == "" {
					c.t.Errorf("continuous backup = %+v during an outage of the repository, expected an error", status)
				}
				testutil.RequireNoError(c.t, os.Rename(repositoryPath+".unmounted", repositoryPath))
			},
		}
		contentsByTime := map[string]objectContents{}
		for _, faultIndex := range c.random.Perm(len(faults)) {
			u.changeObjects(5)
			faults[faultIndex]()
			u.changeObjects(5)
			c.waitForRestorePoint()
			time.Sleep(time.Millisecond)
			contentsByTime[time.Now().Format(time.RFC3339Nano)] = maps.Clone(u.contents)
			c.waitForRepair()
		}
		u.changeObjects(5)
		for moment, expected := range contentsByTime {
			before, predicted := maps.Clone(u.contents), u.rollBack(moment, true)
			u.requireContents("after a dry run", before)
			result := u.rollBack(moment, false)
			u.requireContents("after the rollback to "+moment, expected)
			if result.RestoredObjects != predicted.RestoredObjects || result.RemovedObjects != predicted.RemovedObjects {
				c.t.Errorf("result = %+v, but the dry run gave %+v", result, predicted)
			}
			if repeated := u.rollBack(moment, true); repeated.RestoredObjects+repeated.RemovedObjects > 0 {
				c.t.Errorf("a second rollback would give %+v, expected no change", repeated)
			}
			if c.drawBool() {
				u.rollBack(result.UndoID, false)
				u.requireContents("after the undo", before)
			}
		}

		// The prune deletes the older restore points, and no file of the newest.
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		u.changeObjects(5)
		c.waitForRestorePoint()
		earlierIDs := testutil.RequireValue(c.admin.ListRestorePoints(ctx))
		c.runJob(client.BackupRequest{Operation: client.BackupPrune, KeepLast: 1})
		if ids := testutil.RequireValue(c.admin.ListRestorePoints(ctx)); ids[0] == earlierIDs[0] || len(testutil.RequireValue(c.admin.ListBackups(ctx))) > 2 {
			c.t.Errorf("the prune has left the restore points %v, or more backups than their bases", ids)
		} else {
			c.runJob(client.BackupRequest{Operation: client.BackupVerify, BackupID: ids[0]})
		}
		c.runJob(client.BackupRequest{Operation: client.BackupVerify, BackupID: client.LatestBackupID})
	})
}

func TestRollbackKeepsTheRequestsThatFollowItsStart(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		u, ctx, s3Client := c.createArchivedUsers(3), c.t.Context(), c.newS3Client(0)
		writeAll := func(content string, keys ...string) {
			for _, userID := range u.userIDs {
				for _, key := range keys {
					testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, key, []byte(content)))
				}
			}
		}
		writeAll("backup", "0", "1")
		backupID := c.runJob(client.BackupRequest{Operation: client.BackupCreate}).ID
		writeAll("faulty", "0", "1", "2", "3")
		repositoryPath := filepath.Join(c.directory, repositoryDirectory, "records")
		testutil.RequireNoError(c.t, os.Rename(repositoryPath, repositoryPath+".unmounted"))
		testutil.RequireNoError(c.t, os.WriteFile(repositoryPath, nil, 0o600)) // The job waits for its restore point.
		hasWritten := false
		request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: u.userIDs, Rollback: true}
		testutil.RequireValue(c.admin.RunBackupJob(ctx, request, func(client.BackupJob) {
			if !hasWritten {
				hasWritten = true
				writeAll("later", "1", "3")
				testutil.RequireNoError(c.t, errors.Join(os.Remove(repositoryPath), os.Rename(repositoryPath+".unmounted", repositoryPath)))
			}
		}))
		expected := objectContents{}
		for _, userID := range u.userIDs {
			expected[userID+"/0"], expected[userID+"/1"], expected[userID+"/3"] = "backup", "later", "later"
		}
		u.requireContents("after the rollback", expected)
	})
}

// Each batch writes its number to two objects. The load stops first, because its history would show the lost minute.
func TestLossOfEveryStorageNodeLosesAtMostAMinuteAndSplitsNoBatch(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		u, ctx, s3Client := c.createArchivedUsers(4), c.t.Context(), c.newS3Client(0)
		const writerID, erasedID = "batch-writer", "erased-later"
		testutil.RequireValue(c.admin.CreateUsers(ctx, writerID, erasedID))
		c.setContinuousBackup(15 * time.Second)
		time.Sleep(5 * time.Second) // The first round finds no backup.
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		time.Sleep(time.Second)
		if status := testutil.RequireValue(c.admin.GetStatus(ctx)).Backup.Continuous; status.Error != "" {
			c.t.Errorf("continuous backup = %+v after the first backup, expected no error", status)
		}
		c.requireProgress()
		testutil.RequireNoError(c.t, s3Client.Put(ctx, erasedID, "photo", bytes.Repeat([]byte("x"), photoBytes)))
		number := 0
		for range 2 { // The second loss needs the backup that the controller starts after the first restore.
			u.changeObjects(30)
			c.load.StopLoad()
			lastSafeNumber := number + 1
			for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
				number++
				body := []byte(fmt.Sprintf("%06d", number))
				testutil.RequireValue(c.admin.RunBatch(ctx, writerID, client.BatchRequest{Operations: []client.BatchOperation{
					{Type: client.BatchPut, Key: "a", Body: body}, {Type: client.BatchPut, Key: "b", Body: body},
				}}))
			}
			nodes := c.listMachines(wire.RoleStorage)
			forEach(nodes, (*machine).losePower)
			testutil.RequireValue(c.admin.RequestErasures(ctx, erasedID))
			forEach(nodes, (*machine).wipeDataDirectory)
			forEach(nodes, (*machine).start)
			c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: client.LatestBackupID, All: true, LostOnly: true})
			u.requireContents("after the restore", maps.Clone(u.contents))
			first, second := testutil.RequireValue(s3Client.Get(ctx, writerID, "a")), testutil.RequireValue(s3Client.Get(ctx, writerID, "b"))
			if !bytes.Equal(first, second) || string(first) < fmt.Sprintf("%06d", lastSafeNumber) {
				c.t.Fatalf("the objects are of batches %s and %s, expected one batch from %d on", first, second, lastSafeNumber)
			}
			c.logEvent("the restore has batch %s of %d", first, number)
			c.waitForRestorePoint()
		}
		for _, id := range testutil.RequireValue(c.admin.ListRestorePoints(ctx))[:3] {
			request := client.BackupRequest{Operation: client.BackupRestore, BackupID: id, User: erasedID}
			if _, err := c.admin.RunBackupJob(ctx, request, nil); err == nil {
				c.t.Errorf("restore point %s was restored for an erased user", id)
			}
		}
		if _, err := s3Client.Get(ctx, erasedID, "photo"); err == nil {
			c.t.Error("the photo of the erased user is readable")
		}
	})
}

// A rollup replaces 240 deltas, so the newest restore point then needs none of their files.
func TestRollupReplacesTheDeltasOfAnHour(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, gatewayCount: 1, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u := c.createArchivedUsers(2)
		c.setContinuousBackup(time.Second)
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		listBundles := func() []string {
			return testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, repositoryDirectory, "records/*/*/*.bundle")))
		}
		var replaced []string
		for len(listBundles()) < 250 {
			u.changeObjects(2)
			if time.Sleep(time.Second); len(listBundles()) < 200 {
				replaced = listBundles()
			}
		}
		id, expected := c.waitForRestorePoint(), maps.Clone(u.contents)
		c.setContinuousBackup(0)
		for _, path := range replaced {
			testutil.RequireNoError(c.t, os.Remove(path))
		}
		u.changeObjects(20)
		u.rollBack(id, false)
		u.requireContents("after the rollback", expected)
	})
}

func TestRollbackLeavesTheUsersForWhomItsSourceIsPartial(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u, ctx, nodes := c.createArchivedUsers(2), c.t.Context(), c.listMachines(wire.RoleStorage)
		u.changeObjects(10)
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		u.changeObjects(10)
		forEach(nodes, (*machine).stop)
		c.setContinuousBackup(time.Second)
		var ids []string
		c.waitUntil("a restore point exists", func() (err error) {
			if ids, err = c.admin.ListRestorePoints(ctx); len(ids) == 0 {
				return cmp.Or(err, errors.New("none is listed"))
			}
			return nil
		})
		c.waitForRepair()
		_, err := c.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupRestore, BackupID: ids[0], All: true, Rollback: true}, nil)
		if err == nil || !strings.Contains(err.Error(), "--range") {
			c.t.Errorf("error = %v, expected one that names the ranges", err)
		}
		u.requireContents("after the rollback", maps.Clone(u.contents))
	})
}

func TestRollbackToATimeIsRefusedOnlyIfEarlierWritesMayBeUndone(t *testing.T) {
	simulate(t, layout{storageNodeCount: 3, gatewayCount: 1, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u, ctx := c.createArchivedUsers(2), c.t.Context()
		c.setContinuousBackup(15 * time.Second)
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		u.changeObjects(10)
		pointID := c.waitForRestorePoint()
		time.Sleep(2 * time.Minute) // These rounds find no change, and write no restore point.
		idleTime, idleContents := time.Now().Format(time.RFC3339Nano), maps.Clone(u.contents)
		u.rollBack(idleTime, true)

		c.setContinuousBackup(0)
		time.Sleep(time.Second) // A round may have begun.
		u.changeObjects(10)
		time.Sleep(time.Minute)
		gapTime := time.Now().Format(time.RFC3339Nano)
		requireRefusals := func() {
			for _, request := range []client.BackupRequest{{Rollback: true}, {Rollback: true, DryRun: true}, {Overwrite: true}} {
				request.Operation, request.BackupID, request.Users = client.BackupRestore, gapTime, u.userIDs
				if _, err := c.admin.RunBackupJob(ctx, request, nil); err == nil || !strings.Contains(err.Error(), pointID+" is the last") {
					c.t.Fatalf("request %+v: error = %v, expected a refusal that names %s", request, err, pointID)
				}
			}
			u.requireContents("after the refusals", maps.Clone(u.contents))
		}
		requireRefusals()
		c.setContinuousBackup(15 * time.Second)
		c.waitForRestorePoint()
		requireRefusals()
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: gapTime, Users: u.userIDs, DryRun: true})
		u.rollBack(idleTime, false)
		u.requireContents("after the rollback to the idle period", idleContents)
	})
}

// A leader extends its chain from memory, so only a verification of a restore point reads the earlier deltas.
func TestVerificationReportsADamagedDeltaAndABackupReplacesIt(t *testing.T) {
	simulate(t, layout{gatewayCount: 1, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u, ctx := c.createArchivedUsers(2), c.t.Context()
		c.setContinuousBackup(time.Second)
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		u.changeObjects(10)
		c.waitForRestorePoint()
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, repositoryDirectory, "records/*/*/*.bundle"))) {
			testutil.RequireNoError(c.t, os.Truncate(path, 0))
		}
		u.changeObjects(10)
		c.waitForRestorePoint()
		verification := client.BackupRequest{Operation: client.BackupVerify, BackupID: client.LatestBackupID}
		if _, err := c.admin.RunBackupJob(ctx, verification, nil); err == nil {
			c.t.Fatal("the verification has succeeded, expected it to report the damaged deltas")
		}
		if status := testutil.RequireValue(c.admin.GetStatus(ctx)).Backup; status.LastError == "" {
			c.t.Fatalf("backup status = %+v, expected damage", status)
		}
		c.runJob(client.BackupRequest{Operation: client.BackupCreate})
		u.changeObjects(10)
		id, expected := c.waitForRestorePoint(), maps.Clone(u.contents)
		u.changeObjects(10)
		u.rollBack(id, false)
		u.requireContents("after the rollback", expected)
	})
}

// Only the cluster has the objects of a damaged round, so its undo point could not bring them back.
func TestRollbackLeavesTheUsersForWhomItsUndoPointIsDamaged(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct {
		pattern string
		offset  func(sizeBytes int) int
	}{
		"segment":     {"records/*/*/*.bundle", func(int) int { return 40 }},
		"description": {"records/*/*/*.bundle", func(sizeBytes int) int { return sizeBytes - 1 }},
		"blob":        {"blobs/*/*/*", func(sizeBytes int) int { return sizeBytes / 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{gatewayCount: 1, partitionCount: 1}, func(c *cluster) {
				c.load.StopLoad()
				u, ctx := c.createArchivedUsers(1), c.t.Context()
				backupID := c.createQuietBackup()
				listFiles := func() []string {
					return testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, repositoryDirectory, damage.pattern)))
				}
				earlierFiles := listFiles()
				u.contents[u.userIDs[0]+"/0"] = strings.Repeat("x", photoBytes)
				testutil.RequireNoError(c.t, c.newS3Client(0).Put(ctx, u.userIDs[0], "0", []byte(u.contents[u.userIDs[0]+"/0"])))
				c.setContinuousBackup(time.Second)
				c.waitForRestorePoint()
				for _, path := range listFiles() {
					if content := testutil.RequireValue(os.ReadFile(path)); !slices.Contains(earlierFiles, path) {
						content[damage.offset(len(content))]++
						testutil.RequireNoError(c.t, os.WriteFile(path, content, 0o600))
					}
				}
				expected := maps.Clone(u.contents)
				request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: u.userIDs, Rollback: true}
				if _, err := c.admin.RunBackupJob(ctx, request, nil); err == nil || !strings.Contains(err.Error(), "backup create") {
					c.t.Errorf("error = %v, expected one that asks for a backup", err)
				}
				u.requireContents("after the refused rollback", expected)

				c.runJob(client.BackupRequest{Operation: client.BackupCreate})
				undoID := u.rollBack(backupID, false).UndoID
				u.requireContents("after the rollback", nil)
				u.rollBack(undoID, false)
				u.requireContents("after its undoing", expected)
			})
		})
	}
}
