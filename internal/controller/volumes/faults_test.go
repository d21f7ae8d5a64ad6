package volumes

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (c *testCluster) setZoneDown(zone int, isDown bool) {
	for index := zone; index < len(c.nodes); index += 3 {
		c.nodes[index].isDown = isDown
	}
}

func TestRepairAfterTheLossOfAZoneLeavesSpaceForUploads(t *testing.T) {
	c := newTestCluster(t, 9, 1)
	c.fill(3 * testDiskBytes * 70 / 100)
	c.runUntilIdle()
	c.stepDuration, c.copiedBytes = time.Minute, 0
	c.setZoneDown(0, true)
	c.runSteps(50)
	if counts := c.assess().Counts; c.copiedBytes > 0 || counts.RepairDeferred == 0 {
		t.Errorf("within an hour, %d bytes were copied, and counts = %+v", c.copiedBytes, counts)
	}
	c.runSteps(24 * 60)
	if counts := c.assess().Counts; c.copiedBytes == 0 || counts.WithoutDestination == 0 || counts.InTooFewZones == 0 {
		t.Errorf("after a day, %d bytes were copied, and counts = %+v", c.copiedBytes, counts)
	}
	for _, n := range c.nodes {
		if share := float64(n.getStoredBytes()) / testDiskBytes; share > 0.8 {
			t.Fatalf("repair filled node %s to %.0f%%", n.id, 100*share)
		}
	}
	c.fill(testDiskBytes / 4)
	c.setZoneDown(0, false)
	c.runUntilIdle()
	c.requireThreeZones()
}

func TestLargeOutageDefersNoVolumeWithOneReplica(t *testing.T) {
	c := newTestCluster(t, 12, 1)
	c.fill(50 << 30)
	c.runUntilIdle()
	c.setZoneDown(0, true)
	c.nodes[1].isDown = true
	c.runSteps(10)
	unavailableCount := c.assess().Counts.Unavailable
	c.runSteps(120)
	if counts := c.assess().Counts; unavailableCount == 0 || counts.Unavailable > 0 {
		t.Errorf("of %d volumes with one replica, %d are left", unavailableCount, counts.Unavailable)
	}
}

func TestUploadsNeverGoToOneOfThreeZones(t *testing.T) {
	c := newTestCluster(t, 9, 1)
	c.fill(1 << 30)
	fillZone := func(zone int, isFull bool) {
		for index := zone; index < len(c.nodes); index += 3 {
			c.nodes[index].disks[0].isFull = isFull
		}
		c.runUntilIdle()
	}
	fillZone(2, true)
	c.fill(1 << 30)
	if counts := c.assess().Counts; counts.InTooFewZones < counts.Open || counts.Open == 0 {
		t.Errorf("with one zone full, counts = %+v", counts)
	}
	fillZone(1, true)
	for _, record := range c.State.ListRecords() {
		withSpace := slices.DeleteFunc(record.ListMembers(), func(id blobapi.DiskID) bool { return c.disks[id].isFull })
		if record.State == blobapi.VolumeOpen && record.HasQuorum(withSpace) {
			t.Fatalf("volume %s acknowledges uploads within one zone", record.ID)
		}
	}
	fillZone(1, false)
	fillZone(2, false)
	c.requireThreeZones()
	if counts := c.assess().Counts; counts.InTooFewZones > 0 || counts.Open == 0 {
		t.Errorf("with space in every zone, counts = %+v", counts)
	}
}

func TestMovesWithoutProgressAreReplacedAndReported(t *testing.T) {
	// The stalled disk is the only one left in its zone.
	c := newTestCluster(t, 6, 1)
	c.fill(10 << 30)
	c.runUntilIdle()
	stalled := c.nodes[3]
	c.nodes[0].isDown, stalled.disks[0].copyProblem = true, "no route to the source"
	c.runSteps(180)
	assessment := c.assess()
	if assessment.Counts.UnderReplicated > 0 {
		t.Errorf("counts = %+v, expected a finished repair", assessment.Counts)
	}
	if reason := assessment.Disks[stalled.id][0].StalledMove; !strings.Contains(reason, stalled.disks[0].copyProblem) {
		t.Errorf("StalledMove = %q, expected the disk's problem", reason)
	}
	stalled.disks[0].copyProblem = ""
	c.runSteps(int(stallPenaltyDuration.Seconds()))
	c.runUntilIdle()
	c.requireThreeZones()
}

func TestSlowRepairIsKeptUntilTheMemberReturns(t *testing.T) {
	c := newTestCluster(t, 6, 1)
	c.fill(10 << 30)
	c.runUntilIdle()
	c.nodes[0].isDown, c.copyBytesPerSecond = true, 1000
	c.runSteps(80)
	moving := slices.DeleteFunc(c.State.ListRecords(), func(record *Record) bool { return record.Incoming == 0 })
	c.runSteps(300)
	isChanged := func(record *Record) bool { return c.State.GetRecord(record.ID) != record }
	if len(moving) == 0 || slices.ContainsFunc(moving, isChanged) {
		t.Fatalf("some of %d slow moves were cancelled", len(moving))
	}
	c.nodes[0].isDown = false
	c.runSteps(1)
	for _, record := range moving {
		if current := c.State.GetRecord(record.ID); current.Incoming != 0 || current.Members != record.Members {
			t.Errorf("volume %+v is still being repaired", current)
		}
	}
}

func TestPassVisitsOnlyTheVolumesThatChanged(t *testing.T) {
	c := newTestCluster(t, 3, 2)
	c.fill(100 << 30)
	c.runUntilIdle()
	countVisited := func() int { return len(c.tracker.buildModel(&c.Cluster, time.Time{}, c.now).volumes) }
	counts := c.assess().Counts
	if countVisited() != counts.Open || counts.Total != len(c.State.ListRecords()) || counts.StoredBytes != c.storedBytes {
		t.Errorf("a pass visits %d volumes, and counts = %+v for %d bytes", countVisited(), counts, c.storedBytes)
	}
	if c.assess().CheckSafeToStop([]wire.NodeID{1}) != "" || !strings.HasPrefix(c.assess().CheckSafeToStop([]wire.NodeID{1, 2}), strconv.Itoa(counts.Total)) {
		t.Error("expected that one node may stop, and that two endanger every volume")
	}
}

// blockedHost never lets a pass finish until released is closed.
type blockedHost struct {
	*testCluster
	entered, released chan struct{}
}

func (h blockedHost) GetVolumeState() (*State, placement.Version) { return h.State, h.Version }

func (h blockedHost) ProposeVolumeCommand(context.Context, *Command) error { return nil }

func (h blockedHost) DescribeCluster() *Cluster {
	close(h.entered)
	<-h.released
	return &h.Cluster
}

func TestHeartbeatDoesNotWaitForAPass(t *testing.T) {
	host := blockedHost{newTestCluster(t, 3, 1), make(chan struct{}), make(chan struct{})}
	defer close(host.released)
	leader, result := NewLeader(host), make(chan error, 1)
	go func() { _ = leader.RunPlanner(t.Context()) }()
	<-host.entered
	go func() {
		_, err := leader.ReceiveHeartbeat(1, new(blobapi.Heartbeat))
		result <- err
	}()
	select {
	case err := <-result:
		testutil.RequireNoError(t, err)
	case <-time.After(10 * time.Second):
		t.Fatal("the heartbeat waits for the pass")
	}
}

func (c *testCluster) setUnreachable(n *testNode, fromPeers, fromController bool) {
	node := c.Nodes[n.id]
	node.IsUnreachableFromPeers, node.IsUnreachableFromController = fromPeers, fromController
	c.Nodes[n.id] = node
}

type assignmentCounts struct{ member, open, incoming int }

func (c *testCluster) countAssignments(disk *testDisk) (counts assignmentCounts) {
	for _, record := range c.State.ListRecords() {
		if record.Incoming == disk.id {
			counts.incoming++
		} else if record.IsAssignedTo(disk.id) {
			if counts.member++; record.State == blobapi.VolumeOpen {
				counts.open++
			}
		}
	}
	return counts
}

func TestUnreachableNodeGetsNoVolumesAndLosesNone(t *testing.T) {
	c := newTestCluster(t, 6, 1)
	c.fill(10 << 30)
	c.runUntilIdle()
	c.addNodes(1, 1)
	disk := c.nodes[6].disks[0]
	disk.copyProblem = "connection refused"
	c.setUnreachable(disk.node, false, true)
	c.runSteps(5)
	before := c.countAssignments(disk)
	if before.open == 0 || before.incoming == 0 {
		t.Fatalf("counts = %+v for a node that only the controller cannot dial, expected open and incoming volumes", before)
	}
	c.setUnreachable(disk.node, true, true)
	c.runSteps(2)
	expected := assignmentCounts{member: before.member}
	c.nodes[0].isDown = true
	for range 200 {
		if counts := c.countAssignments(disk); counts != expected {
			t.Fatalf("counts = %+v, expected %+v", counts, expected)
		}
		c.step()
	}
	if counts := c.countAssignments(c.nodes[0].disks[0]); counts.member != 0 {
		t.Errorf("%d volumes of the dead node were not repaired", counts.member)
	}
}

func TestVolumesOpenIfMostNodesAreUnreachable(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.setUnreachable(c.nodes[0], true, false)
	c.setUnreachable(c.nodes[1], true, false)
	c.runUntilIdle()
	if counts := c.assess().Counts; counts.Open == 0 {
		t.Errorf("counts = %+v, expected open volumes", counts)
	}
}

func TestRepairWithUnreachableMemberIsCompleteOnlyIfDigestsMatch(t *testing.T) {
	for name, isIsolated := range map[string]bool{"accepts no connection": false, "isolated in both directions": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 5, 1)
			c.fill(1 << 30)
			c.runUntilIdle()
			records := c.State.ListRecords()
			record := records[slices.IndexFunc(records, func(record *Record) bool { return record.State == blobapi.VolumeOpen })]
			dead, unreachable := c.disks[record.Members[0]], c.disks[record.Members[1]]
			c.resizeVolume(record, 8<<20)
			c.copyBytesPerSecond = 0
			dead.node.isDown, dead.node.refusesListings, unreachable.node.refusesListings = true, true, true
			if isIsolated {
				unreachable.copyProblem = "no route to the sources"
			}
			c.setUnreachable(unreachable.node, true, true)
			c.runSteps(80)
			// The unreachable member reports a chunk that no other disk can copy.
			matching := unreachable.replicas[record.ID]
			differing := matching
			differing.Digest++
			unreachable.setReplica(differing)
			c.copyBytesPerSecond, unreachable.copyProblem = 1<<40, "no further synchronization"
			c.runSteps(120)
			repaired := c.State.GetRecord(record.ID)
			if repaired.IsAssignedTo(dead.id) || !slices.Equal(repaired.Unmerged, []blobapi.DiskID{dead.id, unreachable.id}) {
				t.Fatalf("volume = %+v, expected the dead member to be replaced, and both unlisted members to be unmerged", repaired)
			}
			for _, unreachable.node.isDown = range []bool{false, true} {
				c.runSteps(10)
				for _, disk := range []*testDisk{dead, unreachable} {
					if reason := c.assess().CheckSafeToStop([]wire.NodeID{disk.node.id}); !strings.Contains(reason, "may lack chunks") {
						t.Errorf("reason = %q, expected a refusal because node %s may have the only copy of a chunk", reason, disk.node.id)
					}
				}
			}
			unreachable.node.isDown = false
			unreachable.setReplica(matching)
			if c.runSteps(120); len(c.State.GetRecord(record.ID).Unmerged) > 0 {
				t.Errorf("volume = %+v with matching digests, expected no unmerged disk", c.State.GetRecord(record.ID))
			}
		})
	}
}
