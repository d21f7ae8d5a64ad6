package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
)

// unmountDataDisk restarts the node on an empty data directory. remount discards
// that directory and restores the original.
func (n *node) unmountDataDisk() (remount func()) {
	n.crashProcess(0)
	original := n.disk
	n.loseDataDisk()
	return func() {
		n.loseDataDisk()
		n.disk = original
	}
}

// unmountSealStore is unmountDataDisk for the seal store.
func (n *node) unmountSealStore() (remount func()) {
	original := n.device
	n.detachSealStore()
	return func() {
		n.detachSealStore()
		n.device = original
		n.oracle.detachedDevices = slices.DeleteFunc(n.oracle.detachedDevices, func(device *sealtest.Device) bool { return device == original })
	}
}

func (n *node) unmountBothDisks() (remount func()) {
	remountDataDisk, remountSealStore := n.unmountDataDisk(), n.unmountSealStore()
	return func() { remountDataDisk(); remountSealStore() }
}

// swapMounts alternates between empty mounts and the node's original disks. It unmounts
// only those of a current replica, because another swap could release a stuck node.
func (n *node) swapMounts() {
	member := n.oracle.newest.FindMemberByName(n.name)
	if n.remountDisks != nil {
		n.remountDisks()
		n.remountDisks = nil
	} else if member != nil && n.replica != nil && n.replica.replicaID == member.Replica {
		n.remountDisks = drawElement(n.simulator, []func() func(){n.unmountDataDisk, n.unmountSealStore, n.unmountBothDisks})()
	}
}

func TestOriginalDisksReturnAtAnyStageOfARejoin(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	faultMix{transientFault: 3 * time.Second, mountSwap: 700 * time.Millisecond, deposeProbability: 0.05}.runSeeds(t)
}

func TestOriginalDisksReturnBetweenApprovalAndRemovalOfTheirVoter(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		leader := s.findLeader()
		swapped := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != leader.node })]
		originalReplica := swapped.disk.record.Replica
		remount := swapped.unmountBothDisks()
		s.faults.isMembershipFrozen = true
		s.runUntil("the replacement is approved", func() bool { return len(s.oracle.newest.RetiredKeys) > 0 })
		if !slices.Contains(leader.listVoters(), originalReplica) {
			failSimulation(errBroken, "replica %s was removed before its disks returned", originalReplica)
		}
		remount()
		s.faults.isMembershipFrozen = false
		s.runUntil("every member is repaired", s.isRepaired)
		s.users[0].isErasureRequested = true
		s.waitUntilSettled()
	})
}
