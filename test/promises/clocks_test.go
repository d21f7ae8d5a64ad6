package main

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// A wrong clock on a minority may cost time, but must start no erasure early and delete no object.
func TestPromisesHoldUnderClockSkew(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	executable, clocks := filepath.Join(t.TempDir(), "shredstore"), map[*harness.Node]harness.WallClock{}
	harness.BuildWithWallClock(t, "../..", executable)
	cluster := harness.New(t, harness.Options{PartitionCount: 4})
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		clocks[node] = harness.NewWallClock(t)
		node.Command = append([]string{"env", clocks[node].GetEnvironmentEntry(), executable}, node.Command[1:]...)
	}
	setClockOffset := func(offset time.Duration, nodes ...*harness.Node) {
		harness.ApplyToNodes(nodes, func(node *harness.Node) { clocks[node].SetOffset(offset) })
	}
	c := startLoad(t, cluster, smallPurgeSize)
	setClockOffset(10*time.Minute, c.GetNode("gateway-1"))
	setClockOffset(-10*time.Minute, c.GetNode("gateway-2"))
	// Node certificates are valid for 30 days, so a node that is 20 days ahead keeps its connections.
	for round, offset := range []time.Duration{-10 * time.Minute, 20 * day, 400 * day, -400 * day} {
		keyNodes, storageNode := c.chooseMinority(round)[:2], c.choosePartitionLeader()
		setClockOffset(offset, keyNodes...)
		c.waitForProgress("the clocks of the key leader and a follower step by " + offset.String())
		time.Sleep(failoverTime)
		setClockOffset(offset, storageNode)
		c.waitForDetection("the clock of a partition leader steps too")
		if output := c.RunCLI("status"); strings.Contains(output, "clock differs") != (offset.Abs() > day) {
			t.Errorf("status at an offset of %s:\n%s", offset, output)
		}
		setClockOffset(0, append(keyNodes, storageNode)...)
		c.waitForRepair()
		// Until these nodes have reported again, the leader would add their wrong clocks to those of the next round.
		c.WaitForKeyStatus("no clock counts as wrong", func(status keyapi.Status) bool {
			return !slices.ContainsFunc(status.Members, func(member keyapi.MemberStatus) bool { return member.HasWrongClock })
		})
	}

	setClockOffset(20*day, c.GetNode("gateway-2"))
	c.waitForProgress("a gateway is 20 days ahead")
	setClockOffset(0, c.GetNode("gateway-2"))
	c.requireValidRecord(evidenceSuspendedRequests, evidenceCancellations, evidenceHolds)

	// This follows the load, because it makes a gateway cache keys that no client has asked it for.
	setClockOffset(20*day, c.GetNode("gateway-2"))
	defaults := []byte(`{"Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 7}}]}`)
	if !c.workload.clients[0].callAdminRoute(t.Context(), "bucket-defaults", defaults, new(any)) {
		t.Fatal("setting the default rules failed")
	}
	testutil.WaitUntil(t, harness.Timeout, "the gateway that is ahead refuses to apply the rules", func() bool {
		return bytes.Contains(c.GetNode("gateway-2").ReadLogTail(), []byte("clock differs"))
	})
	setClockOffset(0, c.GetNode("gateway-2"))
	harness.RequireNoError(t, c.workload.reread(t.Context(), false))
	c.requireValidRecord()
	requireViolations(t, c.inspectDisks())
}
