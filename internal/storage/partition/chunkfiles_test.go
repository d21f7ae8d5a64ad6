package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (n *testNode) countChunks(blob storageapi.BlobRef) (chunkCount uint32) {
	for id := range storageapi.EnumerateChunks(wire.StorageID{}, blob) {
		if n.getReplica().partition.Chunks.Has(id) {
			chunkCount++
		}
	}
	return chunkCount
}

func (c *testCluster) waitForChunkCount(blob storageapi.BlobRef, expected uint32) {
	c.t.Helper()
	for _, node := range c.nodes {
		if node.server != nil {
			testutil.WaitUntil(c.t, waitTimeout, node.name+" has the expected chunk count", func() bool { return node.countChunks(blob) == expected })
		}
	}
}

func TestOnlyUnreferencedChunksAreReclaimed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erasedUser := newChunkFileCluster(t, newSmallConfig()), newUser(1), newUser(2)
		open, live := c.uploadChunks(user, []byte("open")), c.uploadChunks(user, []byte("live"))
		overwritten, aborted := c.uploadChunks(user, []byte("overwritten")), c.uploadChunks(user, []byte("aborted"))
		erased := c.uploadChunks(erasedUser, []byte("erased"))
		c.commit(newBlobPut(erasedUser, newKey(1), erased))
		c.commit(newBlobPut(user, newKey(1), overwritten))
		c.commit(newBlobPut(user, newKey(1), live))
		live.Abort()
		aborted.Abort()
		c.fenceUser(erasedUser)
		for _, upload := range []testUpload{overwritten, aborted, erased} {
			c.waitForChunkCount(upload.Finish(), 0)
		}
		c.commit(newBlobPut(user, newKey(2), open))
		c.expectChunks(user, newKey(1), []byte("live"))
		c.expectChunks(user, newKey(2), []byte("open"))
	})
}

func TestExpiredUploadCannotCommit(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.UploadTimeout = 50 * time.Millisecond
		c := newChunkFileCluster(t, config)
		upload := c.uploadChunks(newUser(1), []byte("abandoned"))
		c.waitForChunkCount(upload.Finish(), 0)
		commit := newBlobPut(newUser(1), newKey(1), upload)
		_, err := c.client.Commit(t.Context(), &commit)
		testutil.RequireError(t, err, storageapi.ErrBlobUnavailable)
	})
}

func TestReturningReplicaFetchesChunks(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newChunkFileCluster(t, newSmallConfig())
		_, followers := c.findLeader()
		c.stopNode(followers[0])
		upload := c.uploadChunks(newUser(1), []byte("first"), []byte("second"))
		c.startNode(followers[0])
		c.commit(newBlobPut(newUser(1), newKey(1), upload))
		c.waitForChunkCount(upload.Finish(), 2)
	})
}

func TestChunksSurviveReplacementOfEveryReplica(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, chunks := newChunkFileCluster(t, newSmallConfig()), newUser(1), slices.Collect(slices.Chunk(newValue(1, 1<<20), 64<<10))
		c.commit(newBlobPut(user, newKey(1), c.uploadChunks(user, chunks...)))
		c.changeVoters(c.startNewNode(), c.startNewNode(), c.startNewNode())
		leader, _ := c.findLeader()
		c.stopNode(leader)
		c.expectChunks(user, newKey(1), chunks...)
	})
}

func TestCommitIsRefusedUnlessAMajorityOfCurrentVotersHasItsChunks(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newChunkFileCluster(t, newSmallConfig()), newUser(1)
		holder, followers := c.findLeader()
		absent := followers[0]
		c.stopNode(absent)
		upload := c.uploadChunks(user, []byte("chunk"))
		c.startNode(absent)
		c.changeVoters(holder, absent, c.startNewNode())
		_, err := c.client.Commit(t.Context(), new(newBlobPut(user, newKey(1), upload)))
		testutil.RequireError(t, err, wire.ErrUnavailable)
		c.expectValue(user, newKey(1), nil)
	})
}

func TestReplicaThatCannotFetchChunkFilesReportsThemAsMissing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const reservedBytes = 1 << 20
		config, disk := newSmallConfig(), &sizedFS{FS: vfs.Default}
		config.ReservedDiskBytes = reservedBytes
		c := newChunkFileCluster(t, config)
		_, followers := c.findLeader()
		lagging := followers[0]
		c.stopNode(lagging)
		upload := c.uploadChunks(newUser(1), []byte("photo"))
		c.commit(newBlobPut(newUser(1), newKey(1), upload))
		disk.freeBytes.Store(reservedBytes - 1)
		lagging.config.FS = disk
		c.startNode(lagging)
		testutil.WaitUntil(t, waitTimeout, "the replica reports missing chunks", func() bool { return lagging.server.IsMissingChunks(0) })
		disk.freeBytes.Store(1 << 30)
		testutil.WaitUntil(t, waitTimeout, "the replica reports no missing chunks", func() bool { return !lagging.server.IsMissingChunks(0) })
		if lagging.countChunks(upload.Finish()) != 1 {
			t.Fatal("the replica reports no missing chunks, and lacks one")
		}
	})
}
