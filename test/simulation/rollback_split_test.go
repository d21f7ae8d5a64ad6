package simulation

import (
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The gateways have no reply of the parent from after the split, and no watermark reveals the rollback.
// The user's random storage ID is in the child in half of the runs.
func TestRollbackAcrossASplitLosesNoWriteToTheChild(t *testing.T) {
	simulateRollbackAcrossSplit(t, func(*cluster, *machine, *machine) {})
}

// The gateways get their first reply of the child from a node that has not applied the split since its start.
func TestRollbackAcrossASplitLosesNoWriteAfterARestartOfTheLeader(t *testing.T) {
	simulateRollbackAcrossSplit(t, func(c *cluster, holder, rolledBack *machine) {
		gateways := c.listMachines(wire.RoleGateway)
		c.cutLinks(gateways, []*machine{rolledBack})
		holder.stop()
		holder.start()
		time.Sleep(40 * time.Second)
		c.restartGateways()
	})
}

// simulateRollbackAcrossSplit calls afterSplit between the split and the write that the rollback must not lose.
func simulateRollbackAcrossSplit(t *testing.T, afterSplit func(c *cluster, holder, rolledBack *machine)) {
	const userID = "halina"
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, writer := c.t.Context(), c.newS3Client(0)
		c.load.StopLoad()
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireNoError(c.t, writer.Put(ctx, userID, "note", []byte("old")))
		time.Sleep(5 * time.Second)
		parent := c.listPartitions()[0]
		holder := c.getMachine(parent.PreferredLeader)
		followers := c.listOthers(wire.RoleStorage, holder)
		rolledBack, stale := followers[0], followers[1]
		c.isolate(stale)
		c.cutLinks([]*machine{rolledBack}, c.listMachines(wire.RoleKey))
		snapshot := rolledBack.copyDataDirectory()
		testutil.RequireValue(c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation}))
		time.Sleep(2 * time.Second) // The gateways learn of the child.
		afterSplit(c, holder, rolledBack)
		testutil.RequireNoError(c.t, writer.Put(ctx, userID, "note", []byte("new")))
		holder.kill()
		rolledBack.wipeDataDirectory()
		testutil.RequireNoError(c.t, os.Rename(snapshot, rolledBack.config.DataDirectory))
		time.Sleep(10 * time.Second) // The connections that hold the heartbeats fail.
		c.endFaults()
		rolledBack.start()
		time.Sleep(50 * time.Second)
		holder.start()
		c.waitForRepair()
		if content, err := writer.Get(ctx, userID, "note"); string(content) != "new" {
			c.t.Errorf("content = %q, error = %v, expected the acknowledged write", content, err)
		}
	})
}
