package keyservice

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func waitForKeyStatus(t *testing.T, cluster *harness.Cluster, description string, isExpected func(keyapi.Status) bool) {
	t.Helper()
	harness.WaitUntil(t, description, func() error {
		status, err := cluster.GetKeyStatus()
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("status = %+v", status)
		}
		return err
	})
}

// waitForBlockedReceipt requests an erasure and waits until only the archive delays it.
func waitForBlockedReceipt(t *testing.T, cluster *harness.Cluster, userID, expectedError string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var request sync.WaitGroup
	defer request.Wait()
	defer cancel()
	request.Go(func() {
		if _, err := cluster.Client.RequestErasures(ctx, userID); err == nil {
			t.Errorf("the erasure of %s was acknowledged without the key archive", userID)
		}
	})
	waitForKeyStatus(t, cluster, "the receipt waits for the archive", func(status keyapi.Status) bool {
		return status.OldestPendingSeconds > 3 && status.OldestPendingBlocker == "the key archive" &&
			!status.Archive.Recoverable && strings.Contains(status.Archive.LastError, expectedError)
	})
}

func requireDrillsPass(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		cluster.RunCLI(listRecoverArguments(node, "--check")...)
	}
}

func copyRepository(t *testing.T, cluster *harness.Cluster) string {
	keyNodes, copied := cluster.ListNodes(wire.RoleKey), t.TempDir()
	harness.ApplyToNodes(keyNodes, (*harness.Node).Freeze)
	harness.CopyDirectory(t, cluster.BackupRepository, copied)
	harness.ApplyToNodes(keyNodes, (*harness.Node).Resume)
	return copied
}

// mountRepository replaces the repository with directory until the returned function is called.
func mountRepository(t *testing.T, cluster *harness.Cluster, directory string) (remount func()) {
	exchange := func() {
		harness.RequireNoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, cluster.BackupRepository, unix.RENAME_EXCHANGE))
	}
	exchange()
	return exchange
}

func TestWrongRepositoryDestroysNoSealKey(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina", "zofia", "olga", "piotr")
	oldCopy, mountPoint := copyRepository(t, cluster), t.TempDir()
	cluster.EraseUsers("halina")
	for _, fault := range []struct{ directory, userID, expectedError string }{
		{mountPoint, "zofia", "not mounted"}, {oldCopy, "olga", "confirm-archive"},
	} {
		remount := mountRepository(t, cluster, fault.directory)
		waitForBlockedReceipt(t, cluster, fault.userID, fault.expectedError)
		// Nor does a leader that has no memory of the real repository rely on this one.
		stopNodes(cluster, wire.RoleKey)
		cluster.StartNodes(cluster.ListNodes(wire.RoleKey)...)
		waitForBlockedReceipt(t, cluster, fault.userID, fault.expectedError)
		stopNodes(cluster, wire.RoleKey)
		remount()
		requireDrillsPass(t, cluster)
		cluster.StartNodes(cluster.ListNodes(wire.RoleKey)...)
		cluster.WaitForReceipts(fault.userID)
	}
	if _, err := os.Stat(filepath.Join(mountPoint, "keys")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the archive was written under the mount point: %v", err)
	}

	// The repository is lost for good.
	mountRepository(t, cluster, mountPoint)
	waitForBlockedReceipt(t, cluster, "piotr", "not mounted")
	cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", getFlagValue(cluster.ListNodes(wire.RoleKey)[0], "--token-file"))
	cluster.WaitForReceipts("piotr")
	waitForKeyStatus(t, cluster, "the archive is recoverable", func(status keyapi.Status) bool { return status.Archive.Recoverable })
	requireDrillsPass(t, cluster)
}

func TestRolledBackKeyServiceStopsServingAndKeepsTheArchive(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	keyNodes, oldCopies := cluster.ListNodes(wire.RoleKey), t.TempDir()
	cluster.RunCLI("backup", "create")
	stopNodes(cluster, wire.RoleKey)
	for _, node := range keyNodes {
		harness.CopyDirectory(t, node.DataDirectory, filepath.Join(oldCopies, node.Name))
	}
	cluster.StartNodes(keyNodes...)
	createUsersWithNotes(t, cluster, "halina")
	cluster.RunCLI("backup", "create") // It returns once the archive holds the user.
	stopNodes(cluster, wire.RoleKey)
	for _, node := range keyNodes {
		harness.CopyDirectory(t, filepath.Join(oldCopies, node.Name), node.DataDirectory)
	}
	waitForRefusal := func(previousCount int) (count int) {
		harness.ApplyToNodes(keyNodes, (*harness.Node).Start)
		harness.WaitUntil(t, "the leader refuses to serve", func() error {
			count = 0
			for _, node := range keyNodes {
				log, _ := os.ReadFile(node.LogFile)
				count += strings.Count(string(log), `"activity":"serve","error":"the key archive reaches`)
			}
			if count <= previousCount {
				return errors.New("no further log line says so")
			}
			return nil
		})
		for _, node := range keyNodes {
			if node.IsReady(t.Context()) {
				t.Errorf("%s is ready", node.Name)
			}
		}
		stopNodes(cluster, wire.RoleKey)
		return count
	}
	refusalCount := waitForRefusal(0)
	// The finding persists while the repository is unavailable.
	remount := mountRepository(t, cluster, t.TempDir())
	waitForRefusal(refusalCount)
	remount()

	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		cluster.RunCLI(listRecoverArguments(node)...)
	}
	cluster.StartNodes(keyNodes...)
	requireUsers(t, cluster, "halina")
}

func TestRecoveryRefusesAGap(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	for _, userID := range []string{"halina", "zofia"} {
		cluster.CreateUsers(userID)
		cluster.RunCLI("backup", "create")
	}
	stopNodes(cluster, wire.RoleKey)
	segments, err := filepath.Glob(filepath.Join(cluster.BackupRepository, "keys/*/*/segment-*"))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.Remove(segments[len(segments)-2]))
	node := cluster.ListNodes(wire.RoleKey)[0]
	if result := cluster.TryCLI(listRecoverArguments(node, "--check")...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "--allow-gap") {
		t.Errorf("result = %+v, expected a failure that names --allow-gap", result)
	}
	if output := cluster.RunCLI(listRecoverArguments(node, "--check", "--allow-gap")...); !strings.Contains(output, "later changes are lost") {
		t.Errorf("output = %q, expected a warning", output)
	}
}

func TestCompleteCopyOfTheRepositoryIsReliedOnOnlyAfterConfirmation(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes, copied := cluster.ListNodes(wire.RoleKey), t.TempDir()
	harness.ApplyToNodes(keyNodes, (*harness.Node).Freeze)
	harness.CopyDirectory(t, cluster.BackupRepository, copied)
	mountRepository(t, cluster, copied)
	harness.ApplyToNodes(keyNodes, (*harness.Node).Resume)
	waitForBlockedReceipt(t, cluster, "halina", "confirm-archive")
	cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", keyNodes[0].GetFlag("--token-file"))
	cluster.WaitForReceipts("halina")
}
