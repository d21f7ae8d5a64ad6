package blobs

import (
	"fmt"
	"regexp"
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
	} else if !regexp.MustCompile(`(?m)^storage-4 .* 0 B +[0-9.]+ [MGT]iB `).MatchString(output) {
		t.Errorf("status omits the free space of the blobs-only node:\n%s", output)
	}

	other.Stop()
	other.Command = append(other.Command, "--blobs-only")
	other.RequireRefusedStart("has held partitions")
}

func TestRecordsOnlyNodesHoldPartitionsAndNoVolume(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{StorageNodeCount: 6}, func(cluster *harness.Cluster) {
		for index, node := range cluster.ListNodes(wire.RoleStorage) {
			node.Command = append(node.Command, []string{"--records-only", "--blobs-only"}[index/3])
		}
	})
	nodes := a.ListNodes(wire.RoleStorage)
	blobDirectories := a.listDirectories(nodes[3:]...)
	a.storePhotos(6)
	a.waitForThreeCopies(blobDirectories)
	a.requireReadable()
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	status := waitForStatus(t, a.Cluster, "status answers", func(client.ClusterStatus) bool { return true })
	for _, node := range nodes[:3] {
		found := findNode(status, node.Name)
		if !found.IsUp || found.ReplicaCount == 0 || len(found.BlobDisks)+len(listFiles(node.BlobDirectories, "*")) > 0 {
			t.Errorf("node = %+v, expected one that is up with partitions and no blob disk", found)
		}
	}
	a.RunCLI("node", "safe-to-stop", "--check-only", nodes[0].Name)

	converted := nodes[3]
	converted.Stop()
	converted.Command[len(converted.Command)-1] = "--records-only"
	converted.RequireRefusedStart("is a blob disk")
}
