package membership

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func waitUntilDown(t *testing.T, cluster *harness.Cluster, node *harness.Node, expectedProblem string) {
	t.Helper()
	harness.WaitUntil(t, node.Name+" is down", func() error {
		status, err := cluster.Client.GetNode(t.Context(), node.Name)
		if err == nil && (status.IsUp || !strings.Contains(status.DiskProblem, expectedProblem)) {
			return fmt.Errorf("status = %+v, expected disk problem %q", status, expectedProblem)
		}
		return err
	})
}

// findPeer returns a storage node that shares a partition with node.
func findPeer(t *testing.T, cluster *harness.Cluster, node *harness.Node) *harness.Node {
	t.Helper()
	for _, peer := range cluster.ListNodes(wire.RoleStorage) {
		if peer != node && cluster.TryCLI("node", "safe-to-stop", "--check-only", node.Name, peer.Name).ExitCode == 1 {
			cluster.RunCLI("node", "safe-to-stop", "--check-only", peer.Name)
			return peer
		}
	}
	t.Fatalf("no node shares a partition with %s", node.Name)
	return nil
}

func TestStorageNodeWithFailedDiskIsRebuiltElsewhere(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name, expectedProblem string
		inject                func(*harness.LoopDisk)
	}{
		{"hung", "no write to", func(disk *harness.LoopDisk) { disk.Freeze() }},
		{"read-only", "", (*harness.LoopDisk).Abort},
		{"unmounted", "", (*harness.LoopDisk).Unmount},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 4, GatewayCount: 1, PartitionCount: partitionCount})
			node := cluster.GetNode("storage-4")
			disk := node.MountLoopDisk()
			cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
			harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
			waitUntilReplicated(t, cluster, nil)
			peer := findPeer(t, cluster, node)
			load := startWorkload(t, cluster)
			fault.inject(disk)
			expectRefusal(t, cluster, "healthy majority", "node", "safe-to-stop", "--check-only", peer.Name)
			waitUntilDown(t, cluster, node, fault.expectedProblem)
			cluster.RunCLI("policy", "--repair-delay", "1s")
			waitUntilReplicated(t, cluster, map[string]int{node.Name: 0})
			peer.Kill()
			load.finish()
			if stores := node.ListStores(); fault.name == "unmounted" && len(stores) > 0 {
				t.Fatalf("the node created %v under its mount point", stores)
			}
		})
	}
}

// Without writes no sync times out, so in both faults the node goes on leading. On the hung
// disk, the first finished move blocks its agent, which deletes that replica.
func TestMovesFinishWithoutTheLeadersAgent(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*harness.Cluster, *harness.Node, *harness.LoopDisk){
		"hung disk": func(_ *harness.Cluster, _ *harness.Node, disk *harness.LoopDisk) { disk.Freeze() },
		"cut off from the controller": func(cluster *harness.Cluster, node *harness.Node, _ *harness.LoopDisk) {
			cluster.Network.Partition([]*harness.Node{node}, cluster.ListNodes(wire.RoleKey))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 4, GatewayCount: 1, PartitionCount: 8, Partitionable: true})
			node := cluster.GetNode("storage-4")
			disk := node.MountLoopDisk()
			cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
			harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
			waitUntilReplicated(t, cluster, nil)
			harness.WaitUntil(t, node.Name+" leads two partitions", func() error {
				status, err := cluster.Client.GetNode(t.Context(), node.Name)
				if err == nil && status.LeaderCount < 2 {
					return fmt.Errorf("it leads %d partitions", status.LeaderCount)
				}
				return err
			})
			injectFault(cluster, node, disk)
			cluster.RunCLI("policy", "--repair-delay", "1s", "--max-moves-per-node", "1")
			waitUntilReplicated(t, cluster, map[string]int{node.Name: 0})
		})
	}
}

func TestStatusExplainsStalledMove(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 4, GatewayCount: 1, PartitionCount: 4})
	disk := cluster.GetNode("storage-4").MountLoopDisk()
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	waitUntilReplicated(t, cluster, nil)
	// The move begins before the disk probe's timeout marks its destination as down.
	thaw := disk.Freeze()
	_, err := cluster.Client.DrainNode(t.Context(), client.DrainRequest{Node: "storage-1"})
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "status names the cause", func() error {
		if output := cluster.TryCLI("status").Stdout; !strings.Contains(output, "the replica on storage-4 is down") {
			return fmt.Errorf("status = %s", output)
		}
		return nil
	})
	thaw()
	waitUntilReplicated(t, cluster, map[string]int{"storage-1": 0})
}

// Neither role may go on acknowledging writes to files that a restart would not find.
func TestDeletedDataIsNoticedWhileIdle(t *testing.T) {
	cluster := startCluster(t, 3)
	storageNode, keyNode := cluster.GetNode("storage-1"), cluster.GetNode("key-1")
	deletedStore := storageNode.ListStores()[0]
	harness.RequireNoError(t, os.Rename(deletedStore, t.TempDir()+"/store"))
	harness.RequireNoError(t, os.Rename(keyNode.DataDirectory, t.TempDir()+"/data"))
	harness.WaitUntil(t, "the storage node has a new store and the key node has exited", func() error {
		if stores := storageNode.ListStores(); len(stores) != 1 || stores[0] == deletedStore {
			return fmt.Errorf("stores = %v", stores)
		}
		if keyNode.IsRunning() {
			return errors.New("the key node is running")
		}
		return nil
	})
	waitUntilReplicated(t, cluster, map[string]int{storageNode.Name: partitionCount})
	expectRefusal(t, cluster, "the key service would have", "node", "safe-to-stop", "--check-only", "key-2")
}

func TestDisksWithLargeSectors(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount})
	nodes := []*harness.Node{cluster.GetNode("storage-1"), cluster.GetNode("storage-2"), cluster.GetNode("key-1"), cluster.GetNode("key-2")}
	for _, node := range nodes {
		node.MountLoopDiskWithSectors(16 << 10)
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	load := startWorkload(t, cluster)
	for _, node := range nodes {
		node.Kill()
	}
	cluster.GetNode("storage-3").Kill()
	cluster.StartNodes(nodes...)
	load.finish()
}

func TestKeyLeaderWithHungDiskIsDown(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount})
	keyNodes, disks := cluster.ListNodes(wire.RoleKey), map[*harness.Node]*harness.LoopDisk{}
	for _, node := range keyNodes {
		disks[node] = node.MountLoopDisk()
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	status, err := cluster.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	hung := cluster.GetNode(status.ControllerLeader)
	other := keyNodes[(slices.Index(keyNodes, hung)+1)%len(keyNodes)]
	thaw := disks[hung].Freeze()
	expectRefusal(t, cluster, "the controller would have", "node", "safe-to-stop", "--check-only", other.Name)
	waitUntilDown(t, cluster, hung, "no write to")
	cluster.CreateUsers("halina")
	cluster.EraseUsers("halina")
	thaw()
	harness.WaitUntil(t, "the node is healthy again", func() error {
		if result := cluster.TryCLI("node", "safe-to-stop", "--check-only", other.Name); result.ExitCode != 0 {
			return fmt.Errorf("safe-to-stop = %+v", result)
		}
		return nil
	})
}
