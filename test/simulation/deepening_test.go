package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var initialTreeDepth = float64(keytree.DefaultShape.Depth)

// startDeepening creates enough users for a deepening of some 50 epochs, and restarts the key nodes with a
// count of expected users that needs one more level.
func (c *cluster) startDeepening() (userIDs []string) {
	for index := range 3500 {
		userIDs = append(userIDs, fmt.Sprint("resident-", index))
	}
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userIDs...))
	keyNodes := c.listMachines(wire.RoleKey)
	forEach(keyNodes, (*machine).kill)
	for _, m := range keyNodes {
		m.config.Key.ExpectedUserCount = 400_000_000
	}
	forEach(keyNodes, (*machine).start)
	return userIDs
}

// waitForTreeDepth returns the first depth that it sees from minDepth on.
func (c *cluster) waitForTreeDepth(minDepth float64) (depth float64) {
	c.waitUntil("the key tree is deeper", func() error {
		_, status, err := c.getStatus()
		if depth = status.TreeDepth; err == nil && depth < minDepth {
			return fmt.Errorf("depth = %.3f, expected %.3f", depth, minDepth)
		}
		return err
	})
	c.logEvent("the key tree has depth %.3f", depth)
	return depth
}

func (c *cluster) requireUnfinishedDeepening(minProgress float64) {
	if depth := c.waitForTreeDepth(initialTreeDepth + minProgress); depth >= initialTreeDepth+1 {
		c.t.Fatalf("depth = %.3f, expected an unfinished deepening", depth)
	}
}

// requireAuditRecoversAll stops the cluster for an audit of live users.
func (c *cluster) requireAuditRecoversAll(userIDs []string) {
	forEach(c.machines, (*machine).losePower)
	time.Sleep(time.Millisecond)
	auditUsers(c.t, c.directory, c.load.Recorder.TakeSnapshot())
	for _, user := range testutil.RequireValue(audit.Run(c.t.Context(), audit.Sources{Paths: listStoredPaths(c.directory)}, userIDs)).Users {
		if !user.KeyRecovered {
			c.t.Fatalf("audit of a live user = %+v", user)
		}
	}
}

// Users are erased before, during and after a deepening. One member misses a part of it, and one loses its data directory.
func TestDeepeningSurvivesFailoversAndAStaleMember(t *testing.T) {
	simulate(t, layout{retainedKeyLogBytes: 512 << 10}, func(c *cluster) {
		c.load.ProbeErasure(func() {})
		userIDs := c.startDeepening()
		c.requireUnfinishedDeepening(0.01)
		stale, _ := c.findLeaders()
		stale.losePower()
		c.load.ProbeErasure(func() {})
		c.requireUnfinishedDeepening(0.3)
		c.requireAuditRecoversAll(userIDs)
		c.shuffleMachines(wire.RoleKey)[0].wipeDataDirectory()
		finish := c.interruptAtStep(c.listMachines(wire.RoleKey), "", 150)
		forEach(c.machines, (*machine).start)
		c.waitForTreeDepth(initialTreeDepth + 1)
		finish()
		c.waitForRepair()
		c.load.ProbeErasure(func() {})
		c.requireAuditRecoversAll(userIDs)
	})
}

func TestRecoveryResumesADeepening(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		c.requireProgress()
		c.load.StopLoad() // A recovery may lose the requests of the last 0.5 s.
		userIDs, keyNodes := c.startDeepening(), c.listMachines(wire.RoleKey)
		c.requireUnfinishedDeepening(0.2 + 0.4*c.random.Float64())
		forEach(keyNodes, (*machine).wipeDataDirectory)
		for _, m := range keyNodes {
			c.recoverKeyNode(m)
			m.config.Key.ExpectedUserCount = 0 // A deepening that has begun needs no reason to finish.
		}
		forEach(keyNodes, (*machine).start)
		c.waitForTreeDepth(initialTreeDepth + 1)
		c.waitForRepair()
		c.load.ProbeErasure(func() {})
		c.requireAuditRecoversAll(userIDs)
	})
}
