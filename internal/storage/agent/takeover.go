package agent

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// TakeOverStores makes the stores of removedNode in dataDirectory disabled stores of node. Like any retired
// store, they then become returned replicas, or are deleted once they are redundant. It may be repeated.
func TakeOverStores(dataDirectory string, cluster wire.ClusterID, removedNode, node wire.NodeID) error {
	previousOwner := formatStoreOwner(cluster, removedNode)
	names, _ := fs.Glob(os.DirFS(dataDirectory), "store-*-"+previousOwner) // The pattern is well-formed.
	for _, name := range names {
		directory := filepath.Join(dataDirectory, name)
		if err := writeDisabledFile(directory); err != nil {
			return err
		}
		if err := os.Rename(directory, strings.TrimSuffix(directory, previousOwner)+formatStoreOwner(cluster, node)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, dataDirectory)
}
