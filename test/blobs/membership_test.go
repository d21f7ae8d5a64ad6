package blobs

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func waitForStatus(t testing.TB, cluster *harness.Cluster, description string, isSatisfied func(client.ClusterStatus) bool) (status client.ClusterStatus) {
	t.Helper()
	harness.WaitUntil(t, description, func() (err error) {
		if status, err = cluster.Client.GetStatus(t.Context()); err == nil && !isSatisfied(status) {
			err = fmt.Errorf("volumes = %+v, nodes = %+v", status.Volumes, status.Nodes)
		}
		return err
	})
	return status
}

func findNode(status client.ClusterStatus, name string) client.NodeStatus {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == name })]
}

func TestBlobsOnlyNodeHoldsVolumesAndNoPartition(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 4, GatewayCount: 1, DiskCount: 2})
	blobsOnly, other := cluster.GetNode("storage-4"), cluster.GetNode("storage-1")
	blobsOnly.Command = append(blobsOnly.Command, "--blobs-only")
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	harness.WaitUntil(t, "the cluster is repaired", cluster.CheckRepaired)
	status := waitForStatus(t, cluster, "each disk has an open volume", func(status client.ClusterStatus) bool { return status.Volumes.Open >= 8 })
	if node := findNode(status, blobsOnly.Name); !node.IsUp || node.ReplicaCount != 0 || len(node.BlobDisks) != 2 || len(blobsOnly.ListStores()) != 0 {
		t.Errorf("node = %+v, expected one that is up with two disks and no partition", node)
	}
	if output := cluster.RunCLI("status"); !strings.Contains(output, "Volumes:") {
		t.Errorf("status omits the volumes:\n%s", output)
	}

	other.Stop()
	other.Command = append(other.Command, "--blobs-only")
	other.Start()
	harness.WaitUntil(t, "a node with partitions is refused as blobs-only", func() error {
		if log := string(other.ReadLogTail()); other.IsRunning() || !strings.Contains(log, "has held partitions") {
			return fmt.Errorf("log: %s", log)
		}
		return nil
	})
}
