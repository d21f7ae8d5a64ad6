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
	// A missing log segment fails the opening of a store, and an empty one its registration.
	for name, isEmpty := range map[string]bool{"missing segment": false, "empty segment": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3)
			load := startWorkload(t, cluster)
			nodes := cluster.ListNodes(wire.RoleStorage)
			cluster.TryCLI("node", "safe-to-stop", "--check-only", nodes[0].Name) // It waits for heartbeats, which carry the watermarks.
			harness.KillNodes(nodes)
			var segments []string
			for index, node := range nodes {
				segments = append(segments, filepath.Join(node.ListStores()[0], "log", "0000000001.wal"))
				harness.RequireNoError(t, os.Rename(segments[index], node.DataDirectory+".segment"))
				if isEmpty {
					harness.RequireNoError(t, os.WriteFile(segments[index], nil, 0o600))
				}
			}
			cluster.StartNodes(nodes...)
			waitForStoreCount(t, nodes, 2)
			for index, node := range nodes {
				harness.RequireNoError(t, os.Rename(node.DataDirectory+".segment", segments[index]))
			}
			waitUntilReplicated(t, cluster, nil)
			load.finish()
			waitForStoreCount(t, nodes, 1)
		})
	}
}
