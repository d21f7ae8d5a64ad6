package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestOnlyThePinOfAStoppedHolderExpiresWithinAMinute(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.UploadTimeout = 15 * time.Minute
		c := newTestCluster(t, 1, config)
		leader, _ := c.findLeader()
		pin := testutil.RequireValue(c.nodes[0].config.Client.PinBlobs(t.Context(), wire.Range{}, time.Hour))
		defer pin.Release()
		testutil.RequireNoError(t, leader.server.UseBackupView(t.Context(), 0, func(export.View) error {
			time.Sleep(time.Minute)
			if pinCount := len(leader.getReplica().partition.ListPins()); pinCount != 1 {
				t.Errorf("the partition has %d pins, expected only that of the open view", pinCount)
			}
			return nil
		}))
		testutil.RequireError(t, pin.Renew(t.Context(), newUser(1)), wire.ErrUnavailable)
	})
}
