package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDeletionsSurviveRebuildsAndWaitForTheirVolume(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erased := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2)
		for number := range 3 {
			c.commit(newBlobPut(user, newKey(number), c.uploadChunks(user, newKey(number))))
		}
		c.commit(newBlobPut(erased, newKey(0), c.uploadChunks(erased, []byte("erased"))))
		c.waitForVolumeChunks(4)
		for _, node := range c.volumes.Nodes {
			node.Stop()
		}
		c.commit(newPut(user, newKey(1), []byte("value")))
		c.commit(newDelete(user, newKey(2)))
		c.fenceUser(erased)
		c.retireLog()
		c.changeVoters(c.startNewNode(), c.startNewNode(), c.startNewNode())
		for _, node := range c.volumes.Nodes {
			node.Start()
		}
		c.waitForVolumeChunks(1)
		c.expectChunks(user, newKey(0), newKey(0))
	})
}

func TestDeletionWaitsForBackupAcrossLeaderChange(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		upload := c.uploadChunks(user, []byte("photo"))
		c.commit(newBlobPut(user, newKey(1), upload))
		leader, followers := c.findLeader()
		testutil.RequireNoError(t, leader.server.UseBackupView(t.Context(), 0, func(view export.View) error {
			c.commit(newDelete(user, newKey(1)))
			c.transferLeadership(followers[0])
			r := followers[0].getReplica()
			testutil.WaitUntil(t, waitTimeout, "the new leader knows of the deletion", func() bool { return r.deletions.GetLength() == 1 })
			followers[0].server.deleteDeadUploads(time.Now().Add(time.Hour))
			chunk, err := view.AppendChunk(t.Context(), nil, user, upload.Finish(), 0)
			if string(chunk) != "photo" {
				t.Errorf("chunk = %q, expected the photo", chunk)
			}
			return err
		}))
		c.waitForVolumeChunks(0)
	})
}

func TestPinOfDeadBackupExpires(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.UploadTimeout = 2 * time.Second
		c, user := newTestCluster(t, 1, config), newUser(1)
		c.commit(newBlobPut(user, newKey(1), c.uploadChunks(user, []byte("photo"))))
		pin := testutil.RequireValue(c.nodes[0].config.Client.PinBlobs(t.Context(), wire.Range{}, time.Hour))
		defer pin.Release()
		c.commit(newDelete(user, newKey(1)))
		c.waitForVolumeChunks(0)
		testutil.RequireError(t, pin.Renew(t.Context(), user), wire.ErrUnavailable)
	})
}
