package keyservice

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func listRecoverArguments(node *harness.Node, extra ...string) []string {
	return append([]string{
		"key-service", "recover", "--token-file", getFlagValue(node, "--token-file"),
		"--data-dir", node.DataDirectory, "--seal-store", "file", "--seal-dir", node.SealDirectory,
	}, extra...)
}

func TestRecoveryAfterEveryKeyDataDirectoryIsLost(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina", "zofia")
	cluster.EraseUsers("halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	if output := cluster.RunCLI(listRecoverArguments(keyNodes[0], "--check")...); !strings.Contains(output, "2 users") {
		t.Fatalf("drill output = %q, expected 2 users", output)
	}
	for _, node := range keyNodes {
		node.Kill()
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	// One host is lost with its seal store, and the operator skips another.
	harness.RequireNoError(t, os.RemoveAll(keyNodes[0].SealDirectory))
	for _, node := range keyNodes[2:] {
		cluster.RunCLI(listRecoverArguments(node)...)
	}
	cluster.StartNodes(keyNodes...)
	requireUsers(t, cluster, "marek", "halina")
	cluster.WaitForReceipts("halina")
	cluster.EraseUsers("zofia")
	requireUsers(t, cluster, "marek", "halina", "zofia")
}

func TestRecoveryKeepsSuspension(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	cluster.RunCLI("erase", "halina", "--after", "30d", "--suspend", "--yes")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	for _, node := range keyNodes {
		node.Kill()
	}
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		cluster.RunCLI(listRecoverArguments(node)...)
	}
	cluster.StartNodes(keyNodes...)
	harness.WaitUntil(t, "the suspended user is refused", func() error {
		err := cluster.NewS3Client(0).Put(t.Context(), "halina", "new", nil)
		if err == nil {
			t.Fatal("the suspended user was served")
		} else if harness.GetErrorCode(err) == "UserSuspended" {
			return nil
		}
		return err
	})
	cluster.RunCLI("erasure", "cancel", "halina")
	requireUsers(t, cluster, "halina")
}

func TestRecoveryKeepsPolicyAndRemovedNodes(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	cluster.EraseUsers("halina")
	removed := cluster.AddNode(wire.RoleGateway)
	cluster.StartNodes(removed)
	removed.Stop()
	cluster.RunCLI("node", "remove", removed.Name)
	const repairDelaySeconds = 123456789
	expected, err := cluster.Client.UpdatePolicy(t.Context(), map[string]int64{"repair_delay_seconds": repairDelaySeconds})
	harness.RequireNoError(t, err)
	harness.KillNodes(cluster.ListNodes(wire.RoleKey))
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		cluster.RunCLI(listRecoverArguments(node)...)
	}
	cluster.StartNodes(cluster.ListNodes(wire.RoleKey)...)
	if actual, err := cluster.Client.UpdatePolicy(t.Context(), map[string]int64{}); actual != expected {
		t.Errorf("policy = %+v, %v, expected %+v", actual, err, expected)
	}
	removed.Start()
	harness.WaitUntil(t, "the removed node is refused", func() error {
		if log := removed.ReadLogTail(); removed.IsRunning() || !bytes.Contains(log, []byte("removed from the cluster")) {
			return fmt.Errorf("log = %s", log)
		}
		return nil
	})
}

// deleteMirrors leaves a recovery only the repository. The key nodes must be stopped.
func deleteMirrors(t *testing.T, cluster *harness.Cluster) {
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		// A write that is still in progress may create files meanwhile.
		harness.WaitUntil(t, "the mirror is deleted", func() error { return os.RemoveAll(filepath.Join(node.DataDirectory, mirrorapi.DirectoryName)) })
	}
}

func TestArchiveFromBeforeAReceiptDoesNotOpen(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "halina")
	cluster.EraseUsers("unknown") // A receipt proves that the archive is complete.
	keyNodes := cluster.ListNodes(wire.RoleKey)
	oldRepository := t.TempDir()
	stopNodes(cluster, wire.RoleKey)
	harness.CopyDirectory(t, cluster.BackupRepository, oldRepository)
	cluster.StartNodes(keyNodes[2:]...)
	cluster.EraseUsers("halina")
	stopNodes(cluster, wire.RoleGateway, wire.RoleKey)
	harness.CopyDirectory(t, oldRepository, cluster.BackupRepository)
	deleteMirrors(t, cluster)
	sealStores := readSealStores(t, cluster)
	for _, node := range keyNodes[2:] {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		if result := cluster.TryCLI(listRecoverArguments(node)...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "older than the seal store") {
			t.Errorf("recovery of %s = %+v, expected that the archive is older than the seal store", node.Name, result)
		}
	}
	if !bytes.Equal(readSealStores(t, cluster), sealStores) {
		t.Error("a failed recovery changed a seal store")
	}
}
