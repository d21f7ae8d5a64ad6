package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func waitForStoreCount(t *testing.T, nodes []*harness.Node, expected int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("each node has %d stores", expected), func() error {
		for _, node := range nodes {
			if stores := node.ListStores(); len(stores) != expected {
				return fmt.Errorf("stores = %v", stores)
			}
		}
		return nil
	})
}

func TestRetiredStoresResumeOnceTheirFilesAreComplete(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	nodes := cluster.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes)
	var segments []string
	for index, node := range nodes {
		segments = append(segments, filepath.Join(node.ListStores()[0], "log", "0000000001.wal"))
		harness.RequireNoError(t, os.Rename(segments[index], node.DataDirectory+".segment"))
	}
	cluster.StartNodes(nodes...)
	waitForStoreCount(t, nodes, 2)
	for index, node := range nodes {
		harness.RequireNoError(t, os.Rename(node.DataDirectory+".segment", segments[index]))
	}
	waitUntilReplicated(t, cluster, nil)
	load.finish()
	waitForStoreCount(t, nodes, 1)
}
