package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDamagedCountFollowsTheReplacementOfRecords(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, value := newTestCluster(t, 1, Config{SegmentBytes: 1 << 20, ReclaimInterval: time.Hour}), newValue(1, 100)
		c.commit(newPut(lowerUser, newKey(1), value))
		c.commit(newPut(upperUser, newKey(1), value))
		time.Sleep(5 * time.Second) // Every node applies both writes.
		for _, node := range c.nodes {
			c.damageLoggedValue(node, value)
		}
		waitForCount := func(expected int) {
			testutil.WaitUntil(t, time.Minute, "every node has counted the damaged records", func() bool {
				return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.server.CountDamagedRecords() != expected })
			})
		}
		for _, node := range c.nodes {
			node.server.RequestScrub()
		}
		waitForCount(2)
		c.commit(newPut(lowerUser, newKey(1), newValue(3, 100)))
		waitForCount(1)
		c.commit(newPut(upperUser, newKey(1), newValue(3, 100)))
		waitForCount(0)
	})
}

func TestDamagedCountSurvivesAFailedChunkLookup(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, Config{SegmentBytes: 1 << 20, ReclaimInterval: time.Second})
		photo := c.uploadChunks(lowerUser, []byte("photo"))
		c.commit(newBlobPut(lowerUser, newKey(1), photo))
		blob := photo.Finish()
		c.waitForVolumeChunks(1)
		c.volumes.DamageChunk(blobapi.FindVolume(blob.Extents, 0), blobapi.ChunkID{Upload: blob.Upload})
		if _, err := c.client.GetChunk(t.Context(), lowerUser, blob, 0); err == nil {
			t.Fatal("the damaged chunk is readable")
		}
		leader, _ := c.findLeader()
		leader.server.RequestScrub()
		testutil.WaitUntil(t, time.Minute, "the record is counted", func() bool { return leader.server.CountDamagedRecords() == 1 })
		c.volumes.Nodes[0].Stop()
		for _, operation := range []string{"recount", "scrub"} {
			time.Sleep(time.Minute)
			if count := leader.server.CountDamagedRecords(); count != 1 {
				t.Fatalf("count = %d after a %s without one blob node, expected 1", count, operation)
			}
			leader.server.RequestScrub()
		}
		c.commit(newDelete(lowerUser, newKey(1)))
		testutil.WaitUntil(t, time.Hour, "the record is no longer counted", func() bool { return leader.server.CountDamagedRecords() == 0 })
	})
}
