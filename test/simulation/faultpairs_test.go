package simulation

import (
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// rollBackBesideAnOutage rolls back one of the two storage nodes that have the latest writes, while the other is down.
// The third has missed those writes, and after a pause it still leads some partitions.
func (c *cluster) rollBackBesideAnOutage(isStalePaused bool) {
	const staleDuration = 4 * time.Second
	storageNodes := c.shuffleMachines(wire.RoleStorage)
	holder, rolledBack, stale := storageNodes[0], storageNodes[1], storageNodes[2]
	// Without heartbeats, the controller gets no watermark that would reveal the rollback.
	c.cutLinks([]*machine{rolledBack}, c.listMachines(wire.RoleKey))
	oldCopy := rolledBack.copyDataDirectory()
	c.isolate(stale)
	if isStalePaused {
		stale.pause(staleDuration)
	}
	time.Sleep(staleDuration - time.Second)
	holder.kill()
	rolledBack.wipeDataDirectory()
	testutil.RequireNoError(c.t, os.Rename(oldCopy, rolledBack.config.DataDirectory))
	c.network.Heal()
	rolledBack.start()
	c.sleepUpTo(20 * time.Second)
}

var rollbackFaults = []fault{
	{"rollback beside a crash, after an isolation", func(c *cluster) { c.rollBackBesideAnOutage(false) }},
	{"rollback beside a crash, after a pause", func(c *cluster) { c.rollBackBesideAnOutage(true) }},
}

func TestRollbackFaults(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) { c.injectFaults(rollbackFaults) })
}

// minorityFaults return at once, so that two of them overlap. Together they may leave a group without a majority.
var minorityFaults = []fault{
	{"crash", func(c *cluster) { forEach(c.drawMinority(), (*machine).kill) }},
	{"power loss", func(c *cluster) { forEach(c.drawMinority(), (*machine).losePower) }},
	{"isolation", func(c *cluster) { c.isolate(c.drawMinority()...) }},
	{"pause", func(c *cluster) { forEach(c.drawMinority(), func(m *machine) { m.pause(3 * time.Second) }) }},
	{"immediate restart", func(c *cluster) {
		targets := c.drawMinority()
		forEach(targets, (*machine).kill)
		forEach(targets, (*machine).start)
	}},
}

func TestPairsOfFaults(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		var pairs []fault
		for _, first := range minorityFaults {
			second := minorityFaults[c.random.IntN(len(minorityFaults))]
			pairs = append(pairs, fault{first.name + ", then " + second.name, func(c *cluster) {
				for _, overlapping := range []fault{first, second} {
					overlapping.inject(c)
					c.sleepUpTo(3 * time.Second)
				}
			}})
		}
		c.injectFaults(pairs)
	})
}
