package volumes

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (c *testCluster) changeNodes(nodes []*testNode, modify func(*Node)) {
	for _, n := range nodes {
		node := c.Nodes[n.id]
		modify(&node)
		c.Nodes[n.id] = node
	}
}

func TestNodeWithAnUnmergedReplicaIsNeitherDrainedNorSafeToRemove(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.fill(1 << 30)
	c.runUntilIdle()
	record := *c.State.ListRecords()[0]
	c.addNodes(2, 1)
	for _, n := range c.nodes[3:] {
		n.isDown, record.Unmerged = true, append(record.Unmerged, n.disks[0].id)
	}
	testutil.RequireNoError(t, c.apply(&Command{Changes: []Record{record}}))
	assessment, node := c.assess(), c.nodes[3].id
	if reason := assessment.CheckSafeToStop([]wire.NodeID{node}); reason == "" || assessment.ReplicaCounts[node] != 1 {
		t.Errorf("reason = %q with %d replicas, expected a refusal and 1", reason, assessment.ReplicaCounts[node])
	}
}

func TestDrainNeedsThreeOtherNodesWithDisks(t *testing.T) {
	c := newTestCluster(t, 4, 2)
	if reason := c.assess().CheckDrain(c.nodes[0].id); reason != "" {
		t.Errorf("with four nodes: %s", reason)
	}
	c.changeNodes(c.nodes[:1], func(node *Node) { node.IsDraining = true })
	if c.assess().CheckDrain(c.nodes[1].id) == "" {
		t.Error("a second drain is accepted, which leaves two nodes")
	}
}

func TestDrainCountsNeitherDeadNorFullNodes(t *testing.T) {
	for name, test := range map[string]struct {
		downCount, fullCount, stepCount int
		expectsRefusal                  bool
	}{
		"one node down within the repair delay":  {downCount: 1, stepCount: 10},
		"two nodes down within the repair delay": {downCount: 2, stepCount: 10, expectsRefusal: true},
		"one node dead":                          {downCount: 1, stepCount: 100, expectsRefusal: true},
		"one node full":                          {fullCount: 1, stepCount: 10, expectsRefusal: true},
	} {
		c := newTestCluster(t, 4, 1)
		c.fill(1 << 30)
		for index, n := range []*testNode{c.nodes[3], c.nodes[2]} {
			n.isDown, n.disks[0].isFull = index < test.downCount, index < test.fullCount
		}
		c.runSteps(test.stepCount)
		if reason := c.assess().CheckDrain(c.nodes[0].id); (reason != "") != test.expectsRefusal {
			t.Errorf("%s: reason = %q, expected a refusal = %t", name, reason, test.expectsRefusal)
		}
		if reason := c.assess().CheckDrain(c.nodes[3].id); reason != "" && test.downCount < 2 {
			t.Errorf("%s: the drain of that node is refused: %s", name, reason)
		}
	}
}

func TestReplicaIsNotCurrentAfterItReportsADamagedChunk(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.fill(1 << 30)
	c.runUntilIdle()
	records := c.State.ListRecords()
	volume := records[slices.IndexFunc(records, func(record *Record) bool { return c.sizes[record.ID] > 0 })].ID
	reportDamage := func(n *testNode) {
		report := n.disks[0].replicas[volume]
		report.Digest, report.ChunkCount, report.DamagedCount = report.Digest+1, report.ChunkCount-1, 1
		n.disks[0].setReplica(report)
		c.sendHeartbeat(n)
	}
	stopping := []wire.NodeID{c.nodes[0].id}
	for _, n := range c.nodes[1:] {
		if reportDamage(n); c.assess().CheckSafeToStop(stopping) == "" {
			t.Errorf("after damage on node %s, a stop is accepted that leaves fewer than two copies of the chunk", n.id)
		}
	}
	reportDamage(c.nodes[0])
	if reason := c.assess().CheckSafeToStop(stopping); reason != "" {
		t.Errorf("a chunk without any intact copy prevents a stop: %s", reason)
	}
}

func TestDrainingNodeCountsAsNoUploadSpace(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	c.changeNodes(c.nodes[3:], func(node *Node) { node.IsDraining = true })
	c.nodes[2].isDown = true
	c.runSteps(100)
	if c.assess().CheckUploadSpace([]wire.NodeID{c.nodes[0].id}) == "" {
		t.Error("a stop is accepted that leaves one writable node")
	}
}

func TestRetiredDisksCountAsNeitherZonesNorDownNodes(t *testing.T) {
	c := newTestCluster(t, 7, 1)
	c.changeNodes(c.nodes[3:], func(node *Node) { node.Zone = "0" })
	c.fill(5 << 30)
	for _, n := range c.nodes[:3] {
		n.disks = nil
		c.runSteps(100)
	}
	c.nodes[3].isDown = true
	c.runSteps(100)
	if counts := c.assess().Counts; counts.UnderReplicated > 0 || counts.Open == 0 {
		t.Errorf("counts = %+v, expected open volumes and a finished repair", counts)
	}
}

func TestReplicasOnOneNodeAreSeparatedOnASharedHost(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.fill(1 << 30)
	c.runUntilIdle()
	heir, disk := c.nodes[0], c.nodes[2].disks[0]
	c.changeNodes(c.nodes[2:], func(node *Node) { node.IsRemoved = true })
	request := blobapi.DiskRegistration{ID: disk.id, Session: 2, Directory: "/taken-over", PreviousNode: disk.node.id}
	for ; request.Session > 0; request.Session-- {
		testutil.RequireNoError(t, c.apply(&Command{Register: &Registration{DiskRegistration: request, Node: heir.id}}))
	}
	disk.node.isDown = true
	disk.node, heir.disks, heir.stream = heir, append(heir.disks, disk), 0
	c.runSteps(10)
	if counts := c.assess().Counts; counts.UnderReplicated == 0 {
		t.Errorf("counts = %+v, expected under-replicated volumes", counts)
	}
	c.addNodes(1, 1)
	c.changeNodes(c.nodes, func(node *Node) { node.Host, node.Zone = "shared", "" })
	c.runSteps(200)
	if reason := c.assess().CheckSafeToStop([]wire.NodeID{heir.id}); reason != "" {
		t.Error(reason)
	}
}

func TestEmptyMountPointDoesNotReplaceItsDisk(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	register := func(id blobapi.DiskID, mountPoint string) error {
		request := blobapi.DiskRegistration{ID: id, Session: 1, Directory: "/srv/disk/blobs", MountPoint: mountPoint}
		return c.apply(&Command{Register: &Registration{DiskRegistration: request, Node: c.nodes[0].id}})
	}
	testutil.RequireNoError(t, register(1, "")) // Below wire.ClusterVersion4.
	testutil.RequireNoError(t, register(1, "/srv/disk"))
	testutil.RequireError(t, register(2, "/srv"), wire.ErrConflict)
	testutil.RequireNoError(t, register(3, "/srv/disk"))
}
