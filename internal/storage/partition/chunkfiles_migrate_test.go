package partition

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (n *testNode) countChunkFiles() int {
	paths, _ := filepath.Glob(filepath.Join(n.config.Directory, "chunks", "*", "*.chunk"))
	return len(paths)
}

func (c *testCluster) waitUntilMigrated() {
	c.t.Helper()
	for _, node := range c.nodes {
		testutil.WaitUntil(c.t, waitTimeout, node.name+" has no chunk files", func() bool {
			return node.getReplica().partition.GetChunkFilePhase() == engine.ChunkFilesMigrated && node.countChunkFiles() == 0
		})
	}
}

// listUnmigratedBlobs returns the blobs that the leader has in chunk files.
func (c *testCluster) listUnmigratedBlobs() []storedBlob {
	leader, _ := c.findLeader()
	blobs, _, err := newMigrator(leader.server).listBlobs(leader.getReplica())
	testutil.RequireNoError(c.t, err)
	return blobs
}

// The failure of one move cancels the others of its round.
func TestCanceledMoveDoesNotPostponeItsBlob(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.FS = vfs.NewMem() // Each node then has a scheduler that no other test uses.
		c := newChunkFileCluster(t, config)
		c.commit(newBlobPut(newUser(1), newKey(1), c.uploadChunks(newUser(1), []byte("photo"))))
		blobs := c.listUnmigratedBlobs()
		leader, _ := c.findLeader()
		blockRepairClass(t, leader.server.scheduler)
		c.addVolumes()
		m := newMigrator(&Server{config: Config{Client: c.client}})
		testutil.WaitUntil(t, waitTimeout, "the client has an open volume", c.client.GetVolumes().HasOpenVolume)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := m.moveBlob(ctx, leader.getReplica(), &blobs[0]); err == nil || len(m.unreadable) > 0 {
			t.Fatalf("error = %v, unreadable = %v, expected an error and no unreadable blob", err, m.unreadable)
		}
	})
}

func TestMigrationMovesEveryKindOfBlob(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erased := newChunkFileCluster(t, newSmallConfig()), newUser(1), newUser(2)
		first, second := c.uploadChunks(user, []byte("first")), c.uploadChunks(user, []byte("second"), []byte("third"))
		multipart := newBlobPut(user, newKey(1), first)
		multipart.Uploads, multipart.Mutations[0].Blobs = append(multipart.Uploads, second), append(multipart.Mutations[0].Blobs, second.Finish())
		c.commit(multipart)
		c.commit(newBlobPut(erased, newKey(1), c.uploadChunks(erased, []byte("erased"))))
		c.fenceUser(erased)
		c.commit(newBlobPut(user, newKey(2), c.uploadChunks(user, []byte("retained"))))
		c.setHold(user, true, 1)
		c.commit(newDelete(user, newKey(2)))
		unfinished := c.uploadChunks(user, []byte("begun before the upgrade"))

		c.addVolumes()
		for _, node := range c.nodes {
			c.stopNode(node)
			c.startNode(node)
		}
		c.waitForVolumeChunks(4)
		if leader, _ := c.findLeader(); leader.getReplica().partition.GetChunkFilePhase() != engine.ChunkFilesClosed {
			t.Fatal("the migration ended although an upload to chunk files is open")
		}
		c.commit(newBlobPut(user, newKey(3), unfinished))
		c.waitUntilMigrated()
		c.expectChunks(user, newKey(1), []byte("first"), []byte("second"), []byte("third"))
		c.expectChunks(user, newKey(3), []byte("begun before the upgrade"))
		c.expectRetained(user, "manifest+retained")

		c.setHold(user, false, 2)
		c.commit(newDelete(user, newKey(1)))
		c.waitForVolumeChunks(1)
	})
}

// The disks report no spare space, so the migration holds one blob twice at a time.
func TestMigrationSurvivesPowerLossesWithoutLeakingChunks(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const blobCount = 40
		config := newSmallConfig()
		config.UploadTimeout = 3 * time.Second
		c, user := newStoppedChunkFileCluster(t, 1, config), newUser(1)
		for _, node := range c.nodes {
			node.config.FS, node.config.Directory = testutil.NewCrashableFS(), "/data"
		}
		c.startNodes()
		for number := range blobCount {
			c.commit(newBlobPut(user, newKey(number), c.uploadChunks(user, newValue(number, 3000), newValue(-number, 100))))
		}
		c.addVolumes()
		for _, node := range c.nodes {
			node.config.ReservedDiskBytes = math.MaxInt64
		}
		for copiedCount := 1; copiedCount < 2*blobCount; copiedCount += 1 + rand.IntN(blobCount/2) {
			c.cutPowerAndRestart()
			testutil.WaitUntil(t, waitTimeout, "the migration advances", func() bool { return c.volumes.CountChunks() >= copiedCount })
		}
		c.cutPowerAndRestart()
		for _, node := range c.nodes {
			testutil.WaitUntil(t, waitTimeout, node.name+" has no chunk files", func() bool {
				names, _ := node.config.FS.List("/data/chunks/0")
				return node.getReplica().partition.GetChunkFilePhase() == engine.ChunkFilesMigrated && len(names) == 0
			})
		}
		// A node that loses power between a chunk and the opening of its upload leaves that chunk to the controller's sweep.
		testutil.WaitUntil(t, waitTimeout, "the volumes hold each chunk once", func() bool {
			c.sweepVolumes(t.Context())
			return c.volumes.CountChunks() == 2*blobCount
		})
		for number := range blobCount {
			c.expectChunks(user, newKey(number), newValue(number, 3000), newValue(-number, 100))
		}
	})
}

func TestMigrationCarriesOnPastALostChunkFile(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, lost := newChunkFileCluster(t, newSmallConfig()), newUser(1), newValue(1, 100)
		upload := c.uploadChunks(user, lost)
		c.commit(newBlobPut(user, newKey(1), upload))
		c.commit(newBlobPut(user, newKey(2), c.uploadChunks(user, []byte("intact"))))
		c.waitForChunkCount(upload.Finish(), 1)
		for _, node := range c.nodes {
			c.damageFiles(node, func(contents []byte) []byte { return bytes.ReplaceAll(contents, lost, newValue(2, 100)) })
		}
		c.addVolumes()
		for _, node := range c.nodes {
			c.stopNode(node)
			c.startNode(node)
		}
		c.waitForVolumeChunks(1)
		if damaged := testutil.RequireValue(c.client.FindDamaged(t.Context(), storageapi.Scan{User: user})); len(damaged) != 1 || !bytes.Equal(damaged[0].Key, newKey(1)) {
			t.Fatalf("damaged records = %+v, expected record 1", damaged)
		}
		c.commit(newDelete(user, newKey(1)))
		c.waitUntilMigrated()
		c.expectChunks(user, newKey(2), []byte("intact"))
	})
}
