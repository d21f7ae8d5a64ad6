package cluster

import (
	"os"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRollingUpgradeDuringARepositoryOutageKeepsSignUps(t *testing.T) {
	t.Parallel()
	testUpgradeDuringOutage(t, harness.Version4Release)
}

func TestRollingUpgradeFromVersion5DuringARepositoryOutageKeepsSignUps(t *testing.T) {
	t.Parallel()
	testUpgradeDuringOutage(t, harness.Version5Release)
}

func testUpgradeDuringOutage(t *testing.T, release *harness.Release) {
	cluster := release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2})
	cluster.CreateUsers("marek")
	cluster.RunCLI("erase", "marek", "--yes", "--wait") // A receipt proves that the archive exists.
	harness.RequireNoError(t, os.Rename(cluster.BackupRepository, cluster.BackupRepository+".unmounted"))
	cluster.CreateUsers("olga") // The leader notices the outage when it archives this.
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		node.Stop()
		node.UseCurrentRelease()
		cluster.StartNodes(node)
	}
	cluster.CreateUsers("halina")
}
