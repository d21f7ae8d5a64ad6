package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/erasure"
)

func (g *gateway) servesUser(u *user) bool {
	return g.hasLease() && slices.Contains(g.cache, cachedKey{subject: u.subject, storageID: u.storageID})
}

// startWithUsers returns the first of several users, whose key every gateway caches.
func (s *simulator) startWithUsers() *user {
	for range 4 {
		s.addUser()
	}
	first := s.users[0]
	s.runUntil("every gateway caches the key", func() bool {
		return s.isSettled() && !slices.ContainsFunc(s.gateways, func(g *gateway) bool { return !g.servesUser(first) })
	})
	return first
}

func runScenario(t *testing.T, scenario func(*simulator)) {
	t.Helper()
	if err := runSimulation(t, 1, plantedBug{}, scenario); err != nil {
		t.Fatal(err)
	}
}

// crashedOperations each start something that TestCrashAtEveryStep interrupts.
var crashedOperations = map[string]func(*simulator){
	"erasure and seal round":        func(s *simulator) { s.users[0].isErasureRequested = true },
	"replacement by another node":   func(s *simulator) { s.findLeader().addSuccessor() },
	"replacement of the seal store": func(s *simulator) { s.nodes[0].loseSealKeys() },
}

// runWithCrash returns the counters of faults as of the end of the operation.
func runWithCrash(t *testing.T, startOperation func(*simulator), faults faultInjector) faultInjector {
	err := runSimulation(t, 1, plantedBug{}, func(s *simulator) {
		s.startWithUsers()
		s.faults = faults
		startOperation(s)
		s.runUntil("the operation is complete", func() bool {
			return s.isSettled() && s.oracle.newest.FindMemberByName(s.nodes[len(s.nodes)-1].name) != nil && s.isRepaired()
		})
		faults = s.faults
		s.waitUntilSettled()
	})
	if err != nil {
		t.Fatalf("crash at disk operation %d: %v", faults.crashOperation, err)
	}
	return faults
}

// TestCrashAtEveryStep crashes at every seal store write and at least once for each
// log entry. A long run crashes at every disk operation of every node.
func TestCrashAtEveryStep(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	// An entry takes two operations on each member.
	const stride = 2*memberCount - 1
	for name, startOperation := range crashedOperations {
		t.Run(name, func(t *testing.T) {
			counted := runWithCrash(t, startOperation, faultInjector{})
			for number := 1; number <= counted.operationCount; number++ {
				if isLongRun() || number%stride == 0 || slices.Contains(counted.sealOperations, number) {
					runWithCrash(t, startOperation, faultInjector{crashOperation: number})
					runWithCrash(t, startOperation, faultInjector{crashOperation: number, crashesEveryNode: true})
				}
			}
		})
	}
}

func TestReceiptComesAlthoughLeaseRepliesAreLost(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.gateways[0].receiveBlockedUntil = permanentOutage
		erased.isErasureRequested = true
		s.waitUntilSettled()
		if _, isRegistered := s.oracle.newest.FindLease(s.gateways[0].holder); !isRegistered {
			failSimulation(errBroken, "the renewals did not reach the leader")
		}
	})
}

func TestNewLeaderWaitsForTheLeaseOfAPausedGateway(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.gateways[0].pausedUntil = permanentOutage
		s.findLeader().pausedUntil = s.now + 10*time.Second
		erased.isErasureRequested = true
		s.waitUntilSettled()
		s.runUntil("the paused gateway is deregistered", func() bool { return len(s.oracle.newest.Leases) == gatewayCount-1 })
	})
}

func TestOverdueErasureNeedsOnlyTheKeyMajority(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		partition := erased.storageID.Partition(partitionCount)
		s.storage.downUntil[partition], s.faults.archiveDownUntil = permanentOutage, permanentOutage
		erased.isErasureRequested = true
		for hour := time.Hour; hour <= erasure.OverdueTimeout+time.Hour; hour += time.Hour {
			s.runFor(5 * time.Second)
			s.oracle.allowsUnfenced = hour >= erasure.OverdueTimeout
			for _, n := range s.nodes {
				n.wallOffset += time.Hour
			}
		}
		s.waitUntilSettled()
		s.crashEveryNode()
		s.storage.downUntil[partition] = 0
		s.runUntil("a later leader commits the fence", func() bool {
			leader := s.findLeader()
			return s.storage.fenced[erased.storageID] && leader != nil && len(requireValue(leader.state.ListPending(0, 1))) == 0
		})
		s.waitUntilSettled()
	})
}

func TestLongKeyOutageSkipsNeitherFenceNorArchive(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.storage.downUntil[erased.storageID.Partition(partitionCount)] = s.now + 10*time.Second
		s.faults.archiveDownUntil = s.now + 20*time.Second
		erased.isErasureRequested = true
		s.runUntil("the request is acknowledged", func() bool { return erased.erasureSequence != 0 })
		s.crashEveryNode()
		for _, n := range s.nodes {
			n.wallOffset += 2 * erasure.OverdueTimeout
		}
		s.runFor(15 * time.Second)
		s.recoverFromArchive()
		s.waitUntilSettled()
	})
}

// startReplacementWithTwoDown leaves only the outgoing member and two others to approve.
func (s *simulator) startReplacementWithTwoDown() (incoming *node) {
	s.runFor(time.Second)
	incoming = s.nodes[0].addSuccessor()
	s.runUntil("the replacement has started", func() bool { return s.oracle.newest.Replacement != nil })
	s.nodes[3].crashProcess(permanentOutage)
	s.nodes[4].crashProcess(permanentOutage)
	return incoming
}

func TestOutgoingMemberApprovesItsReplacement(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.startReplacementWithTwoDown()
		erased.isErasureRequested = true
		s.waitUntilSettled()
	})
}

// A replacement that began below wire.ClusterVersion4 has no grant, so only the wait for the archive protects it.
func TestRecoveryForgetsNoShareHolder(t *testing.T) {
	checkRecoveryDuringReplacement(t, true)
	checkRecoveryDuringReplacement(t, false)
}

func checkRecoveryDuringReplacement(t *testing.T, omitsGrants bool) {
	runScenario(t, func(s *simulator) {
		s.omitsGrants = omitsGrants
		erased := s.startWithUsers()
		s.faults.archiveDownUntil = s.now + 4*time.Second
		incoming := s.startReplacementWithTwoDown()
		s.runFor(time.Second)
		incoming.crashProcess(permanentOutage)
		s.recoverFromArchive()
		erased.isErasureRequested = true
		s.waitUntilSettled()
	})
}

func TestRecoveryWaitsForAnUnarchivedLease(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.faults.archiveDownUntil = permanentOutage
		late := newGateway(s)
		s.gateways = append(s.gateways, late)
		s.runUntil("the late gateway caches the key", func() bool { return late.servesUser(erased) })
		late.pausedUntil, s.faults.archiveDownUntil = permanentOutage, 0
		s.recoverFromArchive()
		erased.isErasureRequested = true
		s.waitUntilSettled()
	})
}

func TestMinorityLosesSealStoresDuringAReplacement(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.runFor(time.Second)
		s.nodes[0].addSuccessor()
		s.runUntil("the replacement has started", func() bool { return s.oracle.newest.Replacement != nil })
		s.faults.isMembershipFrozen = true
		s.runUntil("the replacement is approved", func() bool { return s.oracle.newest.Replacement == nil })
		s.nodes[3].detachSealStore()
		s.nodes[4].detachSealStore()
		s.faults.isMembershipFrozen = false
		s.runUntil("every member is repaired", s.isRepaired)
		erased.isErasureRequested = true
		s.waitUntilSettled()
	})
}

func TestFrequentElectionsDoNotProlongTheWaitForAPausedGateway(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.gateways[0].pausedUntil = permanentOutage
		erased.isErasureRequested = true
		for range 4 {
			s.findLeader().pausedUntil = s.now + 3*time.Second
			s.runFor(20 * time.Second)
		}
		if !s.oracle.receipted[erased.subject] {
			failSimulation(errStuck, "no receipt within 80 s; %s", s.describeNodes())
		}
	})
}
