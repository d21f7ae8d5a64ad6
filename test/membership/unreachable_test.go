package membership

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func waitForNodeStatus(t *testing.T, cluster *harness.Cluster, name, description string, isExpected func(adminapi.NodeStatus) bool) {
	t.Helper()
	harness.WaitUntil(t, name+" "+description, func() error {
		node, err := cluster.Client.GetNode(t.Context(), name)
		if err == nil && !isExpected(node) {
			return fmt.Errorf("node = %+v", node)
		}
		return err
	})
}

func TestUnreachableNodeBlocksNeitherRepairNorItsDrain(t *testing.T) {
	t.Parallel()
	for name, isPartitioned := range map[string]bool{"wrong address": false, "isolated from storage nodes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 4, GatewayCount: 1, PartitionCount: 8, Partitionable: isPartitioned})
			cluster.RunCLI("policy", "--repair-delay", "5s")
			cluster.CreateUsers("marek")
			harness.RequireNoError(t, cluster.NewS3Client(0).Put(t.Context(), "marek", "photo", make([]byte, 1<<20)))
			peers := cluster.ListNodes(wire.RoleStorage)
			node := cluster.AddNode(wire.RoleStorage)
			if isPartitioned {
				cluster.Network.Partition([]*harness.Node{node}, peers)
			} else {
				node.Command = append(node.Command, "--advertise", node.IP+":6999")
			}
			cluster.StartNodes(node)
			waitForNodeStatus(t, cluster, node.Name, "is up", func(status adminapi.NodeStatus) bool { return status.IsUp })
			peers[0].Kill()
			waitForNodeStatus(t, cluster, peers[0].Name, "has no partitions", func(status adminapi.NodeStatus) bool { return status.ReplicaCount == 0 })
			waitForPartitionCounts(t, cluster, 0, 0)
			if !isPartitioned { // Otherwise a volume of both node and peers[0] has no connected majority.
				cluster.RunCLI("node", "drain", node.Name)
				waitForNodeStatus(t, cluster, node.Name, "is drained", func(status adminapi.NodeStatus) bool { return status.State == adminapi.NodeDrained })
			}
		})
	}
}
