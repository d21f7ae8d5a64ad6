package membership

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// restartWithDamage kills node, damages its disk, and waits until it has rejoined
// with a new store and deleted the old one.
func restartWithDamage(t *testing.T, cluster *harness.Cluster, node *harness.Node, damageDisk func()) {
	t.Helper()
	node.Kill()
	oldStores := node.ListStores()
	damageDisk()
	cluster.StartNodes(node)
	harness.WaitUntil(t, node.Name+" has rejoined", func() error {
		if stores := node.ListStores(); len(stores) != 1 || slices.Contains(oldStores, stores[0]) {
			return fmt.Errorf("stores = %v", stores)
		}
		return nil
	})
	waitUntilReplicated(t, cluster, map[string]int{node.Name: partitionCount})
}

func TestEveryDiskIsWipedInTurn(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		restartWithDamage(t, cluster, node, func() { harness.RequireNoError(t, os.RemoveAll(node.DataDirectory)) })
	}
	load.finish()
}

func TestEveryDiskIsRolledBackInTurn(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		oldCopy := filepath.Join(t.TempDir(), "copy")
		node.Kill()
		harness.CopyDirectory(t, node.DataDirectory, oldCopy)
		cluster.StartNodes(node)
		waitUntilReplicated(t, cluster, nil)
		restartWithDamage(t, cluster, node, func() { harness.CopyDirectory(t, oldCopy, node.DataDirectory) })
	}
	load.finish()
}

func TestCorruptDiskRejoins(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	node := cluster.GetNode("storage-1")
	restartWithDamage(t, cluster, node, func() {
		harness.RequireNoError(t, filepath.WalkDir(node.ListStores()[0], func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			harness.RequireNoError(t, err)
			for offset := 20; offset < min(len(content), 64<<10); offset += 512 {
				content[offset] ^= 1
			}
			return os.WriteFile(path, content, 0o600)
		}))
	})
	cluster.GetNode("storage-2").Kill()
	load.finish()
}

// A stale replica and a wiped one must not form a majority that forgets writes.
func TestWipedNodeDoesNotVoteForStaleReplica(t *testing.T) {
	cluster := startCluster(t, 3)
	nodes := cluster.ListNodes(wire.RoleStorage)
	stale, wiped, current := nodes[0], nodes[1], nodes[2]
	stale.Kill()
	load := startWorkload(t, cluster)
	wiped.Kill()
	current.Kill()
	harness.RequireNoError(t, os.RemoveAll(wiped.DataDirectory))
	cluster.StartNodes(stale, wiped)
	load.stopWriters()
	if load.checkObject(load.objects[0]) == nil {
		t.Fatal("a read succeeded without a current replica")
	}
	cluster.StartNodes(current)
	waitUntilReplicated(t, cluster, nil)
	load.finish()
}

func TestStartOnWrongMountsLosesNothing(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	nodes := cluster.ListNodes(wire.RoleStorage)
	for _, node := range nodes {
		node.Kill()
		harness.RequireNoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".unmounted"))
	}
	cluster.StartNodes(nodes...)
	for _, node := range nodes {
		node.Kill()
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		harness.RequireNoError(t, os.Rename(node.DataDirectory+".unmounted", node.DataDirectory))
	}
	cluster.StartNodes(nodes...)
	waitUntilReplicated(t, cluster, nil)
	load.finish()
}
