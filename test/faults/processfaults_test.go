package faults

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var processFaults = []fault{
	{"kill", (*injector).killMinority},
	{"kill repeatedly during recovery", (*injector).killRepeatedly},
	{"pause", (*injector).pauseMinority},
	{"crashes and pauses that do not wait for recovery", func(i *injector) { i.injectProcessFaults(i.ListNodes(wire.RoleKey | wire.RoleStorage)) }},
	{"full outage, then a bare majority", (*injector).killAllAndStartMajority},
}

var networkFaults = []fault{
	{"two-way partition", func(i *injector) { i.isolateMinority(i.Network.Partition) }},
	{"one-way partition from a minority", func(i *injector) { i.isolateMinority(i.Network.Block) }},
	{"one-way partition to a minority", func(i *injector) {
		i.isolateMinority(func(minority, majority []*harness.Node) { i.Network.Block(majority, minority) })
	}},
	{"changing one-way links", (*injector).blockRandomLinks},
}

func (i *injector) killMinority() {
	roles, _ := i.drawRoles()
	harness.KillNodes(i.drawMinority(roles))
	i.holdFault(true)
}

func (i *injector) killRepeatedly() {
	targets := i.drawMinority(wire.RoleKey | wire.RoleStorage)
	harness.KillNodes(targets)
	i.interruptRecovery(targets, 6)
}

// interruptRecovery starts and kills nodes up to maxCount times.
func (i *injector) interruptRecovery(nodes []*harness.Node, maxCount int) {
	for range 1 + i.random.IntN(maxCount) {
		harness.ApplyToNodes(nodes, (*harness.Node).Start)
		i.sleepUpTo(200 * time.Millisecond << i.random.IntN(4))
		harness.KillNodes(nodes)
		i.logEvent("  killed during recovery")
	}
}

func (i *injector) pauseMinority() {
	roles, hasGateway := i.drawRoles()
	targets := i.drawMinority(roles)
	harness.ApplyToNodes(targets, (*harness.Node).Pause)
	i.holdFault(!hasGateway)
	harness.ApplyToNodes(targets, (*harness.Node).Resume)
}

// injectProcessFaults may stop a majority. It loses no disk, so that must cost only time.
func (i *injector) injectProcessFaults(nodes []*harness.Node) {
	for range 12 {
		node := nodes[i.random.IntN(len(nodes))]
		switch i.random.IntN(5) {
		case 0:
			i.logEvent("  stopping %s", node.Name)
			node.Stop()
		case 1, 2:
			i.logEvent("  killing %s", node.Name)
			node.Kill()
		default:
			i.logEvent("  pausing %s", node.Name)
			node.Pause()
		}
		node.Start()
		i.sleepUpTo(time.Second)
		node.Resume()
	}
}

// interruptDrain needs at least four storage nodes.
func (i *injector) interruptDrain() {
	drained := i.rankNodes(wire.RoleStorage)[0]
	for _, isCanceled := range []bool{false, true} {
		i.logEvent("  drain of %s: canceled = %t", drained.Name, isCanceled)
		harness.WaitUntil(i.t, "the drain request is accepted", func() error {
			_, err := i.Client.DrainNode(i.t.Context(), client.DrainRequest{Node: drained.Name, Cancel: isCanceled})
			return err
		})
		i.injectProcessFaults(i.ListNodes(wire.RoleStorage))
	}
}

func (i *injector) killAllAndStartMajority() {
	var absent []*harness.Node
	preferred := append(slices.Clone(i.damagedNodes), i.FindKeyLeader())
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage} {
		absent = append(absent, i.rankNodes(role, preferred...)[:maxTargetCounts[role]]...)
	}
	i.waitUntilSafeToStop(absent)
	i.logEvent("  absent: %v", listNames(absent))
	harness.KillNodes(i.ListNodes(wire.AllRoles))
	for _, node := range i.rankNodes(wire.AllRoles, absent...)[len(absent):] {
		node.Start()
		i.sleepUpTo(300 * time.Millisecond)
	}
	i.WaitForProgress()
	i.logEvent("  requests succeed")
	i.WaitForNewReceipt()
}

// isolateMinority leaves either one gateway with the minority, or all gateways
// connected to both sides.
func (i *injector) isolateMinority(block func(minority, majority []*harness.Node)) {
	roles, hasGateway := i.drawRoles()
	targets := i.drawMinority(roles)
	block(targets, i.listOtherNodes(roles, targets...))
	i.holdFault(!hasGateway)
	i.Network.Heal()
}

// blockRandomLinks may leave no connected majority, which must cost only time.
func (i *injector) blockRandomLinks() {
	for range 6 {
		for _, source := range i.ListNodes(wire.AllRoles) {
			i.Network.Block([]*harness.Node{source}, i.rankNodes(wire.AllRoles)[:i.random.IntN(5)])
		}
		i.sleepUpTo(2 * time.Second)
		i.Network.Heal()
	}
}
