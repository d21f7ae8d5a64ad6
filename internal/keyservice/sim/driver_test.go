package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

// callAndWait returns the error of handle on the leader.
func (s *simulator) callAndWait(handle func(context.Context, *term) error) (outcome error) {
	isDone := false
	serveCall(s.findLeader().replica, driver.WithRoot, func(ctx context.Context, t *term) (bool, error) { return true, handle(ctx, t) },
		func(_ bool, err error) { isDone, outcome = true, err })
	s.runUntil("the call has ended", func() bool { return isDone })
	return outcome
}

func TestCreationsWaitForTheEpochsInFlight(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		for range 100 {
			s.addUser()
			s.users[len(s.users)/2].isErasureRequested = true
			s.runStep()
		}
		s.waitUntilSettled()
	})
}

func TestEmptyDisksEverywhereCreateNoSecondCluster(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		s.runFor(time.Second)
		for _, n := range s.nodes {
			n.unmountBothDisks()
		}
		if s.runFor(5 * time.Second); slices.ContainsFunc(s.nodes, func(n *node) bool { return n.replica != nil }) {
			failSimulation(errBroken, "a node runs a replica")
		}
	})
}

func TestNodeDoesNotJoinWithADetachedStore(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		s.startWithUsers()
		s.nodes[0].unmountBothDisks()
		s.nodes[0].device.SetDetached(true)
		if s.runFor(5 * time.Second); s.nodes[0].disk.record.Replica != 0 {
			failSimulation(errBroken, "the node was admitted")
		}
	})
}

func TestSupersededReplicaStaysStoppedAfterARestart(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		s.startWithUsers()
		n := s.nodes[0]
		n.loseSealKeys()
		s.runUntil("the node waits for an administrator", func() bool {
			return s.findLeader() != nil && len(s.findLeader().logic.Members.ListWaitingNodes()) > 0
		})
		n.crashProcess(0)
		n.sendBlockedUntil = permanentOutage
		if s.runFor(time.Second); n.replica != nil {
			failSimulation(errBroken, "the superseded replica runs again")
		}
	})
}

func TestLeaderIgnoresWrongShares(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		s.nodes[0].sendsWrongShares, s.nodes[1].sendsWrongShares = true, true
		s.nodes[4].receiveBlockedUntil = s.now + 3*time.Second
		s.crashEveryNode()
		s.runUntil("a leader is elected", func() bool { return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.getTerm() != nil }) })
		s.runUntil("the root is open", func() bool {
			if slices.ContainsFunc(s.nodes, func(n *node) bool { return errors.Is(n.problem, wire.ErrCorrupt) }) {
				failSimulation(errBroken, "a wrong share reached the recombination")
			}
			return s.findLeader() != nil
		})
	})
}

func TestRemovedNodeGetsNoShare(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		leader := s.findLeader()
		view := leader.state.View()
		view.Credentials.RemovedNodes = []wire.NodeID{leader.id}
		if _, err := leader.process.logic.ReleaseShare(leader.replica.logic, leader.id, leader.logic.Number, view.Epoch); !errors.Is(err, wire.ErrDenied) {
			failSimulation(errBroken, "error = %v, expected %v", err, wire.ErrDenied)
		}
	})
}

func TestTermChangesNothingBelowTheMinimumVersion(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.clusterVersion = wire.MinClusterVersion - 1
		created := s.addUser()
		s.runUntil("the root is open", func() bool { return s.findLeader() != nil && s.findLeader().logic.IsServing() })
		s.runFor(5 * time.Second)
		if view := s.oracle.newest; created.creationSequence != 0 || len(view.Leases) > 0 || s.findLeader().logic.GetGroupStatus().IsRootOpen {
			failSimulation(errBroken, "the term serves with %d leases at cluster version %d", len(view.Leases), view.Version)
		}
		s.clusterVersion, created.isErasureRequested = wire.MinClusterVersion, true
		s.waitUntilSettled()
	})
}
