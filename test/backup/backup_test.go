package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func TestEachOf35BackupsRestoresLiveUsersOnly(t *testing.T) {
	t.Parallel()
	const backupCount, erasureInterval, keptCount = 35, 3, 5
	d := startDataset(t, "", 24)
	random, liveUserIDs := rand.New(d.random), d.userIDs
	var backups []savedBackup
	for night := range backupCount {
		for range 12 {
			path := objectPath{liveUserIDs[random.IntN(len(liveUserIDs))], fmt.Sprint("note-", random.IntN(4))}
			switch choice := random.IntN(40); {
			case choice == 0:
				d.putObject(path.userID, path.name, photoBytes)
			case choice < 10:
				d.deleteObject(path)
			default:
				d.putObject(path.userID, path.name, 1+random.IntN(4*noteBytes))
			}
		}
		backups = append(backups, d.createBackup())
		if night%erasureInterval == 1 {
			d.eraseUsers(liveUserIDs[0])
			liveUserIDs = liveUserIDs[1:]
		}
	}
	restoreExactly := func(backup savedBackup) {
		for path := range d.expected {
			if backup.contents[path] == nil {
				d.deleteObject(path)
			}
		}
		d.restoreAndCheck(backup)
	}
	for _, index := range random.Perm(backupCount) {
		restoreExactly(backups[index])
	}
	if pruned := d.runJob("prune", "--yes", "--keep-last", fmt.Sprint(keptCount)); len(pruned.Result.DeletedBackups) != backupCount-keptCount {
		t.Fatalf("prune result = %+v", pruned.Result)
	}
	d.expectFailure("is missing", "restore", backups[0].ID, "--all", "--yes")
	for _, backup := range backups[backupCount-keptCount:] {
		d.deleteAllObjects()
		restoreExactly(backup)
	}
}

func TestIncrementalBackupWritesOnlyChanges(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 12)
	d.putPhotos(d.userIDs)
	full := d.createBackup()
	d.putObject(d.userIDs[0], "note-1", noteBytes)
	incremental := d.createBackup()
	if full.Result.WrittenBytes < 12*photoBytes || incremental.Result.WrittenBytes > 4*noteBytes {
		t.Fatalf("the full backup wrote %d bytes, and the incremental one %d", full.Result.WrittenBytes, incremental.Result.WrittenBytes)
	}
	d.eraseUsers(d.userIDs[1])
	if output := d.RunCLI("backup", "verify", "--decrypt"); !strings.Contains(output, "Decrypted 23 records (11 MiB) of 11 users; 1 erased") {
		t.Fatalf("the drill printed %q", output)
	}
	d.deleteObject(objectPath{d.userIDs[2], "photo"})
	last := d.createBackup("--full")
	if last.Result.WrittenBytes > 30*noteBytes {
		t.Fatalf("a backup with --full wrote %d bytes, expected only records", last.Result.WrittenBytes)
	}
	if pruned := d.runJob("prune", "--yes", "--keep-last", "1"); pruned.Result.DeletedBytes < 2*photoBytes || len(d.listFiles("blobs/*/*/*")) != 10 {
		t.Fatalf("prune result = %+v, expected the erased and the deleted photo to be gone", pruned.Result)
	}
	d.deleteAllObjects()
	d.restoreAndCheck(last)
}

func TestBackupResumesAfterNodeFailures(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 16)
	d.putPhotos(d.userIDs)
	// At this rate the job outlives its first progress report.
	d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(1<<20))
	status, err := d.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	killNodes := sync.OnceFunc(func() {
		d.GetNode("storage-1").Kill()
		d.GetNode(status.ControllerLeader).Kill()
	})
	job, err := d.Client.RunBackupJob(t.Context(), client.BackupRequest{Operation: client.BackupCreate}, func(job client.BackupJob) {
		if job.Progress.Phase == "export" {
			killNodes()
		}
	})
	if harness.RequireNoError(t, err); d.GetNode("storage-1").IsRunning() {
		t.Fatal("the backup ignored its rate limit")
	}
	backup := savedBackup{job, d.createBackup().contents}
	d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(1<<30))
	d.deleteAllObjects()
	d.restoreAndCheck(backup)
}

func TestScheduleCreatesAndPrunesBackups(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 2)
	first := d.createBackup()
	d.RunCLI("policy", "--backup-interval", "2s", "--backup-retention", "1s", "--yes")
	harness.WaitUntil(t, "a scheduled backup has replaced the first", func() error {
		backups, err := d.Client.ListBackups(t.Context())
		if err == nil && (len(backups) == 0 || backups[0].ID == first.ID) {
			return errors.New("the first backup is still the oldest")
		}
		return err
	})
	if output := d.RunCLI("status"); strings.Contains(output, first.ID) || !regexp.MustCompile(`Last backup: +2`).MatchString(output) {
		t.Fatalf("status does not show a later backup:\n%s", output)
	}
}
