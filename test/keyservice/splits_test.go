package keyservice

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRebuiltControllerFindsSplitPartitions(t *testing.T) {
	t.Parallel()
	users := []string{"marek", "halina", "zofia", "ewa", "jan", "olga"}
	cluster := startWithUsers(t, users...)
	listRanges := func() (ranges []string) {
		for _, partition := range cluster.ListPartitions() {
			ranges = append(ranges, fmt.Sprint(partition.ID, " ", partition.Range))
		}
		return ranges
	}
	for _, partition := range cluster.ListPartitions() {
		cluster.SplitPartition(partition.ID)
	}
	lagging := cluster.GetNode("storage-3")
	cluster.SplitPartition(0)
	expected := listRanges()
	lagging.Kill()
	cluster.EraseUsers("halina")
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		node.Kill()
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		cluster.RunCLI(listRecoverArguments(node)...)
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.WaitUntil(t, "the cluster is repaired", cluster.CheckRepaired)
	if actual := listRanges(); !slices.Equal(actual, expected) {
		t.Fatalf("partitions = %v, expected %v", actual, expected)
	}
	cluster.SplitPartition(0)
	cluster.EraseUsers("zofia")
	for _, user := range append(users[3:], "marek") {
		requireUsers(t, cluster, user, "halina", "zofia")
	}
}
