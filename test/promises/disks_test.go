package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const uploadInterval = 100 * time.Millisecond

func requireNonzeroMetric(t *testing.T, nodes []*harness.Node, series string) {
	t.Helper()
	total := 0.0
	for _, node := range nodes {
		total += node.ReadMetric(series)
	}
	if t.Logf("%s = %.0f", series, total); total == 0 {
		t.Errorf("%s is 0 on all %d nodes", series, len(nodes))
	}
}

func (c *loadedCluster) clearGatewayCaches() {
	gateways := c.ListNodes(wire.RoleGateway)
	harness.KillNodes(gateways)
	c.StartNodes(gateways...)
}

func TestPhotosSurviveSealingRepairAndReclamation(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, PartitionCount: 4, Partitionable: true})
	harness.ApplyToNodes(cluster.ListNodes(wire.RoleStorage), func(node *harness.Node) { node.Command = append(node.Command, "--records-only") })
	blobNodes := make([]*harness.Node, 6)
	for index := range blobNodes {
		blobNodes[index] = cluster.AddNode(wire.RoleStorage)
		blobNodes[index].Command = append(blobNodes[index].Command, "--blobs-only")
	}
	c := startLoad(t, cluster, smallPurgeSize)
	stopUploads := c.addClients(2, uploadInterval, c.workload.uploadPhoto)
	c.RunCLI("policy", "--repair-delay", "4s")
	for round := range chooseRoundCount(3) {
		first, second, third := blobNodes[round], blobNodes[round+1], blobNodes[round+2]
		first.Kill()
		c.waitForDetection("a blob node is down beyond the repair delay")
		c.waitUntilSafeToStop(second)
		second.Kill()
		c.removeDisk(first)
		c.removeDisk(second)
		c.waitForRepair()
		c.waitForWrites("that node and one that was safe to stop return with empty disks")

		snapshot := filepath.Join(c.oldDisks, "snapshot")
		third.Freeze()
		harness.CopyDirectory(t, third.DataDirectory, snapshot)
		third.Resume()
		c.splitRandomPartition()
		c.isolateNodes(first)
		c.recordOutage(outage{}, func() { time.Sleep(detectionTime) }, first)
		c.FindKeyLeader().Kill()
		harness.KillNodes(c.listOtherNodes(wire.RoleStorage, first))
		c.Network.Heal()
		c.waitForRepair()
		c.waitForWrites("all other storage nodes are killed during the repair of a node that is cut off")

		c.waitUntilSafeToStop(third)
		third.Kill()
		harness.CopyDirectory(t, snapshot, third.DataDirectory)
		c.waitForRepair()
		c.waitForProgress("a blob node returns with an old disk")
	}
	c.RunCLI("node", "drain", blobNodes[0].Name)
	stopUploads()
	c.requireValidRecord(evidenceReportedOutages)
	for _, series := range []string{"copied_bytes", "reclaimed_bytes", "removed_replicas"} {
		requireNonzeroMetric(t, blobNodes, "shredstore_blob_"+series+"_total")
	}

	// If `status` is right that every volume has three replicas, any two nodes are dispensable for reads.
	c.waitForRepair()
	harness.KillNodes(blobNodes[3:5])
	c.clearGatewayCaches()
	harness.RequireNoError(t, c.workload.reread(t.Context(), false))
	c.requireValidRecord()
	requireViolations(t, c.inspectDisks())
}

// fillFilesystem allocates all but freeBytes of the filesystem that is mounted on directory.
func fillFilesystem(t *testing.T, directory string, freeBytes int64) (freeSpace func()) {
	file, err := os.CreateTemp(directory, "filler")
	harness.RequireNoError(t, err)
	offset := int64(0)
	for length := int64(1 << 30); length >= 4096; {
		if syscall.Fallocate(int(file.Fd()), 0, offset, length) == nil {
			offset += length
		} else {
			length /= 2
		}
	}
	harness.RequireNoError(t, file.Truncate(offset-freeBytes))
	return func() { harness.RequireNoError(t, errors.Join(file.Close(), os.Remove(file.Name()))) }
}

func TestPromisesHoldOnFullAndHungDisks(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, PartitionCount: 4})
	nodes, disks := cluster.ListNodes(wire.RoleKey|wire.RoleStorage), map[*harness.Node]*harness.LoopDisk{}
	for _, node := range nodes {
		disks[node] = node.MountLoopDiskAt(node.DataDirectory, 4096, 3<<30)
	}
	c := startLoad(t, cluster, smallPurgeSize)
	applyFault := func(targets []*harness.Node, begin func(*harness.Node) (end func()), wait func()) {
		defer c.waitForRepair()
		for _, node := range targets {
			defer begin(node)()
		}
		wait()
	}
	freezeDisk := func(node *harness.Node) func() { return disks[node].Freeze() }
	fillDisk := func(node *harness.Node) func() { return fillFilesystem(t, node.DataDirectory, 0) }
	nearlyFillDisk := func(node *harness.Node) func() { return fillFilesystem(t, node.DataDirectory, 150<<20) }

	hung := []*harness.Node{c.FindKeyLeader(), c.choosePartitionLeader()}
	applyFault(hung, freezeDisk, func() {
		c.recordOutage(outage{IsDiskOnly: true}, func() { c.waitForDetection("the disks of two leaders hang") }, hung...)
	})
	applyFault([]*harness.Node{c.FindKeyLeader(), c.choosePartitionLeader()}, fillDisk, func() { c.waitForDetection("the disks of two leaders are full") })
	applyFault(nodes, nearlyFillDisk, func() {
		c.waitForExchanges("nearly full disks refuse writes", 50, func(e *exchange) bool { return e.Code == "SlowDown" })
		c.waitForExchanges("they serve reads", 50, func(e *exchange) bool { return e.Operation == operationGet && e.isSuccess() })
		c.waitForExchanges("they issue receipts", 50, func(e *exchange) bool { return e.PurgeSize == 0 && e.Receipt != nil })
	})
	applyFault(nodes, fillDisk, func() { time.Sleep(detectionTime) })
	c.waitForProgress("all disks were full")
	applyFault(nodes, freezeDisk, func() {
		c.recordOutage(outage{IsDiskOnly: true}, func() { time.Sleep(detectionTime + failoverTime) }, nodes...)
	})
	c.waitForProgress("all disks hung")
	c.requireValidRecord(evidenceReportedOutages, evidenceRefusedStops, evidenceSlowDowns)
	requireViolations(t, c.inspectDisks())
}

func exchangeDirectories(t *testing.T, first, second string) {
	temporary := first + ".exchanged"
	harness.RequireNoError(t, errors.Join(os.Rename(first, temporary), os.Rename(second, first), os.Rename(temporary, second)))
}

func TestPromisesHoldOnWrongMounts(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{PartitionCount: 4, DiskCount: 2})
	keyNodes, storageNodes := cluster.ListNodes(wire.RoleKey), cluster.ListNodes(wire.RoleStorage)
	blobDisks := t.TempDir()
	storageNodes[0].MountLoopDiskAt(blobDisks, 4096, 16<<30)
	mountBlobDisks := func() (unmounts []func()) {
		for _, node := range storageNodes {
			source, target := filepath.Join(blobDisks, node.Name), node.BlobDirectories[1]
			harness.RequireNoError(t, errors.Join(os.MkdirAll(source, 0o700), os.MkdirAll(target, 0o700)))
			unmounts = append(unmounts, harness.BindDirectory(t, source, target))
		}
		return unmounts
	}
	unmounts := mountBlobDisks()
	c := startLoad(t, cluster, smallPurgeSize)
	// restartWithExchanges runs nodes with each pair of directories exchanged, and then as before.
	restartWithExchanges := func(nodes []*harness.Node, wait func(), directories ...string) {
		for _, afterStart := range []func(){wait, c.waitForRepair} {
			harness.KillNodes(nodes)
			for pair := range slices.Chunk(directories, 2) {
				exchangeDirectories(t, pair[0], pair[1])
			}
			harness.ApplyToNodes(nodes, (*harness.Node).Start)
			afterStart()
		}
	}
	minority := []*harness.Node{keyNodes[0], keyNodes[1], storageNodes[0]}
	c.waitUntilSafeToStop(minority...)
	restartWithExchanges(minority, func() { c.waitForProgress("two seal stores are exchanged, and a storage disk is not mounted") },
		keyNodes[0].SealDirectory, keyNodes[1].SealDirectory, storageNodes[0].DataDirectory, t.TempDir())

	waitBriefly := func() { time.Sleep(2 * failoverTime) }
	restartWithExchanges(storageNodes[:2], waitBriefly, storageNodes[0].BlobDirectories[0], storageNodes[1].BlobDirectories[0])
	c.waitForProgress("two nodes had each other's blob disk")
	restartWithExchanges(storageNodes[1:], waitBriefly, storageNodes[1].DataDirectory, t.TempDir(), storageNodes[2].DataDirectory, t.TempDir())
	c.waitForProgress("a majority of the storage disks was not mounted")

	harness.KillNodes(storageNodes)
	for _, unmount := range unmounts {
		unmount()
	}
	c.StartNodes(storageNodes...)
	c.waitForDetection("one blob disk of every node is not mounted")
	harness.KillNodes(storageNodes)
	mountBlobDisks()
	c.waitForRepair()

	var directories []string
	for _, node := range keyNodes[2:] {
		directories = append(directories, node.SealDirectory, t.TempDir())
	}
	restartWithExchanges(keyNodes[2:], waitBriefly, directories...)
	c.waitForProgress("a majority of the seal stores was not mounted")
	c.requireValidRecord()
	requireViolations(t, c.inspectDisks())
}
