package keyservice

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// readDocumentedCommand returns the arguments of the first command in a page of the
// manual that starts with prefix, adapted to node: its host's root directory is
// hostRoot, and it has a file seal store.
func readDocumentedCommand(t *testing.T, page, prefix string, node *harness.Node, hostRoot string) []string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("../../docs", page))
	harness.RequireNoError(t, err)
	command := regexp.MustCompile(`(?m)^ *shredstore (` + regexp.QuoteMeta(prefix) + `(.*\\\n)*.*)`).FindSubmatch(text)
	if command == nil {
		t.Fatalf("%s has no command that starts with %q", page, prefix)
	}
	arguments := strings.Fields(strings.ReplaceAll(string(command[1]), "\\\n", " "))
	for index := range len(arguments) - 1 {
		switch value := &arguments[index+1]; arguments[index] {
		case "--token-file":
			*value = getFlagValue(node, "--token-file")
		case "--data-dir":
			*value = filepath.Join(hostRoot, *value)
		case "--seal-store":
			*value = "file"
		case "--tpm-device":
			arguments[index], *value = "--seal-dir", node.SealDirectory
		}
	}
	return arguments
}

func TestDocumentedRecoveryFitsTheDocumentedDeployment(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	keyNodes, hosts := cluster.ListNodes(wire.RoleKey), t.TempDir()
	readCommand := func(node *harness.Node, page, prefix string) []string {
		return readDocumentedCommand(t, page, prefix, node, filepath.Join(hosts, node.Name))
	}
	for _, node := range keyNodes {
		serve := readCommand(node, "operations/deployment.md", "serve --role key")
		node.DataDirectory = serve[slices.Index(serve, "--data-dir")+1]
		node.Command[slices.Index(node.Command, "--data-dir")+1] = node.DataDirectory
	}
	unit, err := os.ReadFile("../../deploy/systemd/key.env")
	harness.RequireNoError(t, err)
	if expected := strings.TrimPrefix(keyNodes[0].DataDirectory, filepath.Join(hosts, keyNodes[0].Name)); !slices.Contains(strings.Fields(string(unit)), expected) {
		t.Errorf("key.env = %q, expected the data directory %s", unit, expected)
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	createUsersWithNotes(t, cluster, "marek", "halina")
	cluster.EraseUsers("halina")

	for _, node := range keyNodes {
		cluster.RunCLI(readCommand(node, "operations/backups.md", "key-service recover --check")...)
	}
	cluster.RunCLI(append(readCommand(keyNodes[0], "operations/disaster-recovery.md", "key-service confirm-archive"), "--yes")...)
	stopNodes(cluster, wire.RoleKey)
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".old"))
		cluster.RunCLI(readCommand(node, "operations/disaster-recovery.md", "key-service recover --token-file")...)
	}
	cluster.StartNodes(keyNodes...)
	requireUsers(t, cluster, "marek", "halina")
	cluster.EraseUsers("marek")
}
