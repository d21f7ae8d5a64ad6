package membership

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func waitUntilSafeToStop(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	harness.WaitUntil(t, name+" is safe to stop", func() error {
		response, err := cluster.Client.PreviewSafeToStop(t.Context(), name)
		if err == nil && !response.IsSafe {
			return fmt.Errorf("reasons = %q", response.Reasons)
		}
		return err
	})
}

func waitForPartitionCounts(t *testing.T, cluster *harness.Cluster, underReplicatedCount, unavailableCount int) {
	t.Helper()
	harness.WaitUntil(t, "status counts the affected partitions", func() error {
		status, err := cluster.Client.GetStatus(t.Context())
		if err == nil && (status.Partitions.UnderReplicated != underReplicatedCount || status.Partitions.Unavailable != unavailableCount) {
			return fmt.Errorf("partitions = %+v, expected %d under-replicated and %d unavailable", status.Partitions, underReplicatedCount, unavailableCount)
		}
		return err
	})
}

func TestReplicaIsolatedFromItsPeersIsNotHealthy(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4, Partitionable: true})
	nodes := cluster.ListNodes(wire.RoleStorage)
	waitUntilSafeToStop(t, cluster, nodes[0].Name)
	cluster.Network.Partition(nodes[2:], nodes[:2])
	expectRefusal(t, cluster, "healthy majority", "node", "safe-to-stop", nodes[0].Name)
	waitForPartitionCounts(t, cluster, 4, 0)
	waitUntilSafeToStop(t, cluster, nodes[2].Name)
	nodes[0].Kill()
	waitForPartitionCounts(t, cluster, 4, 4)
	cluster.Network.Heal()
	waitForPartitionCounts(t, cluster, 4, 0)
}

func TestNodeIsNotSafeToStopJustAfterAnotherBlobDiskHangs(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4})
	node, mountPoint := cluster.GetNode("storage-2"), t.TempDir()
	disk := node.MountLoopDiskAt(mountPoint, 4096, 1<<30)
	node.Command = append(node.Command, "--blob-dir", filepath.Join(mountPoint, "blobs"))
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	cluster.CreateUsers("marek")
	harness.RequireNoError(t, cluster.NewS3Client(0).Put(t.Context(), "marek", "photo", make([]byte, 1<<20)))
	waitUntilSafeToStop(t, cluster, "storage-1")
	thaw := disk.Freeze()
	expectRefusal(t, cluster, "current majority", "node", "safe-to-stop", "storage-1")
	thaw()
	waitUntilSafeToStop(t, cluster, "storage-1")
}

func TestStatusNamesUnreachableBlobNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4})
	node := cluster.AddNode(wire.RoleStorage)
	node.Command = append(node.Command, "--blobs-only", "--advertise", node.IP+":6999")
	cluster.StartNodes(node)
	harness.WaitUntil(t, "status names the node", func() error {
		if output := cluster.TryCLI("status").Stdout; strings.Count(output, "accepts no connection") != 1 || !strings.Contains(output, "connection at "+node.IP) {
			return fmt.Errorf("status = %s", output)
		}
		return nil
	})
}

func TestStoppingGatewayIsNotReliedOn(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4})
	second := cluster.AddNode(wire.RoleGateway)
	second.Command = append(second.Command, "--drain-delay", "15s")
	cluster.StartNodes(second)
	waitUntilSafeToStop(t, cluster, "gateway-1")
	var shutdown sync.WaitGroup
	defer shutdown.Wait()
	defer second.Kill()
	shutdown.Go(second.Stop)
	harness.WaitUntil(t, second.Name+" begins to stop", func() error {
		if second.IsReady(t.Context()) {
			return errors.New("it is ready")
		}
		return nil
	})
	expectRefusal(t, cluster, "no gateway would be up", "node", "safe-to-stop", "gateway-1")
	expectRefusal(t, cluster, "no gateway would be up", "node", "remove", "gateway-1")
}
