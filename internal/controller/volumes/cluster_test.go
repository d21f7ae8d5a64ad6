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

const testDiskBytes = 1200 << 30

// testCluster models nodes whose volumes are only sizes. Each step is one second.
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
	planningTime                    time.Duration
}

type testNode struct {
	id               wire.NodeID
	disks            []*testDisk
	isDown           bool
	stream, sequence uint64
	changes          []blobapi.ReplicaReport
}

type testDisk struct {
	id        blobapi.DiskID
	node      *testNode
	usedBytes uint64
	replicas  map[blobapi.VolumeID]blobapi.ReplicaReport
	// partialBytes holds the progress of each copy.
	partialBytes map[blobapi.VolumeID]uint64
}

func newTestCluster(t testing.TB, nodeCount, disksPerNode int) *testCluster {
	c := &testCluster{t: t, tracker: NewTracker(rand.New(rand.NewPCG(1, 2))), now: time.Unix(1e9, 0), sizes: map[blobapi.VolumeID]uint64{}, copyBytesPerSecond: 1 << 40}
	c.disks = map[blobapi.DiskID]*testDisk{}
	c.Cluster = Cluster{
		State: new(State), Version: placement.Version{Epoch: 1}, Nodes: map[wire.NodeID]Node{},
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
				if disk := c.disks[id]; !change.IsAssignedTo(id) && !disk.node.isDown {
					disk.setReplica(blobapi.ReplicaReport{Volume: change.ID, IsRemoved: true})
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
			disk := &testDisk{id: blobapi.DiskID(c.tracker.random.Uint64()), replicas: map[blobapi.VolumeID]blobapi.ReplicaReport{}, partialBytes: map[blobapi.VolumeID]uint64{}}
			n.disks, disk.node, c.disks[disk.id] = append(n.disks, disk), n, disk
			request := blobapi.DiskRegistration{ID: disk.id, Session: 1, Directory: fmt.Sprint("/disk", index)}
			testutil.RequireNoError(c.t, c.apply(&Command{Register: &Registration{DiskRegistration: request, Node: n.id}}))
		}
		c.nodes = append(c.nodes, n)
	}
}

func (d *testDisk) setReplica(report blobapi.ReplicaReport) {
	report.Disk, d.usedBytes = d.id, d.usedBytes+report.StoredBytes-d.replicas[report.Volume].StoredBytes
	if d.node.changes, d.replicas[report.Volume] = append(d.node.changes, report), report; report.IsRemoved {
		delete(d.replicas, report.Volume)
	}
}

// fill writes one whole volume's bytes to each open volume, until it has added totalBytes.
func (c *testCluster) fill(totalBytes uint64) {
	for totalBytes += c.storedBytes; c.storedBytes < totalBytes; c.step() {
		volumeBytes := uint64(c.computeVolumeBytes(int64(c.storedBytes)))
		for _, record := range c.State.ListRecords() {
			if addedBytes := min(volumeBytes*5/4, maxVolumeBytes) - c.sizes[record.ID]; record.State == blobapi.VolumeOpen && c.storedBytes < totalBytes {
				c.sizes[record.ID], c.storedBytes = c.sizes[record.ID]+addedBytes, c.storedBytes+addedBytes
				for _, member := range record.Members {
					c.disks[member].setReplica(c.describeReplica(record.ID))
				}
			}
		}
	}
}

func (c *testCluster) describeReplica(id blobapi.VolumeID) blobapi.ReplicaReport {
	return blobapi.ReplicaReport{Volume: id, Digest: c.sizes[id], StoredBytes: c.sizes[id], ChunkCount: c.sizes[id] >> 20}
}

func (c *testCluster) step() (isIdle bool) {
	c.now = c.now.Add(time.Second)
	for _, n := range c.nodes {
		if !n.isDown {
			c.sendHeartbeat(n)
		}
	}
	startedAt := time.Now()
	command := c.tracker.Plan(&c.Cluster, c.now)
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
		if seconds > 20_000 {
			c.t.Fatal("the planner never becomes idle")
		}
	}
	return seconds - 8
}

func (c *testCluster) sendHeartbeat(n *testNode) {
	n.sequence++
	heartbeat := &blobapi.Heartbeat{Stream: n.stream, Sequence: n.sequence}
	for _, disk := range n.disks {
		heartbeat.Disks = append(heartbeat.Disks, blobapi.DiskReport{ID: disk.id, Session: 1, UsedBytes: disk.usedBytes, AvailableBytes: testDiskBytes - min(disk.usedBytes, testDiskBytes)})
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
	for _, disk := range n.disks {
		budgetBytes := c.copyBytesPerSecond
		for _, order := range reply.Orders {
			if order.Disk != disk.id {
				continue
			}
			missingBytes := c.sizes[order.Volume] - disk.replicas[order.Volume].StoredBytes - disk.partialBytes[order.Volume]
			stepBytes := min(missingBytes, budgetBytes)
			budgetBytes, c.copiedBytes, disk.partialBytes[order.Volume] = budgetBytes-stepBytes, c.copiedBytes+stepBytes, disk.partialBytes[order.Volume]+stepBytes
			if stepBytes == missingBytes {
				report := c.describeReplica(order.Volume)
				report.SyncCount, report.SyncedGeneration, report.SyncedMembers = disk.replicas[order.Volume].SyncCount+1, order.Generation, 7
				disk.setReplica(report)
				delete(disk.partialBytes, order.Volume)
			}
		}
	}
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
