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
// While checkOutcome returns an error it repeats that with new users, since the node may lead
// none of their partitions, and any read may time out.
func readFromDeposedLeader(t *testing.T, checkOutcome func(*run) error, switchNames ...string) *run {
	const userCount, leaderCountMetric = 32, "shredstore_raft_leaders"
	r := startRun(t, 3, instrumentNode(t))
	isolated, gateway := r.GetNode("storage-1"), r.GetNode("gateway-1")
	var userIDs []string
	runForUsers := func(action func(userID string)) {
		var users sync.WaitGroup
		for _, userID := range userIDs {
			users.Go(func() { action(userID) })
		}
		users.Wait()
	}
	addUsers := func() {
		for range userCount {
			userIDs = append(userIDs, fmt.Sprint("reader-", len(userIDs)))
		}
		runForUsers(func(userID string) { r.createUser(r.Clients[1], userID, noteBytes) })
	}
	addUsers()
	gateway.Stop() // It would refuse a replica that is behind a position it has seen.
	// The metric is more recent than the node's report to the controller.
	harness.WaitUntil(t, isolated.Name+" leads a partition", func() error {
		if isolated.ReadMetric(leaderCountMetric) == 0 {
			return fmt.Errorf("%s = 0", leaderCountMetric)
		}
		return nil
	})
	var switches []faultSwitch
	for _, name := range append(switchNames, "stop-leader-timers") {
		switches = append(switches, enableSwitch(t, isolated, name))
	}
	r.Network.Partition([]*harness.Node{isolated, gateway}, r.listOtherNodes(wire.RoleStorage, isolated))
	r.Network.Partition([]*harness.Node{isolated}, r.listOtherNodes(wire.RoleGateway, gateway))
	r.StartNodes(gateway)
	runForUsers(func(userID string) {
		r.repeatUntilStatus(history.OK, func() history.Reply { return putObject(r.Clients[1], userID, noteBytes) })
	})
	harness.WaitUntil(t, "the reads have the expected outcome", func() error {
		runForUsers(func(userID string) { getObject(r.Clients[0], userID) })
		err := checkOutcome(r)
		if err != nil {
			addUsers()
		}
		return err
	})
	if isolated.ReadMetric(leaderCountMetric) == 0 {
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

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	readFromDeposedLeader(t, func(*run) error { return nil }).requireValidHistory()
}

func TestCheckerCatchesConfirmationsWithoutQuorum(t *testing.T) {
	checkStaleRead := func(r *run) error { return r.checkViolationRecorded(history.RuleLinearizable) }
	readFromDeposedLeader(t, checkStaleRead, "confirm-without-quorum").requireViolations(history.RuleLinearizable)
}

// The fault workload is too light to start the rounds of a busy storage node by itself.
func TestFaultsWhileStorageNodesBatchInRounds(t *testing.T) {
	startRun(t, 3, instrumentNode(t, "batch-in-rounds")).checkFaults(1, slices.Concat(processFaults, networkFaults))
}
