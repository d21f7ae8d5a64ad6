package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// saturatedReactionTime replaces reactionTime on saturated hosts.
const saturatedReactionTime = 4 * time.Second

// saturateHosts pauses every node briefly and often, as an oversubscribed host does, until ctx ends.
func (c *cluster) saturateHosts(ctx context.Context, goroutines *sync.WaitGroup) {
	const meanPause, maxPause, meanRunDuration = 30 * time.Millisecond, 120 * time.Millisecond, 40 * time.Millisecond
	drawDuration := func(mean time.Duration) time.Duration { return time.Duration(rand.ExpFloat64() * float64(mean)) }
	for _, m := range c.machines {
		goroutines.Go(func() {
			for ctx.Err() == nil {
				duration := min(drawDuration(meanPause), maxPause)
				m.pause(duration)
				_ = wait.Sleep(ctx, duration+drawDuration(meanRunDuration))
			}
		})
	}
}

func TestSaturatedHostsBlameNoNodeButADelayedOne(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		ctx, cancel := context.WithCancel(c.t.Context())
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		defer cancel()
		time.Sleep(calmDuration)
		logOffset, leader := c.getLogOffset(), c.findKeyLeader()
		c.saturateHosts(ctx, &goroutines)
		time.Sleep(time.Minute)
		c.requireNoBlame(logOffset)
		c.degradeAllLinks(leader, newDelayedLink(300*time.Millisecond))
		time.Sleep(saturatedReactionTime)
		if c.findKeyLeader() == leader {
			c.t.Errorf("%s leads the key service after a delay of %s, expected another node", leader, saturatedReactionTime)
		}
		gateway := c.findFirstGateway()
		c.degradeAllLinks(gateway, newDelayedLink(500*time.Millisecond))
		time.Sleep(saturatedReactionTime + time.Second)
		if c.checkReadiness(gateway.config.Gateway.S3Address) == nil {
			c.t.Errorf("%s is ready after a delay of %s, expected it to be unready", gateway, saturatedReactionTime+time.Second)
		}
	})
}

// The syncs of all nodes wait during the same periods, and resume in no particular order.
func TestStallsOfASharedDiskBlameNoNode(t *testing.T) {
	const stallCount, maxStallDuration, maxResumptionSkew = 12, 4 * time.Second, 100 * time.Millisecond
	simulate(t, layout{storageNodeCount: 6, gatewayCount: 3, partitionCount: 6}, func(c *cluster) {
		var resumesAt atomic.Pointer[time.Time]
		resumesAt.Store(new(time.Now()))
		for _, m := range c.machines {
			m.disk.UpdateCondition(func(condition *simdisk.Condition) {
				condition.ObserveSync = func(string) {
					if remaining := time.Until(*resumesAt.Load()); remaining > 0 {
						time.Sleep(remaining + rand.N(maxResumptionSkew))
					}
				}
			})
		}
		time.Sleep(calmDuration)
		logOffset := c.getLogOffset()
		for range stallCount {
			duration := c.drawDuration(maxStallDuration >> c.random.IntN(4))
			resumesAt.Store(new(time.Now().Add(duration)))
			time.Sleep(duration + c.drawDuration(time.Second>>c.random.IntN(4)))
		}
		c.requireNoBlame(logOffset)
	})
}

// requireFewKeyLeaderMoves calls slowDown for whichever node has led the key service for onset, as if its own work
// overloaded it. That node recovers when it loses the leadership. It returns the last leader.
func (c *cluster) requireFewKeyLeaderMoves(maxMoveCount int, duration, onset time.Duration, slowDown func(*cluster, *machine)) *machine {
	time.Sleep(calmDuration)
	var previous *machine
	var electedAt time.Time
	moveCount, isSlow := -1, false
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if leader := c.findKeyLeader(); leader != previous {
			c.network.Heal()
			previous, electedAt, moveCount, isSlow = leader, time.Now(), moveCount+1, false
		}
		if !isSlow && time.Since(electedAt) >= onset {
			slowDown(c, previous)
			isSlow = true
		}
	}
	c.t.Logf("the key leadership moved %d times", moveCount)
	if moveCount == 0 || moveCount > maxMoveCount {
		c.t.Errorf("moveCount = %d, expected 1 to %d", moveCount, maxMoveCount)
	}
	return previous
}

func TestHotKeyLeadershipStopsMoving(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		leader := c.requireFewKeyLeaderMoves(2, time.Minute, 0, degradeLinksToRole(wire.RoleGateway, newDelayedLink(80*time.Millisecond)))
		c.cutLinks([]*machine{leader}, []*machine{c.findFirstGateway()})
		time.Sleep(reactionTime)
		if c.findKeyLeader() == leader {
			c.t.Errorf("%s leads the key service although a gateway cannot reach it", leader)
		}
	})
}

// Such a leader finds all its peers delayed, so it steps down instead of transferring the group.
// Its successor may do so too before the first recovery is known.
func TestKeyLeadershipThatDelaysAllLinksStopsMoving(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		c.requireFewKeyLeaderMoves(3, 20*time.Second, 0, delayAllLinks(200*time.Millisecond))
	})
}

func TestKeyLeadershipThatSlowsItsNodeLateStopsMoving(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		c.requireFewKeyLeaderMoves(2, time.Minute, 16*time.Second, delayAllLinks(80*time.Millisecond))
	})
}

// keepBusy makes m report the use of four cores until the scenario ends.
func (c *cluster) keepBusy(m *machine) {
	const coreCount, interval = 4, 100 * time.Millisecond
	go func() {
		for wait.Sleep(c.t.Context(), interval) == nil {
			m.cpuTime.Add(int64(coreCount * interval))
		}
	}()
}

func TestBusyLeaderHandsOverOnlyForAFault(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster, *machine){
		"delay": delayAllLinks(500 * time.Millisecond), "slow syncs": slowSyncs, "cut": degradeLinkToFirstGateway(simnet.Link{IsCut: true}),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, grayLayout, func(c *cluster) {
				time.Sleep(calmDuration)
				keyLeader, controllerLeader := c.findLeaders()
				c.keepBusy(keyLeader)
				if controllerLeader != keyLeader {
					c.keepBusy(controllerLeader)
				}
				time.Sleep(reactionTime)
				c.degradeLinks([]*machine{keyLeader, controllerLeader}, c.listMachines(wire.RoleGateway), newDelayedLink(80*time.Millisecond))
				time.Sleep(meteredDuration)
				if key, controller := c.findLeaders(); key != keyLeader || controller != controllerLeader {
					c.t.Fatalf("leaders = %s and %s, expected the busy %s and %s", key, controller, keyLeader, controllerLeader)
				}
				injectFault(c, keyLeader)
				if time.Sleep(2 * reactionTime); c.findKeyLeader() == keyLeader {
					c.t.Errorf("%s leads the key service %s after its fault, expected another node", keyLeader, 2*reactionTime)
				}
			})
		})
	}
}

// K60: the fault is far worse than the load that has started the backoff.
func TestFaultyKeyLeaderHandsOverDespiteBackoff(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		c.load.StopLoad()
		leader := c.requireFewKeyLeaderMoves(2, 10*time.Second, 0, degradeLinksToRole(wire.RoleGateway, newDelayedLink(80*time.Millisecond)))
		c.degradeAllLinks(leader, newDelayedLink(400*time.Millisecond))
		if time.Sleep(3 * reactionTime); c.findKeyLeader() == leader {
			c.t.Errorf("%s leads the key service although all its links have been delayed for %s", leader, 3*reactionTime)
		}
	})
}

func TestKnownIssueKeyLeaderThatOnlyGatewaysFindFaultyKeepsItsBackoff(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		c.load.StopLoad()
		leader := c.requireFewKeyLeaderMoves(2, 10*time.Second, 0, degradeLinksToRole(wire.RoleGateway, newDelayedLink(80*time.Millisecond)))
		degradeLinksToRole(wire.RoleGateway, newDelayedLink(400*time.Millisecond))(c, leader)
		time.Sleep(3 * reactionTime)
		testutil.ExpectKnownRace(c.t, "K60", c.findKeyLeader() == leader, "%s leads although the gateways have found it delayed for %s", leader, 3*reactionTime)
	})
}

// The first leader stays slow after its handover, so the group's load is not the cause.
func TestSuccessorOfAFaultyKeyLeaderHandsOverWithoutBackoff(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		time.Sleep(calmDuration)
		for range 2 {
			leader := c.findKeyLeader()
			degradeLinksToRole(wire.RoleGateway, newDelayedLink(300*time.Millisecond))(c, leader)
			time.Sleep(reactionTime)
			if c.findKeyLeader() == leader {
				c.t.Fatalf("%s leads the key service after a delay of %s, expected another node", leader, reactionTime)
			}
			time.Sleep(calmDuration)
		}
	})
}

// One of six gateways is too few for a widespread complaint.
func TestKeyLeaderThatOneGatewayCannotReachHandsOverDespiteBackoff(t *testing.T) {
	const lastingComplaintDuration = 3 * time.Second
	sixGatewayLayout := grayLayout
	sixGatewayLayout.gatewayCount = 6
	simulate(t, sixGatewayLayout, func(c *cluster) {
		c.load.StopLoad()
		leader := c.requireFewKeyLeaderMoves(2, 10*time.Second, 0, degradeLinksToRole(wire.RoleGateway, newDelayedLink(80*time.Millisecond)))
		c.network.Heal()
		c.cutLinks([]*machine{leader}, []*machine{c.findFirstGateway()})
		timeout := lastingComplaintDuration + 2*reactionTime
		time.Sleep(timeout)
		if c.findKeyLeader() == leader {
			c.t.Errorf("%s leads the key service although a gateway has not reached it for %s", leader, timeout)
		}
	})
}
