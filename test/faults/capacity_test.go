package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

// startWithMemoryDisk returns a replicated cluster without load, the storage node
// that has a filesystem of its own, and that node's store.
func startWithMemoryDisk(t *testing.T, storageNodeCount, photoBytes int) (*harness.Cluster, *harness.Node, string) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{StorageNodeCount: storageNodeCount, GatewayCount: 1, PartitionCount: 4})
	node := cluster.GetNode("storage-1")
	node.MountMemoryDisk()
	startCluster(t, cluster)
	cluster.CreateUsers("marek")
	harness.WaitUntil(t, "the photo is stored", func() error {
		return cluster.NewS3Client(0).Put(t.Context(), "marek", "photo", make([]byte, photoBytes))
	})
	harness.WaitUntil(t, "the photo is replicated", cluster.CheckRepaired)
	return cluster, node, node.ListStores()[0]
}

func waitUntilStoreIsReplaced(t *testing.T, cluster *harness.Cluster, node *harness.Node, oldStore string) {
	harness.WaitUntil(t, "the store is replaced", func() error {
		if stores := node.ListStores(); len(stores) == 0 || slices.Contains(stores, oldStore) {
			return fmt.Errorf("stores = %v", stores)
		}
		return cluster.CheckRepaired()
	})
}

func TestCorruptStoreRejoinsWithoutSpaceForTwoStores(t *testing.T) {
	const photoBytes, reservedDiskBytes = 16 << 20, 256 << 20
	cluster, node, store := startWithMemoryDisk(t, 3, photoBytes)
	node.Kill()
	// The padding stands for the part of the old store that was garbage.
	harness.RequireNoError(t, os.WriteFile(filepath.Join(store, "log", "MANIFEST"), make([]byte, 2*photoBytes), 0o600))
	node.FillDisk(reservedDiskBytes - photoBytes/2)
	node.Start()
	waitUntilStoreIsReplaced(t, cluster, node, store)
}

func TestNodeWithFullDiskReturnsAfterItsReplicasWereRebuilt(t *testing.T) {
	cluster, node, store := startWithMemoryDisk(t, 4, 1<<10)
	cluster.RunCLI("policy", "--repair-delay", "4s")
	node.Kill()
	harness.RequireNoError(t, os.WriteFile(filepath.Join(store, "padding"), make([]byte, 8<<20), 0o600))
	node.FillDisk(0)
	node.Start()
	waitUntilStoreIsReplaced(t, cluster, node, store)
}
