package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
)

// mountSealStore is unmountSealStore with device in place of an empty store.
func (n *node) mountSealStore(device *sealtest.Device) (remount func()) {
	remountOriginal := n.unmountSealStore()
	n.device = device
	return func() {
		n.device = &sealtest.Device{} // device is not lost, and may be another node's.
		remountOriginal()
	}
}

func (s *simulator) cloneSealStores() (devices []*sealtest.Device) {
	for _, n := range s.nodes {
		devices = append(devices, n.device.Clone())
	}
	return devices
}

// outdateSealStores returns copies of the seal stores, none of whose keys is current.
func (s *simulator) outdateSealStores() []*sealtest.Device {
	copies := s.cloneSealStores()
	s.addUser().isErasureRequested = true
	s.waitUntilSettled()
	s.requireShareCount(memberCount)
	return copies
}

// A minority runs on wrong seal stores, with their data directories or without, while
// the others erase users. The original disks must then suffice without an administrator.
func TestWrongSealStoresOfAMinorityDestroyNothing(t *testing.T) {
	for name, test := range map[string]struct {
		// chooseStores returns the stores for the first two nodes.
		chooseStores      func(*simulator) []*sealtest.Device
		unmountsDataDisks bool
	}{
		"rolled back":                   {(*simulator).outdateSealStores, false},
		"exchanged":                     {exchangeStores, false},
		"exchanged, on empty data disk": {exchangeStores, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulator) {
				s.isAdministratorAbsent = true
				s.startWithUsers()
				var remounts []func()
				for index, device := range test.chooseStores(s)[:2] {
					if remounts = append(remounts, s.nodes[index].mountSealStore(device)); test.unmountsDataDisks {
						remounts = append(remounts, s.nodes[index].unmountDataDisk())
					}
				}
				s.runWorkload(10*time.Second, func() {})
				s.waitUntilSettled()
				s.requireShareCount(memberCount - 2)
				for _, remount := range slices.Backward(remounts) {
					remount()
				}
				s.requireShareCount(memberCount)
				if count := len(s.oracle.newest.RetiredKeys); count != 0 {
					failSimulation(errBroken, "%d members were replaced, expected 0", count)
				}
				s.nodes[3].crashProcess(permanentOutage)
				s.nodes[4].crashProcess(permanentOutage)
				s.eraseUserAfterOutage()
			})
		})
	}
}

func exchangeStores(s *simulator) []*sealtest.Device {
	return []*sealtest.Device{s.nodes[1].device, s.nodes[0].device}
}

// The oracle fails if the old seal keys stay, since they open the erased user's key.
func TestRunningNodesOverwriteRolledBackStores(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isAdministratorAbsent = true
		s.startWithUsers()
		slot := make([]byte, seal.SlotBytes)
		for nodeIndex, outdated := range s.outdateSealStores() {
			for index := range seal.SlotCount {
				requireNoError(outdated.ReadSlot(index, slot))
				requireNoError(s.nodes[nodeIndex].device.WriteSlot(index, slot))
			}
		}
		s.requireShareCount(memberCount)
		s.oracle.checkFixedPoint()
		s.eraseUserAfterOutage()
	})
}
