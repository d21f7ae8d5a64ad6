package partition

import (
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestFullLeaderRefusesNoWriteBeforeItsPeersHaveReported(t *testing.T) {
	t.Parallel()
	const reservedBytes = math.MaxInt64 / 4
	c := newTestCluster(t, 1, Config{ReservedDiskBytes: reservedBytes})
	c.fenceUser(newUser(1))
	leader, _ := c.findLeader()
	r := leader.getReplica()
	testutil.WaitUntil(t, waitTimeout, "both followers have caught up", func() bool { return len(r.group.GetStatus().ListSuccessors()) == 2 })
	leader.server.recordFreeDisk(math.MaxInt64)
	leader.server.recordFreeDisk(0)
	testutil.RequireError(t, r.checkLeaderDisk(reservedBytes), wire.ErrNotLeader)
	for _, follower := range r.group.GetStatus().ListSuccessors() {
		leader.config.Endpoint.GetHealth(follower.Node()).RecordReport(peerhealth.Report{Disk: peerhealth.DiskUnusable}, time.Now())
	}
	testutil.RequireError(t, r.checkLeaderDisk(reservedBytes), wire.ErrDiskFull)
}
