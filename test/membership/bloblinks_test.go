package membership

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNodeIsNotSafeToStopIfAGatewayCannotReachAnotherBlobNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4, Partitionable: true})
	nodes := cluster.ListNodes(wire.RoleStorage)
	waitUntilSafeToStop(t, cluster, nodes[0].Name)
	cluster.Network.Partition(cluster.ListNodes(wire.RoleGateway), nodes[2:])
	harness.WaitUntil(t, "safe-to-stop names the link", func() error {
		response, err := cluster.Client.PreviewSafeToStop(t.Context(), nodes[0].Name)
		if err == nil && !strings.Contains(strings.Join(response.Reasons, ";"), fmt.Sprintf("cannot reach node %q", nodes[2].Name)) {
			return fmt.Errorf("response = %+v", response)
		}
		return err
	})
	waitUntilSafeToStop(t, cluster, nodes[2].Name)
	cluster.Network.Heal()
	waitUntilSafeToStop(t, cluster, nodes[0].Name)
}

func TestBlobOnlyNodeThatOnlyTheControllerReachesIsFoundUnreachable(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4, Partitionable: true})
	peers := cluster.ListNodes(wire.RoleStorage)
	node := cluster.AddNode(wire.RoleStorage)
	node.Command = append(node.Command, "--blobs-only")
	cluster.Network.Partition([]*harness.Node{node}, peers)
	cluster.StartNodes(node)
	harness.WaitUntil(t, "status names the node", func() error {
		if output := cluster.TryCLI("status").Stdout; strings.Count(output, "accepts no connection") != 1 || !strings.Contains(output, "connection at "+node.IP) {
			return fmt.Errorf("status = %s", output)
		}
		return nil
	})
}
