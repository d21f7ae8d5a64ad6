package placement

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestWatcherStartsAtTheInitialVersion(t *testing.T) {
	var observed wire.ClusterVersion
	watcher := NewWatcher(WatcherConfig{
		PartitionCount: 1, InitialVersion: wire.ClusterVersion4, ObserveClusterVersion: func(version wire.ClusterVersion) { observed = version },
	})
	if watcher.GetClusterVersion() != wire.ClusterVersion4 || observed != wire.ClusterVersion4 {
		t.Fatalf("version = %d and observed = %d, expected 4", watcher.GetClusterVersion(), observed)
	}
}
