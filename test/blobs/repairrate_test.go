package blobs

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/test/blobtest"
)

func TestRepairStoresManySmallChunksWithOneSync(t *testing.T) {
	t.Parallel()
	const chunkCount, minChunksPerSync, syncDelay = 600, 7, 300 * time.Millisecond
	var repaired *blobtest.Node
	f := newFixture(t, blobtest.Options{Configure: func(node *blobtest.Node, config *blob.Config) {
		if node == repaired {
			config.Filesystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".chunks") {
					time.Sleep(syncDelay)
				}
				return nil
			}))
		}
	}})
	repaired = f.Nodes[0]
	repaired.Stop()
	chunks := f.writeChunks(chunkCount, 1000)
	f.SealVolumes()
	repaired.Start()
	f.waitForCopies(f.Directories(), chunks)
	f.WaitUntilRepaired()
	if syncCount := repaired.GetMetric("syncs_total"); syncCount == 0 || syncCount > chunkCount/minChunksPerSync {
		t.Errorf("the repair of %d chunks took %v syncs, expected at most %d", chunkCount, syncCount, chunkCount/minChunksPerSync)
	}
}
