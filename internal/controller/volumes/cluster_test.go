package volumes

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	testDiskBytes = 1200 << 30
	maxTestSteps  = 20_000
)

// testCluster models nodes whose volumes are only sizes.
type testCluster struct {
	Cluster
	t        testing.TB
	tracker  *Tracker
	now      time.Time
	logIndex uint64
	nodes    []*testNode
	disks    map[blobapi.DiskID]*testDisk
	sizes    map[blobapi.VolumeID]uint64
	// copyBytesPerSecond is what each disk copies. copiedBytes is the sum over all disks.
	copyBytesPerSecond, copiedBytes uint64
	storedBytes                     uint64
	isCommandFull                   bool
	stepDuration, planningTime      time.Duration
}

type testNode struct {
	id               wire.NodeID
	disks            []*testDisk
	isDown           bool
	refusesListings  bool
	stream, sequence uint64
	changes          []blobapi.ReplicaReport
}

type testDisk struct {
	id        blobapi.DiskID
	node      *testNode
	usedBytes uint64
	replicas  map[blobapi.VolumeID]blobapi.ReplicaReport
	// unassignedReplicas lists the volumes that were moved away since the last heartbeat.
	unassignedReplicas []blobapi.VolumeID
	isFull, isFailed   bool
	// copyProblem, unless empty, keeps the disk from copying anything.
	copyProblem string
}

func newTestCluster(t testing.TB, nodeCount, disksPerNode int) *testCluster {
	c := &testCluster{t: t, tracker: NewTracker(rand.New(rand.NewPCG(1, 2))), now: time.Unix(1e9, 0), sizes: map[blobapi.VolumeID]uint64{}, copyBytesPerSecond: 1 << 40}
	c.disks, c.stepDuration = map[blobapi.DiskID]*testDisk{}, time.Second
	c.Cluster = Cluster{
		State: new(State), Version: placement.Version{HistoryID: 1}, Nodes: map[wire.NodeID]Node{},
		InitialNodeCount: nodeCount, RepairDelay: time.Minute, MaxMovesPerDisk: 4, ListeningSince: c.now,
	}
	c.addNodes(nodeCount, disksPerNode)
	return c
}

func (c *testCluster) apply(command *Command) (refusal error) {
	c.logIndex++
	for _, change := range command.Changes {
		if previous := c.State.GetRecord(change.ID); previous != nil {
			for _, id := range previous.ListDisks() {
				if disk := c.disks[id]; !change.IsAssignedTo(id) {
					disk.unassignedReplicas = append(disk.unassignedReplicas, change.ID)
				}
			}
		}
	}
	c.State, refusal = c.State.Apply(c.logIndex, command)
	c.Version.Index = c.logIndex
	return refusal
}

func (c *testCluster) addNodes(count, disksPerNode int) {
	for range count {
		n := &testNode{id: wire.NodeID(len(c.nodes) + 1)}
		c.Nodes[n.id] = Node{Node: placement.Node{Zone: fmt.Sprint(len(c.nodes) % 3), Host: n.id.String()}, ModifiedIndex: c.logIndex + 1}
		for index := range disksPerNode {
			n.disks = append(n.disks, c.registerDisk(n, index))
		}
		c.nodes = append(c.nodes, n)
	}
}

func (c *testCluster) registerDisk(n *testNode, index int) *testDisk {
	disk := &testDisk{id: blobapi.DiskID(c.tracker.random.Uint64()), node: n, replicas: map[blobapi.VolumeID]blobapi.ReplicaReport{}}
	c.disks[disk.id] = disk
	request := blobapi.DiskRegistration{ID: disk.id, Session: 1, Directory: fmt.Sprint("/disk", index)}
	testutil.RequireNoError(c.t, c.apply(&Command{Register: &Registration{DiskRegistration: request, Node: n.id}}))
	return disk
}

func (d *testDisk) setReplica(report blobapi.ReplicaReport) {
	report.Disk, d.usedBytes = d.id, d.usedBytes+report.StoredBytes-d.replicas[report.Volume].StoredBytes
	if d.node.changes, d.replicas[report.Volume] = append(d.node.changes, report), report; report.IsRemoved {
		delete(d.replicas, report.Volume)
	}
}

// fill makes each open volume full, until it has added totalBytes.
func (c *testCluster) fill(totalBytes uint64) {
	totalBytes += c.storedBytes
	for stepCount := 0; c.storedBytes < totalBytes; stepCount++ {
		if stepCount > maxTestSteps {
			c.t.Fatal("no volume is open")
		}
		fullBytes := uint64(min(c.computeVolumeBytes(int64(c.storedBytes))*5/4, maxVolumeBytes))
		open := slices.DeleteFunc(c.State.ListRecords(), func(record *Record) bool { return record.State != blobapi.VolumeOpen })
		for _, index := range c.tracker.random.Perm(len(open)) {
			if c.storedBytes < totalBytes {
				c.resizeVolume(open[index], fullBytes)
			}
		}
		for c.step(); c.isCommandFull; {
			c.step()
		}
	}
}

// resizeVolume models uploads or deletions that reach every member.
func (c *testCluster) resizeVolume(record *Record, sizeBytes uint64) {
	c.storedBytes += sizeBytes - c.sizes[record.ID]
	c.sizes[record.ID] = sizeBytes
	for _, member := range record.Members {
		c.disks[member].setReplica(c.describeReplica(record.ID))
	}
}

func (c *testCluster) assess() *Assessment { return c.tracker.Assess(&c.Cluster, time.Time{}, c.now) }

func (c *testCluster) runSteps(count int) {
	for range count {
		c.step()
	}
}

// runUntilRepaired returns the time until no volume is under-replicated.
func (c *testCluster) runUntilRepaired() (duration time.Duration) {
	for ; c.assess().Counts.UnderReplicated > 0; duration += c.stepDuration {
		if c.step(); duration > maxTestSteps*c.stepDuration {
			c.t.Fatal("the repair never ends")
		}
	}
	return duration
}

func (c *testCluster) describeReplica(id blobapi.VolumeID) blobapi.ReplicaReport {
	return blobapi.ReplicaReport{Volume: id, Digest: c.sizes[id], StoredBytes: c.sizes[id], ChunkCount: c.sizes[id] >> 20, HasChunkFile: c.sizes[id] > 0}
}

func (c *testCluster) step() (isIdle bool) {
	c.now = c.now.Add(c.stepDuration)
	for _, n := range c.nodes {
		if !n.isDown {
			for _, disk := range n.disks {
				c.followOrders(disk)
			}
			c.sendHeartbeat(n)
		}
	}
	startedAt := time.Now()
	command := c.tracker.Plan(&c.Cluster, c.now)
	c.isCommandFull = command != nil && len(command.Changes) == maxChangesPerCommand
	if c.planningTime = time.Since(startedAt); command != nil {
		testutil.RequireNoError(c.t, c.apply(command))
	}
	return command == nil && len(c.tracker.orders) == 0
}

// runUntilIdle returns the seconds until the last change.
func (c *testCluster) runUntilIdle() (seconds int) {
	for idleCount := 0; idleCount < 8; seconds++ {
		if idleCount++; !c.step() {
			idleCount = 0
		}
		if seconds > maxTestSteps {
			c.t.Fatal("the planner never becomes idle")
		}
	}
	return seconds - 8
}

func (c *testCluster) sendHeartbeat(n *testNode) {
	n.sequence++
	heartbeat := &blobapi.Heartbeat{Stream: n.stream, Sequence: n.sequence}
	for _, disk := range n.disks {
		for _, volume := range disk.unassignedReplicas {
			if !c.State.GetRecord(volume).IsAssignedTo(disk.id) {
				disk.setReplica(blobapi.ReplicaReport{Volume: volume, IsRemoved: true})
			}
		}
		disk.unassignedReplicas = nil
		report := blobapi.DiskReport{ID: disk.id, Session: 1, UsedBytes: disk.usedBytes, CopyProblem: disk.copyProblem}
		if !disk.isFull {
			report.AvailableBytes = testDiskBytes - min(disk.usedBytes, testDiskBytes)
		}
		if !disk.isFailed {
			heartbeat.Disks = append(heartbeat.Disks, report)
		}
		if n.sequence == 1 {
			n.changes = slices.AppendSeq(n.changes, maps.Values(disk.replicas))
		}
	}
	heartbeat.Replicas, n.changes = n.changes, nil
	reply := c.tracker.ReceiveHeartbeat(c.State, n.id, heartbeat, c.now)
	if reply.Stream != n.stream {
		n.stream, n.sequence = reply.Stream, 0
		c.sendHeartbeat(n)
	}
}

// followOrders shares the disk's rate between its copies.
func (c *testCluster) followOrders(disk *testDisk) {
	var orders []blobapi.SyncOrder
	for _, order := range c.tracker.orders[disk.node.id] {
		if order.Disk == disk.id && disk.copyProblem == "" && !disk.isFailed && order.Generation == c.State.GetRecord(order.Volume).Generation {
			orders = append(orders, order)
		}
	}
	budgetBytes := c.copyBytesPerSecond * uint64(c.stepDuration/time.Second)
	for index, order := range orders {
		previous, report := disk.replicas[order.Volume], c.describeReplica(order.Volume)
		missingBytes := report.StoredBytes - min(previous.StoredBytes, report.StoredBytes)
		stepBytes := min(missingBytes, budgetBytes/uint64(len(orders)-index))
		budgetBytes, c.copiedBytes = budgetBytes-stepBytes, c.copiedBytes+stepBytes
		if stepBytes == missingBytes {
			report.SyncCount, report.SyncedGeneration, report.SyncedMembers = previous.SyncCount+1, order.Generation, c.selectListedMembers(order.Volume, disk)
		} else {
			report.StoredBytes, report.Digest = previous.StoredBytes+stepBytes, previous.StoredBytes+stepBytes
		}
		disk.setReplica(report)
	}
}

// selectListedMembers returns the slots of volume that answer a synchronization of disk.
func (c *testCluster) selectListedMembers(volume blobapi.VolumeID, disk *testDisk) (listed blobapi.MemberSet) {
	for slot, id := range c.State.GetRecord(volume).Members {
		if id == 0 || id == disk.id || !c.disks[id].node.refusesListings {
			listed = listed.With(slot)
		}
	}
	return listed
}

func (n *testNode) getStoredBytes() (storedBytes uint64) {
	for _, disk := range n.disks {
		storedBytes += disk.usedBytes
	}
	return storedBytes
}

// measureImbalance returns the largest relative deviation of a running node's bytes from the mean.
func (c *testCluster) measureImbalance() (imbalance float64) {
	var sizes []float64
	var mean float64
	for _, n := range c.nodes {
		if !n.isDown {
			sizes, mean = append(sizes, float64(n.getStoredBytes())), mean+float64(n.getStoredBytes())
		}
	}
	mean /= float64(len(sizes))
	for _, size := range sizes {
		imbalance = max(imbalance, size/mean-1, 1-size/mean)
	}
	return imbalance
}

func (c *testCluster) requireThreeZones() {
	c.t.Helper()
	for _, record := range c.State.ListRecords() {
		zones := map[string]bool{}
		for _, member := range record.ListMembers() {
			zones[c.Nodes[c.State.Disks[member].Node].Zone] = true
		}
		if len(zones) != blobapi.ReplicaCount {
			c.t.Fatalf("volume %+v lies in %d zones", record, len(zones))
		}
	}
}
