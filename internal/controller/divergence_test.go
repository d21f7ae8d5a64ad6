package controller

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDivergedReplicaIsKeptAndRebuilt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const diverged, rolledBack, stale = "storage-1", "storage-2", "storage-3"
		c := startTestCluster(t)
		user, key := getTestRecord(0)
		commitRecord := func() {
			t.Helper()
			_, err := c.storage.Commit(c.ctx, &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Value: key}}})
			testutil.RequireNoError(t, err)
		}
		stopNode := func(name string) {
			c.stoppers[name]()
			c.network.AddEndpoint(name, wire.RoleStorage).Close() // Its address then refuses connections.
		}
		c.archiveStorageNodes()
		stopNode(stale)
		stopNode(rolledBack)
		directory, oldCopy := filepath.Join(c.directory, rolledBack), t.TempDir()
		testutil.RequireNoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
		c.startStorageNode(rolledBack)
		for range 20 {
			commitRecord()
		}
		stopNode(diverged)
		// A rebuilt controller has no watermark that would reveal the rollback.
		c.wipeNodes(rolledBack)
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(oldCopy)))
		c.rebuildControllers()
		c.startStorageNode(rolledBack)
		c.startStorageNode(stale)
		c.waitForPartitions(testPartitionCount)

		c.startStorageNode(diverged)
		testutil.WaitUntil(t, testTimeout/2, "the diverged replica of partition 0 is kept", func() bool {
			return len(testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, diverged, "returned", "0-*")))) > 0
		})
		c.waitForPartitions(0)
		stopNode(stale)
		commitRecord()
		c.checkRecords()
	})
}
