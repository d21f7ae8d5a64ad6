package partition

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (n *testNode) listIndexFiles(pattern string) []string {
	return testutil.RequireValue(filepath.Glob(filepath.Join(n.config.Directory, "index", pattern)))
}

// expectCorruptWithout removes the matching index files of a stopped node. A second attempt to open must fail too.
func (c *testCluster) expectCorruptWithout(node *testNode, pattern string) {
	for _, path := range node.listIndexFiles(pattern) {
		testutil.RequireNoError(c.t, os.Remove(path))
	}
	for range 2 {
		var err error
		node.server, err = Open(node.config)
		testutil.RequireError(c.t, err, wire.ErrCorrupt)
	}
}

func TestLostIndexOfRestoredPartitionIsCorruption(t *testing.T) {
	t.Parallel()
	for _, originIndex := range []uint64{0, placement.NewOriginIndex(time.Now())} {
		t.Run(fmt.Sprint("hasOrigin=", originIndex != 0), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := newStoppedCluster(t, 1, Config{})
				c.incarnation, c.originIndex = placement.NewIncarnation(1, 1), originIndex
				for index, node := range c.nodes {
					node.replica++
					c.voters[index] = node.replica
				}
				f := &fillFixture{testCluster: c.startNodes()}
				f.transferLeadership(c.nodes[0])
				if index := storageapi.GetEntryIndex(f.beginFill("backup")); index <= originIndex {
					t.Fatalf("the fill begins at index %d, expected one above %d", index, originIndex)
				}
				c.stopNode(c.nodes[0])
				c.startNode(c.nodes[0])
				c.stopNode(c.nodes[0])
				c.expectCorruptWithout(c.nodes[0], "*")
			})
		})
	}
}

func TestLostIndexOfReplicaFromSnapshotIsCorruption(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		added := c.startNewNode()
		c.changeVoters(c.nodes[0], c.nodes[1], added)
		c.stopNode(added)
		c.expectCorruptWithout(added, "*")
	})
}

func TestIndexWithoutManifestMarkerKeepsItsTables(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, Config{})
		c.commit(newPut(newUser(1), newKey(1), []byte("value")))
		node := c.nodes[0]
		c.stopNode(node)
		tables := node.listIndexFiles("*.sst")
		c.expectCorruptWithout(node, "marker.manifest.*")
		if actual := node.listIndexFiles("*.sst"); !slices.Equal(actual, tables) {
			t.Fatalf("tables = %v, expected %v", actual, tables)
		}
	})
}

func TestMemberOfAnotherIncarnationDoesNotStart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, Config{})
		node := c.nodes[0]
		c.stopNode(node)
		node.server = testutil.RequireValue(Open(node.config))
		config := ReplicaConfig{Replica: node.replica, IncarnationOrder: placement.NewIncarnation(1, 1), IsTarget: true}
		testutil.RequireError(t, node.server.StartReplica(config), wire.ErrCorrupt)
		config.IsTarget = false
		testutil.RequireNoError(t, node.server.StartReplica(config))
	})
}
