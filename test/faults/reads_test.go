package faults

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

// readFromDeposedLeader isolates a storage node that goes on believing that it leads,
// overwrites objects on the majority's side, and reads them through the isolated node.
func readFromDeposedLeader(t *testing.T, switchNames ...string) *run {
	const userCount = 32
	r := startRun(t, 3, instrumentNode(t))
	isolated, gateway := r.GetNode("storage-1"), r.GetNode("gateway-1")
	runForUsers := func(action func(userID string)) {
		var users sync.WaitGroup
		for index := range userCount {
			users.Go(func() { action(fmt.Sprint("reader-", index)) })
		}
		users.Wait()
	}
	runForUsers(func(userID string) { r.createUser(r.Clients[1], userID, noteBytes) })
	waitForLeadership(t, r.Cluster, isolated, true)
	var switches []faultSwitch
	for _, name := range append(switchNames, "stop-leader-timers") {
		switches = append(switches, enableSwitch(t, isolated, name))
	}
	gateway.Stop() // It would refuse a replica that is behind a position it has seen.
	r.Network.Partition([]*harness.Node{isolated, gateway}, r.listOtherNodes(wire.RoleStorage, isolated))
	r.Network.Partition([]*harness.Node{isolated}, r.listOtherNodes(wire.RoleGateway, gateway))
	r.StartNodes(gateway)
	runForUsers(func(userID string) {
		r.repeatUntilStatus(history.OK, func() history.Reply { return putObject(r.Clients[1], userID, noteBytes) })
	})
	runForUsers(func(userID string) { getObject(r.Clients[0], userID) })
	if isolated.ReadMetric("shredstore_raft_leaders") == 0 {
		t.Error("the isolated node has stepped down, so no read reached a deposed leader")
	}
	for _, enabled := range switches {
		enabled.disable()
	}
	r.Network.Heal()
	runForUsers(func(userID string) {
		r.repeatUntilStatus(history.OK, func() history.Reply { return getObject(r.Clients[1], userID) })
	})
	return r
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) { readFromDeposedLeader(t).requireValidHistory() }

func TestCheckerCatchesConfirmationsWithoutQuorum(t *testing.T) {
	readFromDeposedLeader(t, "confirm-without-quorum").requireViolations(history.RuleLinearizable)
}

// The fault workload is too light to start the rounds of a busy storage node by itself.
func TestFaultsWhileStorageNodesBatchInRounds(t *testing.T) {
	startRun(t, 3, instrumentNode(t, "batch-in-rounds")).checkFaults(1, slices.Concat(processFaults, networkFaults))
}
