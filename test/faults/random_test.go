package faults

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// longRunFactor multiplies the number of faults under SHREDSTORE_LONG_TESTS.
const longRunFactor = 8

// injectFaults injects each of faults repeatCount times, in random order.
func (r *run) injectFaults(repeatCount int, faults []fault) {
	if harness.IsLongRun() {
		repeatCount *= longRunFactor
	}
	i := &injector{run: r, random: rand.New(rand.NewPCG(r.seed, 1))}
	i.waitForRepair()
	for _, index := range i.random.Perm(repeatCount * len(faults)) {
		i.injectFault(faults[index%len(faults)])
	}
	i.logEvent("repaired")
	r.requireValidHistory()
}

// truncateKeyLogEarly makes a returning key node likely to need a snapshot.
func truncateKeyLogEarly(node *harness.Node) {
	if node.Role == wire.RoleKey.String() {
		node.Command = append(node.Command, "--retained-log-bytes", "524288")
	}
}

func TestProcessFaults(t *testing.T) { startRun(t, 3).injectFaults(2, processFaults) }

func TestNetworkFaults(t *testing.T) { startRun(t, 3).injectFaults(3, networkFaults) }

func TestLostDisks(t *testing.T) { startRun(t, 3).injectFaults(2, diskLossFaults) }

func TestDiskErrors(t *testing.T) {
	startRun(t, 3, truncateKeyLogEarly).injectFaults(3, diskErrorFaults)
}

func TestFullDisks(t *testing.T) {
	startRun(t, 3, truncateKeyLogEarly, (*harness.Node).MountMemoryDisk).injectFaults(2, fullDiskFaults)
}

// With spare storage nodes and a short repair delay, replicas move during faults.
func TestMixedFaultsWhileReplicasMove(t *testing.T) {
	r := startRun(t, 5, truncateKeyLogEarly)
	_, err := r.Client.UpdatePolicy(t.Context(), map[string]int64{"repair_delay_seconds": 4})
	harness.RequireNoError(t, err)
	r.injectFaults(1, slices.Concat(processFaults, networkFaults, diskLossFaults, diskErrorFaults))
}
