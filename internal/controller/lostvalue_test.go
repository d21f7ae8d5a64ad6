package controller

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/agent"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/test/blobtest"
)

// damageValue overwrites the first copy of value in each file of the node.
func (c *testCluster) damageValue(name string, value []byte) {
	testutil.RequireNoError(c.t, filepath.WalkDir(filepath.Join(c.directory, name), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if offset := bytes.Index(testutil.RequireValue(os.ReadFile(path)), value); offset >= 0 {
			file := testutil.RequireValue(os.OpenFile(path, os.O_WRONLY, 0))
			defer file.Close()
			_, err = file.WriteAt(make([]byte, len(value)), int64(offset))
		}
		return err
	}))
}

func TestReturningDiskSuppliesTheValueThatItsPartitionHasLost(t *testing.T) { checkLostValue(t, false) }

func TestRetiredStoreSuppliesTheValueThatItsPartitionHasLost(t *testing.T) { checkLostValue(t, true) }

func TestReturningDiskSuppliesTheValueAfterItsPartitionHasMoved(t *testing.T) {
	for name, isRetired := range map[string]bool{"returned replica": false, "retired store": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				l := createLostValue(t)
				l.startNodeWithVolumes("storage-4")
				time.Sleep(3 * time.Second)
				testutil.RequireValue(transport.CallJSON[adminapi.NodeStatus](l.ctx, l.admin, transport.LaneControl, placement.MethodDrainNode, adminapi.DrainRequest{Node: intactNode}))
				testutil.WaitUntil(t, testTimeout/4, "the node has no replica", func() bool {
					return slices.ContainsFunc(l.waitForPartitions(0).Nodes, func(node adminapi.NodeStatus) bool { return node.Name == intactNode && node.ReplicaCount == 0 })
				})
				l.returnDisk(isRetired)
				testutil.WaitUntil(t, testTimeout/2, "the value is readable", func() bool { return l.readValue() == nil })
			})
		})
	}
}

// lostValue is a value whose only intact copy is on the unmounted disk of intactNode.
type lostValue struct {
	*testCluster
	// volumes is needed because only the snapshot of a partition that uses volumes passes over a lost value.
	volumes            *blobtest.Cluster
	value              []byte
	unmountedDirectory string
}

const intactNode = "storage-3"

func (l *lostValue) startNodeWithVolumes(name string) {
	l.startNode(name, wire.RoleStorage, func(ctx context.Context, endpoint *transport.Endpoint, watcher *placement.Watcher) error {
		endpoint.RaiseClusterVersion(wire.MaxClusterVersion)
		return agent.Run(ctx, agent.Config{
			DataDirectory: filepath.Join(l.directory, name), Endpoint: endpoint, Placement: watcher, Settings: l.settings,
			Metrics: prometheus.NewRegistry(), Volumes: l.volumes.NewClient(endpoint),
		})
	})
}

func createLostValue(t *testing.T) *lostValue {
	c := startTestCluster(t)
	l := &lostValue{c, blobtest.Start(t, c.network), bytes.Repeat([]byte("the only intact copy"), 10), filepath.Join(t.TempDir(), "disk")}
	for _, name := range []string{"storage-1", "storage-2", intactNode} {
		c.stoppers[name]()
		l.startNodeWithVolumes(name)
	}
	time.Sleep(3 * time.Second)
	user, key := getTestRecord(0)
	testutil.RequireValue(c.storage.Commit(c.ctx, &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Value: l.value}}}))
	c.waitForPartitions(0)
	c.stoppers[intactNode]()
	testutil.RequireNoError(t, os.Rename(filepath.Join(c.directory, intactNode), l.unmountedDirectory))
	c.damageValue("storage-1", l.value)
	c.damageValue("storage-2", l.value)
	c.waitForPartitions(testPartitionCount)
	l.startNodeWithVolumes(intactNode)
	c.waitForPartitions(0)
	testutil.RequireError(t, l.readValue(), wire.ErrCorrupt)
	return l
}

func (l *lostValue) readValue() error {
	user, key := getTestRecord(0)
	result, err := l.storage.Get(l.ctx, user, key)
	if err == nil && !bytes.Equal(result.Record.Value, l.value) {
		l.t.Fatalf("value = %q, expected %q", result.Record.Value, l.value)
	}
	return err
}

func (l *lostValue) returnDisk(isRetired bool) {
	directory := filepath.Join(l.directory, intactNode)
	l.wipeNodes(intactNode)
	testutil.RequireNoError(l.t, os.Rename(l.unmountedDirectory, directory))
	if isRetired { // A store without its index does not open.
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(directory, "store-*", "index", "*"))) {
			testutil.RequireNoError(l.t, os.WriteFile(path, []byte("damaged"), 0o600))
		}
	}
	l.startNodeWithVolumes(intactNode)
}

func checkLostValue(t *testing.T, isRetired bool) {
	virtualtime.Run(t, func(t *testing.T) {
		l := createLostValue(t)
		l.returnDisk(isRetired)
		testutil.WaitUntil(t, testTimeout/2, "the value is readable", func() bool { return l.readValue() == nil })
	})
}
