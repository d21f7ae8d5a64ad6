package backup

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// recoverKeyService loses the data directories of all key nodes, and recovers from the archive.
func (d *dataset) recoverKeyService(extraFlags ...string) {
	nodes := d.ListNodes(wire.RoleKey)
	harness.KillNodes(nodes)
	for _, node := range nodes {
		harness.RequireNoError(d.t, os.RemoveAll(node.DataDirectory))
		arguments := []string{"key-service", "recover", "--token-file", node.GetFlag("--token-file"), "--data-dir", node.DataDirectory,
			"--seal-store", "file", "--seal-dir", node.SealDirectory}
		d.RunCLI(append(arguments, extraFlags...)...)
	}
	d.StartNodes(nodes...)
}

// startSlowRestore returns a running restore of the lost partitions, once it has completed some of their users.
func (d *dataset) startSlowRestore(backup savedBackup) client.BackupJob {
	d.t.Helper()
	d.limitRate(1 << 20)
	ctx, cancel := context.WithCancel(d.t.Context())
	defer cancel()
	var running client.BackupJob
	request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, All: true, LostOnly: true}
	job, err := d.Client.RunBackupJob(ctx, request, func(job client.BackupJob) {
		if job.Progress.Phase == "import" && job.Progress.Percent > 0 && job.Progress.TransferredBytes > 4*photoBytes {
			running = job
			cancel()
		}
	})
	if running.ID == "" {
		d.t.Fatalf("the restore ended before it could be interrupted: %+v, %v", job, err)
	}
	return running
}

// startAlbumDataset returns users with one photo each, and a first user who takes a slow restore half a minute.
func startAlbumDataset(t *testing.T) *dataset {
	d := startDataset(t, "", 32)
	d.putPhotos(d.userIDs[:8])
	d.putObject(d.userIDs[0], "video", 64<<20)
	return d
}

func (d *dataset) restoreLostPartitions(backup savedBackup) client.BackupResult {
	d.t.Helper()
	d.limitRate(1 << 30)
	return d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes").Result
}

// waitUntilServed fails if the user gets anything but 503 or the expected note.
func (d *dataset) waitUntilServed(userID string, expected contents) {
	d.t.Helper()
	harness.WaitUntil(d.t, userID+" is served", func() error {
		body, err := d.s3.Get(d.t.Context(), userID, "note-0")
		if code := harness.GetErrorCode(err); code == "NoSuchKey" || (err == nil && !bytes.Equal(body, expected[objectPath{userID, "note-0"}])) {
			d.t.Fatalf("%s got %d wrong bytes and error code %q", userID, len(body), code)
		}
		return err
	})
}

func (d *dataset) expectUnavailable(userID, name string) {
	d.t.Helper()
	_, err := d.s3.Get(d.t.Context(), userID, name)
	if code := harness.GetErrorCode(err); code != "SlowDown" && code != "ServiceUnavailable" {
		d.t.Fatalf("GET %s/%s = %v, expected 503", userID, name, err)
	}
}

func (d *dataset) waitForPartitionStates(states ...string) {
	d.t.Helper()
	harness.WaitUntil(d.t, fmt.Sprint("every partition is one of ", states), func() error {
		for _, partition := range d.ListPartitions() {
			if !slices.Contains(states, partition.State) {
				return fmt.Errorf("partition %d is %s", partition.ID, partition.State)
			}
		}
		return nil
	})
}

func TestUnfinishedRestoreSurvivesKeyServiceRecovery(t *testing.T) {
	t.Parallel()
	d := startAlbumDataset(t)
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.startSlowRestore(backup)
	d.recoverKeyService()
	d.waitForPartitionStates(client.PartitionRestoring, client.PartitionHealthy)
	d.expectUnavailable(d.userIDs[0], "video")
	d.limitRate(1 << 30)
	if result := d.TryCLI("backup", "create"); result.ExitCode != 1 {
		t.Fatalf("backup of half-filled partitions = %+v, expected exit code 1", result)
	}
	if result := d.restoreLostPartitions(backup); result.RestoredObjects != uint64(len(d.expected)) {
		t.Fatalf("restore result = %+v, expected %d objects", result, len(d.expected))
	}
	d.checkObjects()
	d.createBackup()
}

func TestRestoreFromAnotherBackupStartsUsersAfresh(t *testing.T) {
	t.Parallel()
	for _, hasWriter := range []bool{false, true} {
		t.Run(fmt.Sprint("writer=", hasWriter), func(t *testing.T) {
			t.Parallel()
			d := startAlbumDataset(t)
			writerID, emptiedID := d.userIDs[30], d.userIDs[31]
			d.setVersioning(d.userIDs[29], types.BucketVersioningStatusSuspended)
			wrong := d.createBackup()
			d.setVersioning(d.userIDs[29], types.BucketVersioningStatusEnabled)
			d.putPhotos(d.userIDs[:6])
			for _, userID := range d.userIDs {
				d.putObject(userID, "note-0", noteBytes)
			}
			d.deleteObject(objectPath{d.userIDs[7], "photo"})
			d.deleteObject(objectPath{emptiedID, "note-0"})
			newest := d.createBackup()
			d.wipeStorageNodes(3)

			job := d.startSlowRestore(wrong)
			if hasWriter {
				for _, userID := range d.userIDs[29:] {
					d.waitUntilServed(userID, wrong.contents)
				}
				d.putObject(writerID, "note-0", noteBytes)
			}
			d.RunCLI("backup", "cancel", job.ID)
			d.limitRate(1 << 30)
			if hasWriter {
				d.expectFailure("--all --lost-only", "restore", newest.ID, "--user", d.userIDs[0], "--yes")
				d.expectFailure("1 users have written", "restore", newest.ID, "--all", "--lost-only", "--yes")
			} else {
				d.restoreLostPartitions(newest)
			}
			d.checkObjects()
			versioning, err := d.s3.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: &d.userIDs[29]})
			if err != nil || versioning.Status != types.BucketVersioningStatusEnabled {
				t.Fatalf("versioning = %+v, %v, expected that of the newest backup", versioning, err)
			}
			d.createBackup()
		})
	}
}

func (d *dataset) setVersioning(userID string, status types.BucketVersioningStatus) {
	_, err := d.s3.PutBucketVersioning(d.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &userID, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	})
	harness.RequireNoError(d.t, err)
}

func TestRunningGatewayAcceptsRestoredPartitionsAfterKeyServiceRecovery(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 8)
	// The gateway sees log indexes that the restored partitions do not reach.
	for range 40 {
		for _, userID := range d.userIDs {
			d.putObject(userID, "note-0", noteBytes)
		}
	}
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.restoreLostPartitions(backup)
	d.recoverKeyService()
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.checkObjects()
}

// Each user deletes one object and replaces another as soon as it is served. No failure may
// then show a user half restored, or let a repeated import undo those changes.
func TestUsersAreServedDuringRestoreDespiteFailures(t *testing.T) {
	t.Parallel()
	d := startAlbumDataset(t)
	d.putPhotos(d.userIDs)
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	job := d.startSlowRestore(backup)
	restart := func(nodes ...*harness.Node) {
		harness.KillNodes(nodes)
		d.StartNodes(nodes...)
	}
	failures := []func(){
		func() { restart(d.GetNode("storage-1")) },
		func() {
			harness.RequireNoError(t, os.Rename(d.BackupRepository, d.BackupRepository+".unmounted"))
			for _, userID := range d.userIDs[16:24] {
				if _, err := d.s3.Get(t.Context(), userID, "photo"); harness.GetErrorCode(err) == "NoSuchKey" {
					t.Fatalf("%s is served without the photo while the repository is unmounted", userID)
				}
			}
			harness.RequireNoError(t, os.Rename(d.BackupRepository+".unmounted", d.BackupRepository))
		},
		func() { d.wipeStorageNodes(1) },
		func() { restart(d.ListNodes(wire.RoleKey | wire.RoleStorage)...) },
	}
	for index, userID := range d.userIDs[1:] {
		d.waitUntilServed(userID, backup.contents)
		harness.WaitUntil(t, "the photo is readable", func() error {
			body, err := d.s3.Get(t.Context(), userID, "photo")
			if harness.GetErrorCode(err) == "NoSuchKey" || (err == nil && !bytes.Equal(body, backup.contents[objectPath{userID, "photo"}])) {
				t.Fatalf("%s is served without the right photo: %v", userID, err)
			}
			return err
		})
		d.deleteObject(objectPath{userID, "photo"})
		d.putObject(userID, "note-0", noteBytes)
		if index%4 == 3 && index/4 < len(failures) {
			failures[index/4]()
		}
	}
	d.limitRate(1 << 30)
	_, err := d.Client.RunBackupJob(t.Context(), job.Request, nil)
	harness.RequireNoError(t, err)
	d.checkObjects()
}

func TestRecordNodesReadNoPhotoOfARestore(t *testing.T) {
	t.Parallel()
	const videoBytes = 60 << 20
	d := newDataset(t, startSeparateTiers(t, 3), 4)
	d.putObject(d.userIDs[0], "video", videoBytes)
	backup := d.createBackup()
	d.wipeNodes(wire.RoleStorage)
	d.StartNodes(d.ListNodes(wire.RoleStorage)...)
	d.restoreLostPartitions(backup)
	d.checkObjects()
	for _, node := range d.ListNodes(wire.RoleStorage)[:3] {
		var readBytes int
		_, err := fmt.Sscanf(string(testutil.RequireValue(os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID)))), "rchar: %d", &readBytes)
		if err != nil || readBytes > videoBytes/2 {
			t.Errorf("%s read %d bytes from files and sockets to restore %d: %v", node.Name, readBytes, videoBytes, err)
		}
	}
}

func TestLostPartitionsAreRestoredBeforeAndAfterAnUpgradeFinishes(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount}), 8)
	d.putPhotos(d.userIDs)
	backup, last := d.createBackup(), d.GetNode("storage-3")
	for _, node := range d.ListNodes(wire.AllRoles) {
		if node != last {
			node.Stop()
			node.UseCurrentRelease()
			d.StartNodes(node)
		}
	}
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup, "--lost-only")

	last.Stop()
	last.UseCurrentRelease()
	d.StartNodes(last)
	d.WaitForKeyStatus("the cluster version is current", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MaxClusterVersion })
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup, "--lost-only")
}
