package faults

import (
	"os"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var diskLossFaults = []fault{
	{"wiped data directories", func(i *injector) { i.wipeDisks(false) }},
	{"wiped data directories and seal stores", func(i *injector) { i.wipeDisks(true) }},
	{"rollback by seconds", func(i *injector) { i.rollBackDisks(3 * time.Second) }},
	{"rollback too recent for a witness", func(i *injector) { i.rollBackDisks(0) }},
	{"start on empty mounts, then on the original disks", (*injector).swapMounts},
}

var diskErrorFaults = []fault{
	{"flipped bits at rest", func(i *injector) { i.damageFiles(harness.FlipBit, (*harness.Node).Kill) }},
	{"flipped bits under a running node", func(i *injector) { i.damageFiles(harness.FlipBit, (*harness.Node).Freeze) }},
	{"truncated and missing files", func(i *injector) { i.damageFiles(harness.TruncateOrRemove, (*harness.Node).Kill) }},
	{"failed and torn writes", func(i *injector) { i.refuseWrites((*harness.Node).FailWrites) }},
}

// fullDiskFaults need harness.Node.MountMemoryDisk.
var fullDiskFaults = []fault{
	{"full disks", func(i *injector) { i.refuseWrites(i.fillDisk) }},
	{"restart on full disks", func(i *injector) {
		i.refuseWrites(func(node *harness.Node) (restore func()) {
			node.Kill()
			defer node.Start()
			return i.fillDisk(node)
		})
	}},
	{"every disk full", (*injector).fillAllDisks},
}

func (i *injector) wipeDisks(includesSealStore bool) {
	targets := i.drawDiskTargets()
	harness.KillNodes(targets)
	for _, node := range targets {
		harness.RequireNoError(i.t, os.RemoveAll(node.DataDirectory))
		if includesSealStore {
			harness.RequireNoError(i.t, os.RemoveAll(node.SealDirectory))
			i.recordSealFault(node)
		}
	}
	i.damagedNodes = nil
	i.holdFault(true)
	switch i.random.IntN(3) {
	case 0:
		i.interruptRecovery(targets, 3)
	case 1:
		harness.ApplyToNodes(targets, (*harness.Node).Start)
		i.injectProcessFaults(i.ListNodes(wire.RoleKey | wire.RoleStorage))
	}
}

// swapMounts returns the original disks at any stage of the rejoin, and loses the new ones.
func (i *injector) swapMounts() {
	const unmountedSuffix = ".unmounted"
	targets := i.drawDiskTargets()
	harness.KillNodes(targets)
	var directories []string
	for _, node := range targets {
		choices := [][]string{{node.DataDirectory}, {node.SealDirectory}, {node.DataDirectory, node.SealDirectory}}
		if node.SealDirectory == "" {
			choices = choices[:1]
		}
		directories = append(directories, choices[i.random.IntN(len(choices))]...)
		if slices.Contains(directories, node.SealDirectory) {
			i.recordSealFault(node)
		}
	}
	for _, directory := range directories {
		i.logEvent("  unmounting %s", directory)
		i.replaceDirectory(directory, directory+unmountedSuffix)
	}
	harness.ApplyToNodes(targets, (*harness.Node).Start)
	i.sleepUpTo(500 * time.Millisecond << i.random.IntN(5))
	harness.KillNodes(targets)
	for _, directory := range directories {
		i.replaceDirectory(directory+unmountedSuffix, directory)
	}
}

func (i *injector) replaceDirectory(source, destination string) {
	harness.RequireNoError(i.t, os.RemoveAll(destination))
	harness.RequireNoError(i.t, os.Rename(source, destination))
}

// rollBackDisks restores snapshots of running nodes that are at least minAge old.
func (i *injector) rollBackDisks(minAge time.Duration) {
	const snapshotSuffix = ".snapshot"
	targets := i.drawDiskTargets()
	for _, node := range targets {
		node.Freeze()
		harness.CopyDirectory(i.t, node.DataDirectory, node.DataDirectory+snapshotSuffix)
	}
	harness.ApplyToNodes(targets, (*harness.Node).Resume)
	time.Sleep(minAge)
	i.sleepUpTo(time.Second)
	harness.KillNodes(targets)
	for _, node := range targets {
		i.replaceDirectory(node.DataDirectory+snapshotSuffix, node.DataDirectory)
	}
	i.logEvent("  rolled back")
	if i.drawBool() {
		i.interruptRecovery(targets, 3)
	}
}

func (i *injector) damageFiles(damage harness.Damage, stop func(*harness.Node)) {
	i.damagedNodes = i.drawDiskTargets()
	for _, node := range i.damagedNodes {
		stop(node)
		random := i.forkRandom()
		locations := harness.DamageFiles(i.t, node.DataDirectory, 1<<random.IntN(4), random, damage)
		if node.SealDirectory != "" && random.IntN(3) == 0 {
			locations = append(locations, harness.DamageFiles(i.t, node.SealDirectory, 4, random, damage)...)
			i.recordSealFault(node)
		}
		i.logEvent("  damaged on %s: %v", node.Name, locations)
		node.Resume()
		node.Start()
	}
	i.sleepUpTo(4 * time.Second)
}

func (i *injector) fillDisk(node *harness.Node) (restore func()) {
	return node.FillDisk(i.random.Int64N(2) * i.random.Int64N(1<<20))
}

func (i *injector) refuseWrites(begin func(*harness.Node) (restore func())) {
	for _, node := range i.drawMinority(wire.RoleKey | wire.RoleStorage) {
		defer begin(node)()
	}
	i.holdFault(true)
	if i.drawBool() && len(i.damagedNodes) == 0 {
		i.WaitForNewReceipt()
	}
}

func (i *injector) fillAllDisks() {
	for _, node := range i.ListNodes(wire.RoleKey | wire.RoleStorage) {
		defer i.fillDisk(node)()
	}
	i.sleepUpTo(8 * time.Second)
}
