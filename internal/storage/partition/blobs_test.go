package partition

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/test/blobtest"
)

func (c *testCluster) waitForVolumeChunks(expectedCount int) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, fmt.Sprint("the volumes hold ", expectedCount, " chunks"), func() bool { return c.volumes.CountChunks() == expectedCount })
}

// waitForDeletionRound returns once the leader has deleted a blob that died after the
// call, and thus every earlier one that it was free to delete.
func (c *testCluster) waitForDeletionRound() {
	c.t.Helper()
	c.waitForDeletionRoundOf(newUser(-2))
}

// waitForDeletionRoundOf is waitForDeletionRound in the partition of user.
func (c *testCluster) waitForDeletionRoundOf(user wire.StorageID) {
	c.t.Helper()
	upload := c.uploadChunks(user, []byte("marker"))
	upload.Abort()
	c.waitUntilDeleted(upload.Finish())
}

func (c *testCluster) waitUntilDeleted(blob storageapi.BlobRef) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, "the blob is deleted", func() bool {
		return blobtest.CountCopies(c.t, c.volumes.Directories())[blobapi.ChunkID{Upload: blob.Upload}] == 0
	})
}

// countEntries counts the entries of kind in partition zero of node.
func (n *testNode) countEntries(kind engine.EntryKind) (entryCount int) {
	view := testutil.RequireValue(n.getReplica().partition.OpenCurrentView())
	defer view.Close()
	_ = view.VisitEntries(kind, wire.StorageID{}, 0, false, func(*engine.Item) error {
		entryCount++
		return nil
	})
	return entryCount
}

func TestChunkRanges(t *testing.T) {
	t.Parallel()
	t.Run("volumes", func(t *testing.T) {
		virtualtime.Run(t, func(t *testing.T) { checkChunkRanges(t, newTestCluster(t, 1, newSmallConfig())) })
	})
	t.Run("chunk files", func(t *testing.T) {
		virtualtime.Run(t, func(t *testing.T) { checkChunkRanges(t, newChunkFileCluster(t, newSmallConfig())) })
	})
}

func checkChunkRanges(t *testing.T, c *testCluster) {
	user, chunk := newUser(1), newValue(1, 200_000)
	upload := c.uploadChunks(user, chunk)
	c.commit(newBlobPut(user, newKey(1), upload))
	for _, bounds := range [][2]int{{0, 1}, {65_535, 2}, {65_536, 65_536}, {199_999, 100}, {200_000, 5}, {70_000, 0}} {
		offset, length := bounds[0], bounds[1]
		actual, err := c.client.GetChunkRange(t.Context(), user, upload.Finish(), 0, offset, length)
		if err != nil || !bytes.Equal(actual.Bytes, chunk[offset:min(offset+length, len(chunk))]) {
			t.Errorf("offset %d, length %d: %d wrong bytes, error = %v", offset, length, len(actual.Bytes), err)
		}
	}
	_, err := c.client.GetChunk(t.Context(), newUser(2), upload.Finish(), 0)
	testutil.RequireError(t, err, wire.ErrNotFound)
	c.fenceUser(user)
	_, err = c.client.GetChunk(t.Context(), user, upload.Finish(), 0)
	testutil.RequireError(t, err, wire.ErrErased)
}

func TestBlobsMoveOnlyFromReplacedRecords(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, partKey := newTestCluster(t, 1, newSmallConfig()), newUser(1), append(newKey(1), "upload part"...)
		upload := c.uploadChunks(user, []byte("part"))
		c.commit(newBlobPut(user, partKey, upload))
		move := newBlobPut(user, newKey(1), upload)
		move.Uploads = nil
		_, err := c.client.Commit(t.Context(), &move)
		testutil.RequireError(t, err, storageapi.ErrBlobUnavailable)

		move.Mutations = append(move.Mutations, storageapi.Mutation{Operation: storageapi.OperationDeletePrefix, Key: partKey[:20]})
		c.commit(move)
		c.expectValue(user, partKey, nil)
		c.expectChunks(user, newKey(1), []byte("part"))
	})
}

func TestOnlyDeadUploadsAreDeleted(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erased := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2)
		open, live := c.uploadChunks(user, []byte("open")), c.uploadChunks(user, []byte("live"))
		c.commit(newBlobPut(user, newKey(1), c.uploadChunks(user, []byte("overwritten by a blob"))))
		c.commit(newBlobPut(user, newKey(1), live))
		live.Abort()
		c.commit(newBlobPut(user, newKey(2), c.uploadChunks(user, []byte("overwritten by a value"))))
		c.commit(newPut(user, newKey(2), []byte("value")))
		c.commit(newBlobPut(user, newKey(3), c.uploadChunks(user, []byte("deleted"))))
		c.commit(newDelete(user, newKey(3)))
		expiring := newBlobPut(user, newKey(4), c.uploadChunks(user, []byte("expired")))
		expiring.Mutations[0].Expiry.At = 1
		c.commit(expiring)
		unused := newPut(user, newKey(5), []byte("value"))
		unused.Uploads = []storageapi.Upload{c.uploadChunks(user, []byte("committed without a record"))}
		c.commit(unused)
		c.uploadChunks(user, []byte("aborted")).Abort()

		c.commit(newBlobPut(erased, newKey(1), c.uploadChunks(erased, []byte("erased"))))
		c.uploadChunks(erased, []byte("open during the erasure"))
		c.fenceUser(erased)
		late := testutil.RequireValue(c.client.BeginUpload(t.Context(), erased, storageapi.BlobID{1}))
		testutil.RequireError(t, late.PutChunk(t.Context(), 0, []byte("begun after the erasure")), wire.ErrErased)

		c.waitForVolumeChunks(2)
		for _, node := range c.nodes {
			testutil.WaitUntil(t, waitTimeout, "the dead uploads are forgotten", func() bool { return node.countEntries(engine.KindUpload) == 2 })
		}
		c.commit(newBlobPut(user, newKey(6), open))
		c.expectChunks(user, newKey(1), []byte("live"))
		c.expectChunks(user, newKey(6), []byte("open"))
	})
}

func TestUploadMovesToAnotherVolumeAndIsDeletedFromAll(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		upload := c.uploadChunks(user, []byte("first"))
		c.volumes.SealVolumes()
		testutil.RequireNoError(t, upload.(*storageclient.Upload).PutChunk(t.Context(), 1, []byte("second")))
		c.volumes.Nodes[0].Stop()
		testutil.RequireNoError(t, upload.(*storageclient.Upload).PutChunk(t.Context(), 2, []byte("third")))
		c.commit(newBlobPut(user, newKey(1), upload))
		if extents := upload.Finish().Extents; len(extents) < 2 {
			t.Fatalf("extents = %v, expected several", extents)
		}
		c.expectChunks(user, newKey(1), []byte("first"), []byte("second"), []byte("third"))
		c.commit(newDelete(user, newKey(1)))
		c.volumes.Nodes[0].Start()
		c.waitForVolumeChunks(0)
	})
}

func TestAbandonedUploadIsDeletedAndCannotCommit(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.UploadTimeout = 500 * time.Millisecond
		c := newTestCluster(t, 1, config)
		upload := c.uploadChunks(newUser(1), []byte("abandoned"))
		c.waitForVolumeChunks(0)
		leader, _ := c.findLeader()
		testutil.WaitUntil(t, waitTimeout, "the upload is forgotten", func() bool { return leader.countEntries(engine.KindUpload) == 0 })
		testutil.RequireError(t, upload.Renew(t.Context()), storageapi.ErrBlobUnavailable)
		_, err := c.client.Commit(t.Context(), new(newBlobPut(newUser(1), newKey(1), upload)))
		testutil.RequireError(t, err, storageapi.ErrBlobUnavailable)
	})
}

func TestSweepDeletesOnlyChunksThatNoPartitionKnows(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		committed, open := c.uploadChunks(user, []byte("committed")), c.uploadChunks(user, []byte("open"))
		c.commit(newBlobPut(user, newKey(1), committed))
		// A gateway died, or was paused, between its first chunk and its message to the partition.
		orphan, volume := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.NewUploadID()}, User: user}, committed.Finish().Extents[0].Volume
		testutil.RequireNoError(t, c.client.GetVolumes().WriteChunk(t.Context(), volume, orphan, []byte("orphan")))
		c.waitForVolumeChunks(3)
		testutil.WaitUntil(t, waitTimeout, "the sweep has deleted the orphan chunk", func() bool {
			for _, record := range c.volumes.ListVolumes() {
				_, err := c.keyClient.SweepVolume(t.Context(), record.ID, 0)
				testutil.RequireNoError(t, err)
			}
			return c.volumes.CountChunks() == 2
		})
		c.waitForDeletionRound()

		leader, _ := c.findLeader()
		opening := storageapi.Command{Kind: storageapi.CommandOpenUpload, Commit: storageapi.Commit{User: user}, Upload: storageapi.UploadDescription{ID: orphan.Upload}}
		reply := testutil.RequireValue(leader.getReplica().group.ProposeAndWait(t.Context(), opening.Append(storageapi.BatchHeader{}.Append(nil)))).([]byte)
		if status := storageapi.Status(reply[len(reply)-1]); status != storageapi.StatusBlobUnavailable {
			t.Fatalf("the delayed opening has status %d, expected StatusBlobUnavailable", status)
		}
		c.commit(newBlobPut(user, newKey(2), open))
		c.expectChunks(user, newKey(1), []byte("committed"))
		c.expectChunks(user, newKey(2), []byte("open"))
	})
}

func TestUploadToUnavailablePartitionIsDeletedOnceItReturns(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newStoppedCluster(t, 1, newSmallConfig())
		upload := testutil.RequireValue(c.client.BeginUpload(t.Context(), newUser(1), storageapi.BlobID{1}))
		testutil.RequireError(t, upload.PutChunk(t.Context(), 0, []byte("chunk")), wire.ErrUnavailable)
		c.waitForVolumeChunks(1)
		upload.Abort()
		// This request was queued after the abort, so that has failed once too.
		_, err := c.client.Commit(t.Context(), new(newDelete(newUser(1), newKey(1))))
		testutil.RequireError(t, err, wire.ErrUnavailable)
		c.startNodes().waitForVolumeChunks(0)
	})
}
