package faults

import (
	"os"
	"time"

	"github.com/harbornote/shredstore/internal/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var diskLossFaults = []fault{
	{"wiped data directories", func(i *injector) { i.wipeDisks(false) }},
	{"wiped data directories and seal stores", func(i *injector) { i.wipeDisks(true) }},
	{"rollback by seconds", func(i *injector) { i.rollBackDisks(3 * time.Second) }},
	{"rollback too recent for a witness", func(i *injector) { i.rollBackDisks(0) }},
}

var diskErrorFaults = []fault{
	{"flipped bits at rest", func(i *injector) { i.flipBits((*harness.Node).Kill, (*harness.Node).Start) }},
	{"flipped bits under a running node", func(i *injector) { i.flipBits((*harness.Node).Freeze, (*harness.Node).Resume) }},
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
	victims := i.drawDiskVictims()
	killNodes(victims)
	for _, node := range victims {
		harness.RequireNoError(i.t, os.RemoveAll(node.DataDirectory))
		if includesSealStore {
			harness.RequireNoError(i.t, os.RemoveAll(node.SealDirectory))
		}
	}
	i.suspects = nil
	i.holdFault(true)
	switch i.random.IntN(3) {
	case 0:
		i.interruptRecovery(victims, 3)
	case 1:
		applyToNodes(victims, (*harness.Node).Start)
		i.disturbNodes(i.ListNodes(wire.RoleKey | wire.RoleStorage))
	}
}

// rollBackDisks restores snapshots of running nodes that are at least minAge old.
func (i *injector) rollBackDisks(minAge time.Duration) {
	const snapshotSuffix = ".snapshot"
	victims := i.drawDiskVictims()
	for _, node := range victims {
		node.Freeze()
		harness.CopyDirectory(i.t, node.DataDirectory, node.DataDirectory+snapshotSuffix)
	}
	applyToNodes(victims, (*harness.Node).Resume)
	time.Sleep(minAge)
	i.sleepUpTo(time.Second)
	killNodes(victims)
	for _, node := range victims {
		harness.RequireNoError(i.t, os.RemoveAll(node.DataDirectory))
		harness.RequireNoError(i.t, os.Rename(node.DataDirectory+snapshotSuffix, node.DataDirectory))
	}
	i.logEvent("  rolled back")
	if i.drawBool() {
		i.interruptRecovery(victims, 3)
	}
}

func (i *injector) flipBits(stop, start func(*harness.Node)) {
	i.suspects = i.drawDiskVictims()
	for _, node := range i.suspects {
		stop(node)
		random := i.forkRandom()
		locations := harness.FlipBits(i.t, node.DataDirectory, 1<<random.IntN(5), random)
		if node.SealDirectory != "" && random.IntN(3) == 0 {
			locations = append(locations, harness.FlipBits(i.t, node.SealDirectory, 4, random)...)
		}
		i.logEvent("  flipped on %s: %v", node.Name, locations)
		start(node)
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
	if i.drawBool() && len(i.suspects) == 0 {
		i.WaitForNewReceipt()
	}
}

func (i *injector) fillAllDisks() {
	for _, node := range i.ListNodes(wire.RoleKey | wire.RoleStorage) {
		defer i.fillDisk(node)()
	}
	i.sleepUpTo(8 * time.Second)
}
