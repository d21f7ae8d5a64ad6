package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// changeMachine begins or ends a fault of one machine. It loses no disk, so any combination may cost only time.
func (c *cluster) changeMachine() {
	m := c.shuffleMachines(wire.AllRoles)[0]
	switch peers, delay := c.shuffleMachines(wire.AllRoles)[:1+c.random.IntN(4)], c.drawDuration(time.Millisecond<<c.random.IntN(14)); c.random.IntN(11) {
	case 0:
		c.logEvent("killing %s", m)
		m.kill()
	case 1:
		c.logEvent("cutting the power of %s", m)
		m.losePower()
	case 2:
		c.logEvent("cutting the links from %s to %v", m, peers)
		c.setLinks([]*machine{m}, peers, simnet.Link{IsCut: true})
	case 3:
		c.logEvent("delaying the links from %s to %v by %s", m, peers, delay)
		c.setLinks([]*machine{m}, peers, simnet.Link{Delay: delay})
	case 4:
		c.logEvent("delaying the syncs of %s by %s", m, delay)
		m.setSyncDelay(delay)
	case 5:
		c.logEvent("limiting the segments from %s to %v", m, peers)
		c.setLinks([]*machine{m}, peers, simnet.Link{MaxSegmentBytes: 1200})
	case 6:
		c.logEvent("stopping %s", m)
		m.beginStop()
	case 7:
		c.logEvent("ending every fault")
		c.endFaults()
		fallthrough
	default:
		forEach(c.machines, (*machine).start)
	}
}

// drawOperation returns an administrator's request, which any fault may fail.
func (c *cluster) drawOperation() func(context.Context) {
	drain := client.DrainRequest{Node: c.listMachines(wire.RoleStorage)[0].name, Cancel: c.drawBool()}
	partitionDraw := c.random.Int()
	return []func(context.Context){
		func(ctx context.Context) { _, _ = c.admin.DrainNode(ctx, drain) },
		func(ctx context.Context) {
			_, _ = c.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil)
		},
		func(ctx context.Context) {
			if listed, err := c.admin.ListPartitions(ctx); err == nil {
				parent := listed.Partitions[partitionDraw%len(listed.Partitions)]
				_, _ = c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
			}
		},
	}[c.random.IntN(3)]
}

func TestOverlappingFaultsWhileReplicasMoveAndSplit(t *testing.T) {
	simulate(t, layout{storageNodeCount: 5}, func(c *cluster) {
		testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"repair_delay_seconds": 4}))
		ctx, cancel := context.WithCancel(c.t.Context())
		var operations sync.WaitGroup
		defer operations.Wait()
		defer cancel()
		for step := range 74 {
			c.changeMachine()
			if step%5 == 0 {
				c.shuffleMachines(wire.AllRoles)[0].clock.SetWallOffset(c.drawDuration(2*maxSmallOffset) - maxSmallOffset)
			}
			if step%4 == 0 {
				operation := c.drawOperation()
				operations.Go(func() { operation(ctx) })
			}
			c.sleepUpTo(50 * time.Millisecond << c.random.IntN(7))
		}
	})
}

func TestCancellationsAndHoldsRaceDueErasuresDuringFaults(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, retainedKeyLogBytes: 512 << 10}, func(c *cluster) {
		c.load.StartRaces()
		for range 16 {
			c.changeMachine()
			c.sleepUpTo(time.Second)
		}
	})
}
