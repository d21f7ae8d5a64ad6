package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
)

// replaceSealMedium mounts an empty medium under the running node, which can no longer write the
// former one. remount restarts the node on the former medium, and gives the other to the adversary.
func (n *node) replaceSealMedium() (remount func()) {
	former := n.device
	n.device, n.hadSealFault = &sealtest.Device{}, true
	return func() {
		n.detachSealStore()
		n.device = former
	}
}

// A majority of the stores is moved, the nodes return to the former media, and the data directories are lost.
// The oracle fails at a receipt while the copies open the erased user's key.
func TestFormerMediaCosignNothingAfterARecovery(t *testing.T) {
	for name, test := range map[string]struct{ isArchiveDown, rejoinsWithoutRecovery bool }{
		"archived move":            {},
		"unarchived move":          {isArchiveDown: true},
		"minority joins afterward": {rejoinsWithoutRecovery: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulator) {
				erased, moved := s.startWithUsers(), s.nodes[:3]
				if s.runFor(time.Second); test.isArchiveDown {
					s.faults.archiveDownUntil = permanentOutage
				}
				var remounts []func()
				for _, n := range moved {
					remounts = append(remounts, n.replaceSealMedium())
				}
				s.runFor(10 * time.Second)
				copied := slices.DeleteFunc(slices.Clone(moved), func(n *node) bool {
					return len(requireValue(seal.Open(n.device.Clone())).ListKeys()) == 0
				})
				for _, remount := range remounts {
					remount()
				}
				s.recoverFromArchive()
				if s.faults.archiveDownUntil = 0; test.rejoinsWithoutRecovery {
					moved[0].wipeDataDisk()
					moved[1].wipeDataDisk()
				}
				erased.isErasureRequested = true
				s.runFor(time.Minute)
				if test.isArchiveDown {
					s.waitUntilSettled()
				} else if len(copied) != len(moved) || slices.ContainsFunc(copied, func(n *node) bool { return !n.store.HasFormerCopy() }) {
					failSimulation(errBroken, "%d of %d stores were copied, and not all of them record it", len(copied), len(moved))
				}
			})
		})
	}
}
