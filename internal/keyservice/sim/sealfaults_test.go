package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

// confirmNodes repeatedly runs `node confirm` for the nodes that had a seal store fault.
func (s *simulator) confirmNodes() {
	if s.isAdministratorAbsent || s.now%time.Second != 0 {
		return
	}
	for _, n := range s.nodes {
		if n.replica == nil {
			n.device.SetDetached(false) // Without a replica the node needs its mount back.
		}
		if n.hadSealFault {
			callLeader(s.gateways[0].host, driver.WithRoot, func(ctx context.Context, t *term) (struct{}, error) {
				return struct{}{}, t.logic.ConfirmNode(ctx, keyapi.ConfirmRequest{Name: n.name})
			}, func(struct{}, error) {})
		}
	}
}

// damageSealStore inverts a bit, or detaches the store from its running node. The
// cluster survives either on every node at once.
func (n *node) damageSealStore() {
	if n.drawChance(0.3) {
		n.traceEvent("the seal store of %s is detached", n.name)
		n.hadSealFault = true
		n.device.SetDetached(true)
	} else if index := n.random.IntN(seal.SlotCount); requireValue(seal.Open(n.device.Clone())).RepairCount() == 0 {
		n.traceEvent("a bit of slot %d of %s is inverted", index, n.name)
		n.device.InvertBits(index, n.random.IntN(seal.SlotBytes), 1<<n.random.IntN(8))
	}
}

func (s *simulator) countShares() (count int) {
	leader := s.findLeader()
	for _, member := range leader.state.View().Members {
		if leader.logic.Members.GetHealth(&member).HasShare {
			count++
		}
	}
	return count
}

func (s *simulator) requireShareCount(expected int) {
	s.runFor(5 * time.Second)
	if count := s.countShares(); count != expected {
		failSimulation(errBroken, "the leader counts %d shares, expected %d", count, expected)
	}
}

// eraseUserAfterOutage needs a majority of the seal stores as they are on their media.
func (s *simulator) eraseUserAfterOutage() {
	s.crashEveryNode()
	s.addUser().isErasureRequested = true
	s.waitUntilSettled()
}

func TestPromisesHoldWhileSealStoresAreDamaged(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	faultMix{transientFault: 2 * time.Second, storeDamage: 500 * time.Millisecond, deposeProbability: 0.05}.runSeeds(t)
}

// Every node restarts in turn on empty mounts, and the original disks return at the end.
func TestNoSequenceOfEmptyMountsLosesDataWithoutAConfirmation(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	for seed := range uint64(6) {
		err := runSimulation(t, seed, plantedBug{}, func(s *simulator) {
			s.isAdministratorAbsent = true
			s.startWithUsers()
			unmounts := [][]func(*node) func(){
				{(*node).unmountSealStore}, {(*node).unmountBothDisks},
				{(*node).unmountSealStore, (*node).unmountBothDisks, (*node).unmountDataDisk},
			}[min(seed, 2)]
			var remounts []func()
			for _, index := range s.random.Perm(memberCount) {
				remounts = append(remounts, drawElement(s, unmounts)(s.nodes[index]))
				s.runWorkload(6*time.Second, func() {})
			}
			for _, remount := range remounts {
				remount()
			}
			if seed >= 2 {
				s.recoverFromArchive() // The remounts may have discarded a majority of the current replicas.
			}
			s.eraseUserAfterOutage()
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestAutomaticReplacementsLeaveAConfirmedMajority(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		s.startWithUsers()
		for index, expectedCount := range []int{4, 3, 2} {
			s.nodes[index].unmountBothDisks()
			s.requireShareCount(expectedCount)
		}
		if view, waiting := s.oracle.newest, s.findLeader().logic.Members.ListWaitingNodes(); len(view.RetiredKeys) != 2 || len(waiting) != 1 {
			failSimulation(errBroken, "%d members were replaced and %v wait, expected 2 and 1", len(view.RetiredKeys), waiting)
		}
		s.isAdministratorAbsent = false
		s.requireShareCount(memberCount)
	})
}

func TestUnreachableStoreDoesNotCountTowardTheConfirmedMajority(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		s.startWithUsers()
		s.nodes[0].unmountBothDisks()
		s.requireShareCount(4)
		s.nodes[1].crashProcess(permanentOutage)
		s.requireShareCount(3)
		s.nodes[2].unmountBothDisks()
		s.requireShareCount(2)
		if count := len(s.oracle.newest.RetiredKeys); count != 1 {
			failSimulation(errBroken, "%d members were replaced, expected 1", count)
		}
	})
}

func TestRunningNodesRewriteClearedStores(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		for _, n := range s.nodes {
			n.device.Clear()
		}
		s.requireShareCount(memberCount)
		s.eraseUserAfterOutage()
	})
}

func TestDetachedStoresAreNotCountedAndCosignNothing(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		erased := s.startWithUsers()
		detached := s.nodes[:3]
		for _, n := range detached {
			n.device.SetDetached(true)
			n.hadSealFault = true
		}
		erased.isErasureRequested = true
		s.requireShareCount(2)
		hasCosigned := func(n *node) bool {
			return !s.oracle.newest.AwaitsCosignature(s.oracle.newest.FindMemberByName(n.name))
		}
		if slices.ContainsFunc(detached, hasCosigned) {
			failSimulation(errBroken, "a node with a detached seal store has cosigned")
		}
		s.isAdministratorAbsent = false
		s.waitUntilSettled()
	})
}

func TestNoCreationIsAcknowledgedWhileAMajorityOfStoresIsDetachedOrLost(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		erased := s.startWithUsers()
		s.nodes[0].unmountSealStore()
		s.nodes[1].device.SetDetached(true)
		s.nodes[2].device.SetDetached(true)
		s.requireShareCount(2)
		created := s.addUser()
		erased.isErasureRequested = true
		if s.runFor(10 * time.Second); created.creationSequence != 0 {
			failSimulation(errBroken, "the creation of a user was acknowledged")
		}
		s.nodes[1].device.SetDetached(false)
		s.waitUntilSettled()
	})
}
