package membership

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const partitionCount = 16

func startCluster(t *testing.T, storageNodeCount int) *harness.Cluster {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: storageNodeCount, GatewayCount: 1, PartitionCount: partitionCount})
	waitUntilReplicated(t, cluster, nil)
	return cluster
}

func expectRefusal(t *testing.T, cluster *harness.Cluster, reason string, arguments ...string) {
	t.Helper()
	if result := cluster.TryCLI(arguments...); result.ExitCode != 1 || !strings.Contains(result.Stdout+result.Stderr, reason) {
		t.Fatalf("shredstore %v = %+v, expected exit code 1 and %q", arguments, result, reason)
	}
}

func waitUntilLockedOut(t *testing.T, node *harness.Node) {
	t.Helper()
	harness.WaitUntil(t, node.Name+" exits", func() error {
		if node.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	if log := string(node.ReadLogTail()); !strings.Contains(log, "removed from the cluster") {
		t.Fatalf("the log of %s does not say that it was removed:\n%s", node.Name, log)
	}
}

func TestJoinDrainAndRemoveFailNoRequest(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	expectRefusal(t, cluster, "add a node first", "node", "drain", "storage-1")
	expectRefusal(t, cluster, "drain it first", "node", "remove", "storage-1")
	expectRefusal(t, cluster, "replace it first", "node", "remove", "key-1")
	expectRefusal(t, cluster, "not found", "node", "drain", "storage-9")

	cluster.StartNodes(cluster.AddNode(wire.RoleStorage), cluster.AddNode(wire.RoleStorage), cluster.AddNode(wire.RoleStorage))
	waitUntilReplicated(t, cluster, map[string]int{"storage-4": 8, "storage-5": 8, "storage-6": 8})
	if output := cluster.RunCLI("node", "drain", "storage-1"); !strings.Contains(output, "drained, 0 replicas") {
		t.Fatalf("drain printed %q", output)
	}
	cluster.RunCLI("node", "remove", "storage-1")
	removed := cluster.GetNode("storage-1")
	removed.Kill()
	removed.Start()
	waitUntilLockedOut(t, removed)
	waitUntilReplicated(t, cluster, map[string]int{"storage-1": 0})
	load.finishWithoutFailures()
}

func TestDeadNodesAreReplacedAcrossControllerFailover(t *testing.T) {
	cluster := startCluster(t, 6)
	load := startWorkload(t, cluster)
	cluster.RunCLI("policy", "--repair-delay", "1s", "--max-moves-per-node", "2")
	status, err := cluster.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
		cluster.GetNode(name).Kill()
		cluster.GetNode(status.ControllerLeader).Kill()
		waitUntilReplicated(t, cluster, map[string]int{name: 0})
	}
	cluster.GetNode("storage-4").Kill()
	load.finishWithoutFailures()
}

func TestSafeToStop(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.RunCLI("node", "safe-to-stop", "storage-1", "key-1")
	expectRefusal(t, cluster, "healthy majority", "node", "safe-to-stop", "storage-1", "storage-2")
	expectRefusal(t, cluster, "no gateway", "node", "safe-to-stop", "gateway-1")
	cluster.GetNode("storage-2").Kill()
	cluster.GetNode("key-2").Kill()
	expectRefusal(t, cluster, "healthy majority", "node", "safe-to-stop", "storage-1")
	expectRefusal(t, cluster, "root shares", "node", "safe-to-stop", "key-1")
	cluster.GetNode("storage-3").Kill()
	expectRefusal(t, cluster, "--force", "node", "remove", "storage-2")
}

func TestLeadersReturnAfterRestart(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		node.Stop()
		cluster.StartNodes(node)
		waitUntilReplicated(t, cluster, nil)
	}
	harness.WaitUntil(t, "the last node leads its share", func() error {
		node, err := cluster.Client.GetNode(t.Context(), "storage-3")
		if err == nil && node.LeaderCount < partitionCount/3 {
			return fmt.Errorf("it leads %d partitions", node.LeaderCount)
		}
		return err
	})
	load.finishWithoutFailures()
}
