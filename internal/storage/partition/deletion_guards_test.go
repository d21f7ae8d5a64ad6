package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

// A later leader may be serving a download that this one cannot know of.
func TestLeaderWithoutAMajorityDeletesNoChunk(t *testing.T) {
	t.Parallel()
	config := newSmallConfig()
	config.DownloadLease = time.Hour
	c, user := newTestCluster(t, 1, config), newUser(1)
	c.commit(newBlobPut(user, newKey(1), c.uploadChunks(user, []byte("photo"))))
	c.commit(newDelete(user, newKey(1)))
	var leader *testNode
	testutil.WaitUntil(t, waitTimeout, "the leader knows of the deletion", func() bool {
		leader, _ = c.findLeader()
		return leader.getReplica().deletions.getLength() == 1
	})
	c.network.Isolate(leader.replica.Node())
	if due := leader.getReplica().takeDueDeletions(time.Now().Add(2 * time.Hour)); len(due) > 0 {
		t.Errorf("due deletions = %v, expected none", due)
	}
}

// The restore may yet bring the record that refers to the chunk.
func TestSweepJudgesNoChunkOfARestoringPartition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, newSmallConfig())
	volumes := c.client.GetVolumes()
	volume := testutil.RequireValue(volumes.ChooseVolume(t.Context()))
	header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.NewUploadID()}, User: newUser(1)}
	testutil.RequireNoError(t, volumes.WriteChunk(t.Context(), volume, header, []byte("photo")))
	testutil.WaitUntil(t, waitTimeout, "every member has the chunk", func() bool {
		return blobtest.CountCopies(t, c.volumes.Directories())[header.ChunkID] == blobapi.ReplicaCount
	})
	c.setRestoring(true)
	_, err := c.keyClient.SweepVolume(t.Context(), volume, 0)
	testutil.RequireError(t, err, wire.ErrConflict)
}
