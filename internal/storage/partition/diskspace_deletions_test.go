package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDeleteMarkersFillNoFollowerThatTheLeaderNeeds(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, Config{})
		leader, followers := c.findLeader()
		reservedBytes := leader.server.config.ReservedDiskBytes
		for _, follower := range followers {
			testutil.RequireNoError(t, leader.getReplica().checkLeaderDisk(reservedBytes/2))
			follower.server.recordFreeDisk(reservedBytes / 2)
			leader.config.Endpoint.GetHealth(follower.replica.Node()).RecordReport(peerhealth.Report{Disk: follower.server.GetDiskState()}, time.Now())
		}
		testutil.RequireError(t, leader.getReplica().checkLeaderDisk(reservedBytes/2), wire.ErrDiskFull)
		c.commit(newDelete(newUser(1), newKey(1)))
	})
}
