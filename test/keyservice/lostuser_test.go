package keyservice

import (
	"os"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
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
	earlierLagCount := countLoggedLags(t, keyNodes)
	cluster.StartNodes(keyNodes...)
	cluster.WaitForKeyStatus("three mirrors are current", func(status keyapi.Status) bool { return status.Archive.CountCurrentMirrors() == 3 })
	createUsersWithNotes(t, cluster, "unarchived")

	stopNodes(cluster, wire.RoleKey)
	harness.CopyDirectory(t, oldRepository, cluster.BackupRepository)
	deleteMirrors(t, cluster)
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		// The seal stores record a mirror that is 0.5 s late, as on a loaded machine. Only the refusal after a logged lag is tolerated.
		result, hasLagged := cluster.TryCLI(listRecoverArguments(node)...), countLoggedLags(t, keyNodes) > earlierLagCount
		if hasLagged && strings.Contains(result.Stderr, "no copy that was read has mirror generation") {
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

func countLoggedLags(t *testing.T, keyNodes []*harness.Node) (lineCount int) {
	for _, node := range keyNodes {
		logged, err := os.ReadFile(node.LogFile)
		harness.RequireNoError(t, err)
		lineCount += strings.Count(string(logged), "a copy of the key archive lags")
	}
	return lineCount
}
