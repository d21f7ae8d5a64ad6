package keyservice

import (
	"os"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// The ciphertext of a user whose creation a recovery lost stays on storage nodes,
// so every later backup contains it.
func TestDrillCountsUsersThatARecoveryLost(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	cluster.RunCLI("backup", "create") // It returns once the archive holds the user.
	keyNodes, oldRepository := cluster.ListNodes(wire.RoleKey), t.TempDir()
	stopNodes(cluster, wire.RoleKey)
	harness.CopyDirectory(t, cluster.BackupRepository, oldRepository)
	cluster.StartNodes(keyNodes...)
	createUsersWithNotes(t, cluster, "unarchived")

	stopNodes(cluster, wire.RoleKey)
	harness.CopyDirectory(t, oldRepository, cluster.BackupRepository)
	deleteMirrors(t, cluster)
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		// On a loaded machine the creation can precede the mirrors, which the seal stores record. Only that refusal is tolerated.
		if result := cluster.TryCLI(listRecoverArguments(node)...); strings.Contains(result.Stderr, "no copy that was read has mirror generation") {
			cluster.RunCLI(listRecoverArguments(node, "--storage-lost")...)
		} else if result.ExitCode != 0 {
			t.Fatalf("recovery of %s = %+v, expected exit code 0", node.Name, result)
		}
	}
	cluster.StartNodes(keyNodes...)
	requireUsers(t, cluster, "marek")

	cluster.RunCLI("backup", "create")
	output := cluster.RunCLI("backup", "verify", "--decrypt")
	if !strings.Contains(output, "of 1 users") || !strings.Contains(output, "1 users lost their keys") {
		t.Fatalf("drill output = %q, expected 1 decrypted user and 1 lost user", output)
	}
}
