package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRepositoryCanBeMoved(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 4)
	d.putPhotos(d.userIDs)
	first, initial := d.createBackup(), d.BackupRepository
	copied, occupied, empty := filepath.Join(t.TempDir(), "copy"), t.TempDir(), filepath.Join(t.TempDir(), "new")
	harness.RequireNoError(t, os.WriteFile(filepath.Join(occupied, "file"), nil, 0o600))
	for message, arguments := range map[string][]string{
		"not confirmed": {empty}, "expected it to be empty": {occupied, "--yes"}, "not an absolute path": {"relative", "--yes"},
	} {
		if result := d.TryCLI(append([]string{"policy", "--backup-repository"}, arguments...)...); result.ExitCode != 1 || !strings.Contains(result.Stderr, message) {
			t.Fatalf("policy --backup-repository %v = %+v, expected exit code 1 and %q", arguments, result, message)
		}
	}

	// A copy that lacks a file is completed, and otherwise continued.
	harness.RequireNoError(t, os.MkdirAll(copied, 0o700))
	for _, path := range d.listFiles("*") {
		if name := filepath.Base(path); strings.HasPrefix(name, "cluster-") {
			harness.RequireNoError(t, os.Link(path, filepath.Join(copied, name)))
		} else if name == "backups" || name == "blobs" || name == "records" {
			harness.RequireNoError(t, os.CopyFS(filepath.Join(copied, name), os.DirFS(path)))
		}
	}
	d.BackupRepository = copied
	harness.RequireNoError(t, os.Remove(d.listFiles("blobs/*/*/*")[0]))
	d.RunCLI("policy", "--backup-repository", copied, "--yes")
	if writtenBytes := d.createBackup().Result.WrittenBytes; writtenBytes < photoBytes || writtenBytes >= 2*photoBytes {
		t.Fatalf("the backup to a copy wrote %d bytes, expected one photo", writtenBytes)
	}
	d.RunCLI("backup", "verify", first.ID, "--decrypt")

	d.RunCLI("policy", "--backup-repository", empty, "--yes")
	last := d.createBackup()
	d.runJob("prune")
	d.expectFailure("is missing", "verify", first.ID)
	d.checkFormerRepositories(initial, copied)
	d.eraseUsers(d.userIDs[0])
	d.wipeStorageNodes(3)
	d.restoreAndCheck(last)
}

// checkFormerRepositories expects both locations to be reported, until one is emptied and the other forgotten.
func (d *dataset) checkFormerRepositories(forgotten, emptied string) {
	waitForReports := func(expected ...string) {
		d.t.Helper()
		harness.WaitUntil(d.t, "status names the former repositories with expired backups", func() error {
			status, err := d.Client.GetStatus(d.t.Context())
			if !slices.EqualFunc(status.Backup.FormerRepositories, expected, func(former client.FormerRepository, location string) bool {
				return former.Location == location && former.ExpiredBackupCount > 0
			}) {
				return fmt.Errorf("former repositories = %+v, expected %v", status.Backup.FormerRepositories, expected)
			}
			return err
		})
	}
	d.RunCLI("policy", "--backup-retention", "1s", "--yes")
	waitForReports(forgotten, emptied)
	if output := d.TryCLI("status").Stdout; !strings.Contains(output, emptied+" holds 2 backups") {
		d.t.Fatalf("status = %q, expected it to name %s", output, emptied)
	}
	if result := d.TryCLI("policy", "--forget-repository", emptied+"-other"); !strings.Contains(result.Stderr, "not a former repository") {
		d.t.Fatalf("policy = %+v, expected a refusal", result)
	}
	d.RunCLI("policy", "--forget-repository", forgotten)
	waitForReports(emptied)
	harness.RequireNoError(d.t, os.RemoveAll(filepath.Join(emptied, "backups")))
	d.RunCLI("policy", "--backup-retention", "2s", "--yes") // A change of the policy starts the next probe.
	waitForReports()
}

func TestFullRepositoryIsPrunedAndBlocksNoReceipt(t *testing.T) {
	t.Parallel()
	location := mountRepository(t, "size=24m")
	d := startDataset(t, location, 8)
	for range 2 {
		d.putPhotos(d.userIDs)
		d.createBackup()
	}
	d.putPhotos(d.userIDs)
	d.expectFailure("the repository is full", "create")
	d.eraseUsers(d.userIDs[0])
	d.runJob("prune", "--keep-last", "1", "--yes")
	last := d.createBackup()
	d.deleteAllObjects()
	d.restoreAndCheck(last)
}

func TestPruneDeletesAbandonedTemporaryFiles(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	d.putPhotos(d.userIDs)
	d.createBackup()
	directory := filepath.Dir(d.listFiles("blobs/*/*/*")[0])
	for name, age := range map[string]time.Duration{".tmp-abandoned": 2 * time.Hour, ".tmp-current": 0} {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("ciphertext"), 0o600))
		harness.RequireNoError(t, os.Chtimes(filepath.Join(directory, name), time.Time{}, time.Now().Add(-age)))
	}
	if d.runJob("prune"); len(d.listFiles("blobs/*/*/.tmp-abandoned")) != 0 || len(d.listFiles("blobs/*/*/*")) != 2 {
		t.Fatalf("files = %v, expected the blob and the current temporary file", d.listFiles("blobs/*/*/*"))
	}
}

func TestRepositoryCanBeAddedLater(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "repository")
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount})
	cluster.BackupRepository = "none"
	cluster.StartFromInit(harness.GetExecutable(t))
	d := newDataset(t, cluster, 4)
	d.expectFailure("no backup repository", "create")
	if result := d.TryCLI("policy", "--backup-repository", location); result.ExitCode != 1 || !strings.Contains(result.Stderr, "--key-archive") {
		t.Fatalf("policy = %+v, expected a refusal that names --key-archive", result)
	}
	keyNodes := d.ListNodes(wire.RoleKey)
	for _, node := range keyNodes {
		node.Stop()
		node.Command = append(node.Command, "--key-archive", location)
		d.StartNodes(node)
	}
	d.RunCLI("key-service", "confirm-archive", "--token-file", keyNodes[0].GetFlag("--token-file"), "--key-archive", location, "--yes")
	d.RunCLI("policy", "--backup-repository", location)
	backup := d.createBackup()
	d.deleteAllObjects()
	d.restoreAndCheck(backup)
}

// mountRepository returns a new tmpfs with options.
func mountRepository(t *testing.T, options string) string {
	location := t.TempDir()
	if !harness.HasMountNamespace() {
		testutil.SkipOutsideCI(t, "the test process has no private mount namespace")
	}
	if err := unix.Mount("tmpfs", location, "tmpfs", 0, options); errors.Is(err, fs.ErrPermission) {
		testutil.SkipOutsideCI(t, "mount tmpfs: %v", err)
	} else {
		harness.RequireNoError(t, err)
	}
	t.Cleanup(func() { harness.RequireNoError(t, unix.Unmount(location, unix.MNT_DETACH)) })
	return location
}

// It is not parallel, because a process that another test forks keeps deleted files, and their space, until its exec.
func TestConcurrentWritersLeaveTheReserve(t *testing.T) {
	for options, fileBytes := range map[string]int{"size=16m": 1 << 20, "size=1g,nr_inodes=64": 1} {
		location := mountRepository(t, options)
		files, err := repository.Open(location)
		harness.RequireNoError(t, err)
		var writers sync.WaitGroup
		for index := range 100 {
			writers.Go(func() {
				if err := repository.PutOutsideReserve(t.Context(), files, fmt.Sprint(index), make([]byte, fileBytes), repository.WriteOptions{}); err != nil && !repository.IsFull(err) {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		for index := range 2 {
			harness.RequireNoError(t, files.Put(t.Context(), fmt.Sprint("archive-", index), make([]byte, fileBytes)))
		}
	}
}
