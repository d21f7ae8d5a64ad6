package simulation

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (c *cluster) requestStop(m *machine) client.SafeToStopResponse {
	return testutil.RequireValue(c.admin.CheckSafeToStop(c.t.Context(), m.name))
}

func TestOneOfConcurrentCallersMayStopANodeUntilItRestarts(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		for _, role := range []wire.Role{wire.RoleStorage, wire.RoleGateway, wire.RoleKey} {
			nodes := c.listMachines(role)
			c.waitUntilSafeToStop(nodes[:1])
			var approved atomic.Pointer[machine]
			var callers sync.WaitGroup
			startedAt := time.Now()
			for _, m := range nodes {
				callers.Go(func() {
					if c.requestStop(m).IsSafe && approved.Swap(m) != nil {
						c.t.Errorf("%s and another node are both safe to stop", m)
					}
				})
			}
			if callers.Wait(); approved.Load() == nil {
				c.t.Fatalf("no %s node is safe to stop", role)
			}
			approved.Load().stop()
			approved.Load().start()
			next := c.listOthers(role, approved.Load())[:1]
			c.waitUntilSafeToStop(next)
			if response := c.requestStop(next[0]); !response.IsSafe || time.Since(startedAt) > time.Minute {
				c.t.Errorf("%s after %s: %v, expected the restart to end the lease", next[0], time.Since(startedAt), response.Reasons)
			}
		}
	})
}

func TestStopApprovalSurvivesAFailoverAndLastsUntilTheRestart(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		nodes := c.listMachines(wire.RoleStorage)
		c.waitUntilSafeToStop(nodes[:1])
		if response := c.requestStop(nodes[0]); !response.IsSafe {
			c.t.Fatalf("the first request is refused: %v", response.Reasons)
		}
		_, controllerLeader := c.findLeaders()
		controllerLeader.kill()
		c.waitUntilSafeToStop(nodes[1:2])
		if response := c.requestStop(nodes[1]); response.IsSafe || !strings.Contains(response.Reasons[0], "the stop of "+nodes[0].name) {
			c.t.Errorf("after the failover: %+v, expected a refusal that names %s", response, nodes[0])
		}
		time.Sleep(70 * time.Second)
		if response := c.requestStop(nodes[1]); response.IsSafe {
			c.t.Errorf("%s is approved while the approved %s still runs", nodes[1], nodes[0])
		}
		nodes[0].stop()
		nodes[0].start()
		c.waitUntilSafeToStop(nodes[1:2])
		if response := c.requestStop(nodes[1]); !response.IsSafe {
			c.t.Errorf("after the restart: %v, expected an approval", response.Reasons)
		}
	})
}

func TestForcedRemovalOfARunningNodeNeedsAConfirmation(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		removed := c.listMachines(wire.RoleStorage)[0]
		request := client.RemoveRequest{Node: removed.name, Force: true}
		if _, err := c.admin.RemoveNode(c.t.Context(), request); !errors.Is(err, client.ErrConflict) {
			c.t.Fatalf("RemoveNode(%+v) = %v, expected ErrConflict", request, err)
		}
	})
}
