package partition

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDamageOnEveryReplicaBlocksNoRebuildAndIsListed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, value := newTestCluster(t, 1, newSmallConfig()), newUser(1), newValue(1, 100)
		photo := c.uploadChunks(user, []byte("first"), []byte("second"))
		c.commit(newPut(user, newKey(1), value))
		c.commit(newBlobPut(user, newKey(2), photo))
		c.commit(newBlobPut(user, newKey(3), c.uploadChunks(user, []byte("intact"))))
		c.retireLog()
		for _, node := range c.nodes {
			c.damageFiles(node, func(contents []byte) []byte { return bytes.ReplaceAll(contents, value, newValue(2, 100)) })
		}
		blob := photo.Finish()
		c.volumes.DamageChunk(blobapi.FindVolume(blob.Extents, 1), blobapi.ChunkID{Upload: blob.Upload, Index: 1})
		if _, err := c.client.GetChunk(t.Context(), user, blob, 1); !errors.Is(err, wire.ErrCorrupt) && !errors.Is(err, wire.ErrNotFound) {
			t.Fatalf("read of the damaged chunk: error = %v", err)
		}

		c.changeVoters(c.startNewNode(), c.startNewNode(), c.startNewNode())
		c.expectChunks(user, newKey(3), []byte("intact"))
		_, err := c.client.Get(t.Context(), user, newKey(1))
		testutil.RequireError(t, err, wire.ErrCorrupt)
		damaged := testutil.RequireValue(c.client.FindDamaged(t.Context(), storageapi.Scan{User: user}))
		if len(damaged) != 2 || !bytes.Equal(damaged[0].Key, newKey(1)) || !bytes.Equal(damaged[1].Key, newKey(2)) || len(damaged[1].Meta) == 0 {
			t.Fatalf("damaged records = %+v, expected records 1 and 2", damaged)
		}
		leader, _ := c.findLeader()
		if damagedCount := leader.server.scrubOnce(false); damagedCount != 2 {
			t.Fatalf("the scrub found %d damaged records, expected 2", damagedCount)
		}

		c.commit(newPut(user, newKey(1), value))
		c.commit(newDelete(user, newKey(2)))
		if damaged := testutil.RequireValue(c.client.FindDamaged(t.Context(), storageapi.Scan{User: user})); len(damaged) > 0 {
			t.Fatalf("damaged records = %+v after they were replaced", damaged)
		}
		c.waitForVolumeChunks(1)
	})
}

func TestDamagedValueIsNotLostWhileAVoterDoesNotAnswer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, value := newTestCluster(t, 1, newSmallConfig()), newUser(1), newValue(1, 100)
		damaged, followers := c.findLeader()
		intact, lagging := followers[0], followers[1]
		c.stopNode(lagging)
		c.commit(newPut(user, newKey(1), value))
		c.retireLog()
		c.stopNode(intact)
		c.damageFiles(damaged, func(contents []byte) []byte { return bytes.ReplaceAll(contents, value, newValue(2, 100)) })
		c.startNode(lagging)
		entry, _, err := damaged.getReplica().partition.Get(user, newKey(1))
		testutil.RequireNoError(t, err)
		// The first calls may fail to connect to the lagging voter, which has the same result.
		for range 20 {
			_, err = damaged.getReplica().readRecord(&engine.Item{User: user, Key: newKey(1), Entry: entry}, true, new([]byte))
			testutil.RequireError(t, err, wire.ErrUnavailable)
			time.Sleep(50 * time.Millisecond)
		}
		c.startNode(intact)
		c.expectValue(user, newKey(1), value)
		testutil.WaitUntil(t, waitTimeout, "the lagging voter has the value", func() bool { return lagging.hasIntactCopy(user, newKey(1)) })
	})
}
