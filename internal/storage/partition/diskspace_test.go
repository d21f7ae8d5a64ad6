package partition

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestFullLeaderRefusesNoWriteBeforeItsPeersHaveReported(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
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
	})
}

func TestLeaderWithSpaceFillsNoFollowerThatItNeeds(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, Config{}), newUser(1)
		leader, followers := c.findLeader()
		reportDisk := func(node *testNode, state peerhealth.DiskState) {
			leader.config.Endpoint.GetHealth(node.replica.Node()).RecordReport(peerhealth.Report{Disk: state}, time.Now())
		}
		checkDisks := func() error { return leader.getReplica().checkLeaderDisk(leader.server.config.ReservedDiskBytes) }
		reportDisk(followers[0], peerhealth.DiskUnusable)
		reportDisk(followers[1], peerhealth.DiskHealthy)
		c.commit(newPut(user, newKey(1), []byte("value")))

		reportDisk(followers[1], peerhealth.DiskUnusable)
		testutil.RequireError(t, checkDisks(), wire.ErrDiskFull)
		testutil.RequireNoError(t, leader.getReplica().checkLeaderDisk(leader.server.config.ReservedDiskBytes/2))
		c.expectValue(user, newKey(1), []byte("value"))
		c.commit(newDelete(user, newKey(1)))

		reportDisk(followers[1], peerhealth.DiskHealthy)
		c.stopNode(followers[1])
		followers[1].config.Endpoint.Close()
		testutil.WaitUntil(t, waitTimeout, "the leader spares its only reachable follower", func() bool {
			reportDisk(followers[0], peerhealth.DiskUnusable)
			c.commit(newDelete(user, newKey(1)))
			return errors.Is(checkDisks(), wire.ErrDiskFull)
		})
	})
}
