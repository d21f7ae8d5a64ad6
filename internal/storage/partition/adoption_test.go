package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestExpiredAdoptionDeletesNoChunk(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.UploadTimeout = 2 * time.Second
		c := newTestCluster(t, 1, config)
		header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.NewUploadID()}, User: newUser(1)}
		volume := testutil.RequireValue(c.client.GetVolumes().ChooseVolume(t.Context()))
		testutil.RequireNoError(t, c.client.GetVolumes().WriteChunk(t.Context(), volume, header, []byte("surviving")))

		leader, _ := c.findLeader()
		leader.getReplica().proposeCommands([]storageapi.Command{{
			Kind: storageapi.CommandAdoptUpload, Commit: storageapi.Commit{User: header.User},
			Upload: storageapi.UploadDescription{ID: header.Upload, Volumes: []blobapi.VolumeID{volume}},
		}})
		testutil.WaitUntil(t, waitTimeout, "the upload is open", func() bool { return leader.countEntries(engine.KindUpload) == 1 })
		testutil.WaitUntil(t, waitTimeout, "the upload is forgotten", func() bool { return leader.countEntries(engine.KindUpload) == 0 })
		c.waitForDeletionRound()
		if count := c.volumes.CountChunks(); count != 1 {
			t.Fatalf("the volumes hold %d chunks, expected 1", count)
		}
	})
}
