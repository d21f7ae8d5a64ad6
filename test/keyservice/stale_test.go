package keyservice

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestCopiedDirectoryOpensNothingAndDestroysNothing(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	nodes, keyNodes := cluster.ListNodes(wire.AllRoles), cluster.ListNodes(wire.RoleKey)
	oldCopy, current := cluster.Directory+"-copy", cluster.Directory+"-current"
	stopNodes(cluster, wire.RoleGateway, wire.AllRoles)
	harness.CopyDirectory(t, cluster.Directory, oldCopy)
	// Two seal stores still match the copy afterwards, which is the worst case.
	cluster.StartNodes(nodes[2:]...)
	cluster.EraseUsers("halina")
	stopNodes(cluster, wire.RoleGateway, wire.AllRoles)
	sealStores := readSealStores(t, cluster)

	harness.RequireNoError(t, os.Rename(cluster.Directory, current))
	harness.RequireNoError(t, os.Rename(oldCopy, cluster.Directory))
	for _, node := range nodes {
		node.Start()
	}
	for _, node := range keyNodes[2:] {
		waitForLogText(t, node, "the data directory is an old copy")
		waitForLogText(t, node, "destroys nothing")
	}
	if slices.ContainsFunc(cluster.ListNodes(wire.RoleKey|wire.RoleGateway), func(node *harness.Node) bool { return node.IsReady(t.Context()) }) {
		t.Error("a key node or gateway of the copy is ready")
	}
	stopNodes(cluster, wire.AllRoles)
	if !bytes.Equal(readSealStores(t, cluster), sealStores) {
		t.Error("the copy changed a seal store")
	}

	harness.RequireNoError(t, os.Rename(cluster.Directory, oldCopy))
	harness.RequireNoError(t, os.Rename(current, cluster.Directory))
	cluster.StartNodes(nodes...)
	requireUsers(t, cluster, "marek", "halina")
	cluster.EraseUsers("marek")
}

func TestKeyNodeReturnsAfterThreeDaysOfErasures(t *testing.T) {
	t.Parallel()
	erasureCount := 15_000
	if harness.IsLongRun() {
		erasureCount = 150_000
	}
	cluster := harness.Start(t, harness.Options{
		GatewayCount: 1, ExtraArguments: map[wire.Role][]string{wire.RoleKey: {"--retained-log-bytes", "1000000"}},
	})
	userIDs := make([]string, erasureCount)
	for index := range userIDs {
		userIDs[index] = fmt.Sprint("user-", index)
	}
	for batch := range slices.Chunk(userIDs, 10_000) {
		cluster.CreateUsers(batch...)
	}
	sampled := []string{userIDs[0], userIDs[erasureCount/2], userIDs[erasureCount-1]}
	createUsersWithNotes(t, cluster, append(sampled, "marek")...)
	keyNodes := cluster.ListNodes(wire.RoleKey)
	stale := keyNodes[0]
	stale.Kill()
	listFile := filepath.Join(t.TempDir(), "closed-accounts.txt")
	harness.RequireNoError(t, os.WriteFile(listFile, []byte(strings.Join(userIDs, "\n")), 0o600))
	cluster.RunCLI("erase", "--file", listFile, "--yes", "--wait")

	stopReading := readConstantly(t, cluster, "marek", sampled...)
	cluster.StartNodes(stale)
	waitForLogText(t, stale, "snapshot")
	keyNodes[1].Kill()
	keyNodes[2].Kill()
	cluster.EraseUsers("erased-with-the-returned-node")
	stopReading()
	requireUsers(t, cluster, "marek", sampled...)
	cluster.WaitForReceipts(sampled...)
}
