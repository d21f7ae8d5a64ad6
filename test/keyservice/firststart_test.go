package keyservice

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestEmptyMountsCreateNoSecondClusterWithoutAStartMarker(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	keyNodes := cluster.ListNodes(wire.RoleKey)
	for _, node := range keyNodes {
		node.Command = append(node.Command, "--start-marker", filepath.Join(t.TempDir(), "missing", "started"))
	}
	harness.RequireNoError(t, os.MkdirAll(cluster.BackupRepository, 0o700))
	cluster.StartFromInit(cluster.Executable)
	createUsersWithNotes(t, cluster, "marek")
	harness.KillNodes(keyNodes)
	remounts := []func(){unmountDirectories(t, cluster.BackupRepository)}
	for _, node := range keyNodes {
		remounts = append(remounts, unmountDirectories(t, node.DataDirectory, node.SealDirectory))
		node.Start()
	}
	for _, node := range keyNodes {
		waitForLogText(t, node, "not created again, because this host cannot record")
		waitForLogText(t, node, "lacks the file that 'shredstore init' wrote")
	}
	restartKeyNodes(cluster, remounts...)
	requireUsers(t, cluster, "marek")
}

func TestConfirmArchivePermitsAFirstStartWithoutAStartMarker(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		node.Command = append(node.Command, "--start-marker", filepath.Join(t.TempDir(), "missing", "started"))
		node.Start()
	}
	node := cluster.GetNode("key-1")
	waitForLogText(t, node, "confirm-archive")
	// The command returns only once a leader has written the archive.
	cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", node.GetFlag("--token-file"))
}
