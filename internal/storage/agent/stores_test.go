package agent

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestNewestStoreIsCurrent(t *testing.T) {
	directory := t.TempDir()
	var newest *store
	for storeCount := range 12 {
		stores, err := openStoreSet(vfs.Default, directory, wire.ClusterID{1}, 7)
		if err != nil {
			t.Fatal(err)
		}
		if newest != nil && (*stores.current != *newest || len(stores.retired) != storeCount-1) {
			t.Fatalf("current = %v with %d retired, expected %v with %d", stores.current, len(stores.retired), newest, storeCount-1)
		}
		stores.retireCurrent()
		if newest, err = stores.ensureCurrent(); err != nil {
			t.Fatal(err)
		}
		stores.close()
	}
	for node, cluster := range map[wire.NodeID]wire.ClusterID{7: {2}, 8: {1}} {
		if _, err := openStoreSet(vfs.Default, directory, cluster, node); !errors.Is(err, wire.ErrConflict) {
			t.Errorf("node %s of cluster %s: error = %v, expected ErrConflict", node, cluster, err)
		}
	}
}
