package keyservice

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func recoverEveryKeyNode(t *testing.T, cluster *harness.Cluster, flags ...string) {
	restartKeyNodes(cluster, func() {
		for _, node := range cluster.ListNodes(wire.RoleKey) {
			harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
			cluster.RunCLI(listRecoverArguments(node, flags...)...)
		}
	})
}

func TestRecoveryAfterRepositoryAndArchiveHaveMoved(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes, repository, archive := cluster.ListNodes(wire.RoleKey), t.TempDir(), t.TempDir()
	cluster.RunCLI("policy", "--backup-repository", repository)
	for _, node := range keyNodes {
		node.Command = append(node.Command, "--key-archive", archive)
	}
	restartKeyNodes(cluster)
	cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", keyNodes[0].GetFlag("--token-file"), "--key-archive", archive)
	harness.RequireNoError(t, os.RemoveAll(cluster.BackupRepository))

	recoverEveryKeyNode(t, cluster, "--key-archive", archive)
	harness.WaitUntil(t, "the recovered cluster is repaired", cluster.CheckRepaired)
	if policy, err := cluster.Client.UpdatePolicy(t.Context(), map[string]int64{}); policy.BackupRepository != repository {
		t.Fatalf("policy = %+v, %v, expected repository %s", policy, err, repository)
	}
	cluster.RunCLI("backup", "create")
	requireUsers(t, cluster, "marek")
}

func TestRestoresPrunesRecoveriesAndDefaultsAreEvents(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	var created struct{ ID string }
	for range 2 {
		harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("backup", "create", "--json")), &created))
	}
	for _, flag := range []string{"--dry-run", "--yes"} {
		cluster.RunCLI("backup", "restore", created.ID, "--user", "marek", flag)
		cluster.RunCLI("backup", "prune", "--keep-last", "1", flag)
	}
	defaultsFile := filepath.Join(t.TempDir(), "defaults.json")
	harness.RequireNoError(t, os.WriteFile(defaultsFile, []byte("{}"), 0o600))
	cluster.RunCLI("bucket-defaults", "set", defaultsFile)
	recoverEveryKeyNode(t, cluster)

	expected := []string{
		client.EventBucketDefaultsChanged, client.EventKeyServiceRecovered, client.EventPruneFinished, client.EventPruneRequested,
		client.EventRestoreFinished, client.EventRestoreRequested,
	}
	var actual []string
	for _, event := range testutil.RequireValue(cluster.Client.ListEvents(t.Context(), "", 0)).Events {
		if slices.Contains(expected, event.Type) {
			actual = append(actual, event.Type)
		}
		if strings.HasSuffix(event.Type, "_requested") && event.AccessKey == "" {
			t.Errorf("event %+v names no access key", event)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("event types = %v, expected %v", actual, expected)
	}
	if output := cluster.RunCLI("events", "--json"); strings.Contains(output, "marek") {
		t.Errorf("an event names the user:\n%s", output)
	}
}

func TestConfirmArchiveAcceptsALostBackupRepositoryBesideASeparateArchive(t *testing.T) {
	t.Parallel()
	cluster, archive := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1}), t.TempDir()
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		node.Command = append(node.Command, "--key-archive", archive)
	}
	node := cluster.GetNode("key-1")
	cluster.StartFromInit(cluster.Executable)
	createUsersWithNotes(t, cluster, "marek")
	cluster.RunCLI("backup", "create")
	mountRepository(t, cluster, t.TempDir())
	cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", node.GetFlag("--token-file"), "--key-archive", archive)
	if entries, err := os.ReadDir(cluster.BackupRepository); err != nil || len(entries) != 0 {
		t.Fatalf("without --accept-backup-directory, expected an empty directory; got %v, error %v", entries, err)
	}
	cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", node.GetFlag("--token-file"), "--key-archive", archive, "--accept-backup-directory")
	cluster.RunCLI("backup", "create")
}
