package controller

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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

func checkLostValue(t *testing.T, isRetired bool) {
	virtualtime.Run(t, func(t *testing.T) {
		const intact = "storage-3"
		c := startTestCluster(t)
		// Only the snapshot of a partition that uses volumes passes over a lost value.
		volumes := blobtest.Start(t, c.network)
		startNode := func(name string) {
			c.startNode(name, wire.RoleStorage, func(ctx context.Context, endpoint *transport.Endpoint, watcher *placement.Watcher) error {
				return agent.Run(ctx, agent.Config{
					DataDirectory: filepath.Join(c.directory, name), Endpoint: endpoint, Placement: watcher, Settings: c.settings,
					Metrics: prometheus.NewRegistry(), Volumes: volumes.NewClient(endpoint),
				})
			})
		}
		for _, name := range []string{"storage-1", "storage-2", intact} {
			c.stoppers[name]()
			startNode(name)
		}
		time.Sleep(3 * time.Second)
		user, key := getTestRecord(0)
		value := bytes.Repeat([]byte("the only intact copy"), 10)
		testutil.RequireValue(c.storage.Commit(c.ctx, &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Value: value}}}))
		c.waitForPartitions(0)
		directory, unmounted := filepath.Join(c.directory, intact), filepath.Join(t.TempDir(), "disk")
		c.stoppers[intact]()
		testutil.RequireNoError(t, os.Rename(directory, unmounted))
		c.damageValue("storage-1", value)
		c.damageValue("storage-2", value)
		c.waitForPartitions(testPartitionCount)
		startNode(intact)
		c.waitForPartitions(0)
		_, err := c.storage.Get(c.ctx, user, key)
		testutil.RequireError(t, err, wire.ErrCorrupt)

		c.wipeNodes(intact)
		testutil.RequireNoError(t, os.Rename(unmounted, directory))
		if isRetired { // A store without its index does not open.
			for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(directory, "store-*", "index", "*"))) {
				testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
			}
		}
		startNode(intact)
		testutil.WaitUntil(t, testTimeout/2, "the value is readable", func() bool {
			result, err := c.storage.Get(c.ctx, user, key)
			return err == nil && bytes.Equal(result.Record.Value, value)
		})
	})
}
