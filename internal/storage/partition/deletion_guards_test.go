package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// A later leader may be serving a download that this one cannot know of.
func TestLeaderWithoutAMajorityDeletesNoChunk(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.DownloadLease = time.Hour
		c, user := newTestCluster(t, 1, config), newUser(1)
		c.commit(newBlobPut(user, newKey(1), c.uploadChunks(user, []byte("photo"))))
		c.commit(newDelete(user, newKey(1)))
		var leader *testNode
		testutil.WaitUntil(t, waitTimeout, "the leader knows of the deletion", func() bool {
			leader, _ = c.findLeader()
			return leader.getReplica().deletions.GetLength() == 1
		})
		c.network.Isolate(leader.replica.Node())
		if due := leader.getReplica().takeDueDeletions(time.Now().Add(2 * time.Hour)); len(due) > 0 {
			t.Errorf("due deletions = %v, expected none", due)
		}
	})
}

// writeOrphanChunk writes a chunk of an upload that no partition knows, and waits until a sweep can find it.
// The member that answers the listing may be outside the write's majority, and lists a chunk only after its sync.
func (c *testCluster) writeOrphanChunk(volume blobapi.VolumeID, user wire.StorageID) {
	c.t.Helper()
	upload := blobapi.StoredUpload{User: user, Upload: blobapi.NewUploadID()}
	header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: upload.Upload}, User: user}
	testutil.RequireNoError(c.t, c.client.GetVolumes().WriteChunk(c.t.Context(), volume, header, []byte("orphan")))
	c.volumes.SealVolumes() // A member that missed the write gets the chunk now, instead of at its next periodic repair.
	testutil.WaitUntil(c.t, waitTimeout, "the volume lists the upload", func() bool {
		uploads, err := c.keyClient.GetVolumes().ListUploads(c.t.Context(), volume, blobapi.UploadID{})
		return err == nil && slices.Contains(uploads, upload)
	})
}

// The restore may yet bring the record that refers to the chunk.
func TestSweepJudgesNoChunkOfARestoringPartition(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		volume := testutil.RequireValue(c.client.GetVolumes().ChooseVolume(t.Context()))
		c.writeOrphanChunk(volume, newUser(1))
		c.setRestoring(true)
		_, err := c.keyClient.SweepVolume(t.Context(), volume, 0)
		testutil.RequireError(t, err, wire.ErrConflict)
	})
}
