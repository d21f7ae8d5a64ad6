package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

func TestKeyLeaderThatReachesOnlyKeyNodesIsReplaced(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		leader, _ := c.findLeaders()
		c.cutLinks([]*machine{leader}, c.listMachines(wire.RoleStorage|wire.RoleGateway))
		c.requireProgress()
	})
}

// With a wrong MTU, heartbeats pass and the entry of an epoch does not.
func TestKeyLeaderThatCannotSendLargeSegmentsIsReplaced(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		leader, _ := c.findLeaders()
		c.setLinks([]*machine{leader}, c.listMachines(wire.RoleKey), simnet.Link{MaxSegmentBytes: 1200})
		c.requireProgress()
	})
}

func TestStoppingKeyLeaderWithAHungSealStoreIsReplaced(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		leader, _ := c.findLeaders()
		isBlocked, release := hangSyncs(leader, seal.FileName)
		defer release()
		c.load.ProbeErasure(func() {})
		c.waitForSignal("the seal store is blocked", isBlocked)
		leader.beginStop()
		c.requireProgress()
		leader.kill()
	})
}

// The receipt waits for the gateway's lease, which outlasts each term.
func TestFrequentElectionsDoNotDelayAReceiptForever(t *testing.T) {
	const termDuration, isolationDuration = 15 * time.Second, 4 * time.Second
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, cancel := context.WithCancel(c.t.Context())
		var elections sync.WaitGroup
		defer elections.Wait()
		defer cancel()
		c.load.ProbeErasure(func() {
			c.listMachines(wire.RoleGateway)[0].losePower()
			elections.Go(func() {
				for wait.Sleep(ctx, termDuration) == nil {
					if _, status, err := c.getStatus(); err == nil {
						c.isolate(c.getMachine(status.Leader))
						time.Sleep(isolationDuration)
						c.network.Heal()
					}
				}
			})
		})
	})
}

func TestBareMajorityWithASlowDiskElectsALeader(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		leader, _ := c.findLeaders()
		c.listOthers(wire.RoleKey, leader)[0].setSyncDelay(2500 * time.Millisecond)
		leader.kill()
		c.waitUntil("a user is created", func() error {
			_, err := c.admin.CreateUsers(c.t.Context(), "halina")
			return err
		})
	})
}
