package controller

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDivergedReplicaIsKeptAndRebuilt(t *testing.T) { checkDivergedReplica(t, false) }

func TestDivergedReplicaThatCannotBeExportedStopsAlone(t *testing.T) { checkDivergedReplica(t, true) }

func checkDivergedReplica(t *testing.T, isDiskFull bool) {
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

		listReturned := func() []string {
			return testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, diverged, "returned", "0-*")))
		}
		temporaryPath := filepath.Join(c.directory, diverged, "returned", "incomplete")
		if isDiskFull { // The first export fails with ENOSPC, and removes the link.
			testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(temporaryPath), 0o700), os.Symlink("/dev/full", temporaryPath)))
		}
		c.startStorageNode(diverged)
		testutil.WaitUntil(t, testTimeout/2, "the diverged replica of partition 0 is kept", func() bool { return len(listReturned()) > 0 })
		c.waitForPartitions(0)
		c.waitUntilLeaderSatisfies("the node has opened its store only at its two starts", func(l *leader) bool {
			return l.heartbeats.getLastHeartbeat(wire.NewNodeID(diverged)).Position.BootCount == 2
		})
		stopNode(stale)
		commitRecord()
		c.checkRecords()
	})
}
