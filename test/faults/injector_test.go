package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// maxTargetCounts holds the size of a minority of each role.
var maxTargetCounts = map[wire.Role]int{wire.RoleKey: 2, wire.RoleStorage: 1, wire.RoleGateway: 1}

// fault begins, lasts and ends within one call of inject.
type fault struct {
	name   string
	inject func(*injector)
}

// injector draws faults from the run's seed. Which node leads, and how requests
// interleave with a fault, still varies between runs.
type injector struct {
	*run
	random *rand.Rand
	// damagedNodes may have damage that no read or scrub has found yet. They count
	// as lost until their disks are wiped.
	damagedNodes []*harness.Node
	// sealFaultNodes may need `node confirm`.
	sealFaultNodes []*harness.Node
}

func (i *injector) logEvent(format string, arguments ...any) {
	i.t.Helper()
	i.t.Logf("%s (%.3f s) %s", time.Now().Format("15:04:05.000"), i.Recorder.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (i *injector) injectFault(injected fault) {
	i.logEvent("fault: %s", injected.name)
	injected.inject(i)
	i.logEvent("  ended")
	i.waitForRepair()
}

// waitForRepair restarts processes that have exited, as systemd would, and confirms the
// nodes whose seal stores the fault touched. The cluster must do everything else by itself.
func (i *injector) waitForRepair() {
	i.waitDuringSplits("the cluster has repaired itself", func() error {
		harness.ApplyToNodes(i.ListNodes(wire.AllRoles), (*harness.Node).Start)
		i.confirmSealStores()
		return i.CheckRepaired()
	})
	i.sealFaultNodes = nil
	i.WaitForProgress()
}

func (i *injector) drawBool() bool { return i.random.IntN(2) == 0 }

func (i *injector) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(i.random.Int64N(int64(limit))))
}

// holdFault either ends a fault during the failover, or requires that the majority
// serves requests while it lasts.
func (i *injector) holdFault(mustBeAvailable bool) {
	if i.random.IntN(3) == 0 {
		i.sleepUpTo(time.Second)
		return
	}
	if mustBeAvailable && len(i.damagedNodes) == 0 {
		i.WaitForProgress()
	}
	i.sleepUpTo(5 * time.Second)
}

// rankNodes returns the nodes of role in random order, but preferred ones first.
func (i *injector) rankNodes(role wire.Role, preferred ...*harness.Node) []*harness.Node {
	nodes := i.ListNodes(role)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	for _, node := range slices.Backward(preferred) {
		if index := slices.Index(nodes, node); index >= 0 {
			nodes = slices.Insert(slices.Delete(nodes, index, index+1), 0, node)
		}
	}
	return nodes
}

// drawMinority returns a minority of each of roles that includes required, and
// often the key leader.
func (i *injector) drawMinority(roles wire.Role, required ...*harness.Node) (targets []*harness.Node) {
	preferred := slices.Clone(required)
	if i.drawBool() {
		preferred = append(preferred, i.FindKeyLeader())
	}
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		for rank, node := range i.rankNodes(role, preferred...)[:maxTargetCounts[role]] {
			if isDrawn := i.drawBool(); roles&role != 0 && (rank == 0 || isDrawn || slices.Contains(required, node)) {
				targets = append(targets, node)
			}
		}
	}
	i.logEvent("  targets: %v", listNames(targets))
	return targets
}

// drawDiskTargets returns a minority whose disks may be lost, once the cluster
// confirms that every other replica is current.
func (i *injector) drawDiskTargets() []*harness.Node {
	targets := i.drawMinority(wire.RoleKey|wire.RoleStorage, i.damagedNodes...)
	i.waitUntilSafeToStop(targets)
	return targets
}

func (i *injector) waitUntilSafeToStop(nodes []*harness.Node) {
	i.waitDuringSplits("a minority is safe to stop", func() error {
		response, err := i.Client.PreviewSafeToStop(i.t.Context(), listNames(nodes)...)
		if err == nil && !response.IsSafe {
			return fmt.Errorf("%v is not: %v", listNames(nodes), response.Reasons)
		}
		return err
	})
}

// drawRoles returns the roles with disks, and in half of all draws the gateways too.
func (i *injector) drawRoles() (roles wire.Role, hasGateway bool) {
	if i.drawBool() {
		return wire.AllRoles, true
	}
	return wire.RoleKey | wire.RoleStorage, false
}

// forkRandom returns a generator for draws whose number depends on the state of the
// cluster, so that they do not shift the rest of the schedule.
func (i *injector) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(i.random.Uint64(), 0)) }
