package keyservice

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestMirrorsMoveToAPartitionInMoreZones(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 5)
		var nodes []placement.Node
		for index, zone := range []string{"a", "a", "b", "c", "a"} {
			nodes = append(nodes, placement.Node{Name: c.mirrors[index].name, Zone: zone})
		}
		c.instrumentNode = func(n *node) { n.ListStorageNodes = func([]byte) []placement.Node { return nodes } }
		c.restartKeyNodes()
		time.Sleep(4 * mirrorSpreadInterval)
		c.waitForMirrors()
		var hasMirror []bool
		for _, node := range c.mirrors {
			hasMirror = append(hasMirror, len(testutil.RequireValue(filepath.Glob(node.getPath()+"/keys/*/*/manifest-*"))) > 0)
		}
		if expected := []bool{false, true, true, true, false}; !slices.Equal(hasMirror, expected) {
			t.Errorf("nodes with a mirror = %v, expected %v", hasMirror, expected)
		}
	})
}
