package volumes

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestGrowthFromThreeToAHundredNodesBalancesBytes(t *testing.T) {
	c := newTestCluster(t, 3, 4)
	c.fill(20 << 30)
	for _, count := range []int{9, 28, 60} {
		c.addNodes(count, 4)
		c.fill(uint64(count) * 6 << 30)
		c.runUntilIdle()
		c.requireThreeZones()
		if imbalance := c.measureImbalance(); imbalance > 0.1 {
			t.Errorf("%d nodes: a node is %.0f%% from the mean, expected at most 10%%", len(c.nodes), 100*imbalance)
		}
		t.Logf("%d nodes, %d volumes: within %.1f%% of the mean, %d GiB copied", len(c.nodes), len(c.sizes), 100*c.measureImbalance(), c.copiedBytes>>30)
	}
}

func TestRepairIsFasterOnMoreNodes(t *testing.T) {
	measureRepair := func(nodeCount int) int {
		c := newTestCluster(t, nodeCount, 2)
		c.fill(uint64(nodeCount) * 3 << 30)
		c.runUntilIdle()
		c.copyBytesPerSecond, c.RepairDelay, c.nodes[0].isDown = 2<<20, time.Second, true
		seconds := 0
		for ; seconds < 6 || c.assess().Counts.UnderReplicated > 0; seconds++ {
			c.step()
		}
		c.requireThreeZones()
		return seconds
	}
	small, large := measureRepair(12), measureRepair(48)
	if t.Logf("%d s on 12 nodes, %d s on 48", small, large); small < 3*large {
		t.Error("4 times the nodes repair less than 3 times as fast")
	}
}

func TestVolumesWithOneCopyAreRepairedFirst(t *testing.T) {
	c := newTestCluster(t, 9, 1)
	c.fill(100 << 30)
	c.runUntilIdle()
	c.copyBytesPerSecond, c.nodes[0].isDown, c.nodes[1].isDown = 50<<20, true, true
	countVolumes := func() (counts [blobapi.ReplicaCount + 1]int) {
		for _, v := range c.tracker.buildModel(&c.Cluster, time.Time{}, c.now).volumes {
			counts[v.live.Count()]++
		}
		return counts
	}
	for range 10 {
		c.step()
	}
	initial := countVolumes()
	for countVolumes()[1] > 0 {
		c.step()
	}
	// A fair order would have repaired nearly all of the others too.
	if repairedCount := countVolumes()[3] - initial[3]; initial[1] < 5 || repairedCount > initial[2]/2 {
		t.Errorf("of %v volumes by live copies, %d were fully repaired before the last with one copy", initial, repairedCount)
	}
}

func TestBriefOutageMovesAndSealsNothing(t *testing.T) {
	c := newTestCluster(t, 6, 2)
	c.fill(10 << 30)
	c.runUntilIdle()
	copiedBytes, volumeCount := c.copiedBytes, len(c.State.ListRecords())
	for _, n := range slices.Repeat(c.nodes, 3) {
		n.isDown = true
		for range 20 {
			c.step()
		}
		for _, record := range c.State.ListRecords() {
			if record.State == blobapi.VolumeOpen && slices.ContainsFunc(n.disks, func(disk *testDisk) bool { return record.IsAssignedTo(disk.id) }) {
				t.Fatalf("volume %s is open on a node that is down", record.ID)
			}
		}
		n.isDown = false
		c.runUntilIdle()
	}
	if addedCount := len(c.State.ListRecords()) - volumeCount; c.copiedBytes != copiedBytes || addedCount > 3*12 {
		t.Errorf("three rolling restarts copied %d bytes and added %d volumes", c.copiedBytes-copiedBytes, addedCount)
	}
}

func TestRegistrationRefusesRolledBackAndUnmountedDisks(t *testing.T) {
	c := newTestCluster(t, 0, 0)
	register := func(id blobapi.DiskID, sequence uint64, isOnRootFilesystem bool) error {
		request := blobapi.DiskRegistration{ID: id, Session: c.logIndex + 1, Sequence: sequence, Directory: "/disk", IsOnRootFilesystem: isOnRootFilesystem}
		return c.apply(&Command{Register: &Registration{DiskRegistration: request, Node: 1}})
	}
	testutil.RequireNoError(t, register(1, 5, false))
	testutil.RequireError(t, register(2, 0, true), wire.ErrConflict)
	testutil.RequireNoError(t, register(3, 0, false))
	if !c.State.Disks[1].IsReplaced {
		t.Error("the earlier disk is not replaced")
	}
	testutil.RequireNoError(t, register(1, 5, false))
	testutil.RequireNoError(t, c.apply(&Command{Watermarks: WatermarkList{{Disk: 1, Sequence: 7}}}))
	testutil.RequireError(t, register(1, 6, false), wire.ErrStale)
	testutil.RequireError(t, register(1, 9, false), wire.ErrStale)
}

// fetchMap passes each page through JSON, and returns the bytes that it took.
func (c *testCluster) fetchMap(current *blobapi.Map) (next *blobapi.Map, encodedBytes int) {
	for hasMore := true; hasMore; {
		var update blobapi.Update
		encoded := testutil.RequireValue(json.Marshal(c.State.BuildUpdate(current.Version, c.Version, c.Nodes)))
		testutil.RequireNoError(c.t, json.Unmarshal(encoded, &update))
		current, hasMore, encodedBytes = current.ApplyUpdate(&update), update.HasMore, encodedBytes+len(encoded)
	}
	return current, encodedBytes
}

func TestPagesDeltasAndSnapshotsReproduceTheState(t *testing.T) {
	c := newTestCluster(t, 60, 12)
	c.fill(200 << 30)
	earlier, _ := c.fetchMap(new(blobapi.Map))
	c.fill(600 << 30)
	c.nodes[0].isDown, c.RepairDelay, c.copyBytesPerSecond = true, time.Second, 1
	for range 12 {
		c.step()
	}
	records := c.State.ListRecords()
	if len(records) <= maxUpdateVolumes {
		t.Fatalf("%d volumes fit in one page", len(records))
	}
	for _, start := range []*blobapi.Map{earlier, new(blobapi.Map)} {
		current, _ := c.fetchMap(start)
		for _, record := range records {
			if current.GetVolume(record.ID) != record.Volume || current.GetDisk(record.Members[0]).Node != c.State.Disks[record.Members[0]].Node ||
				slices.Contains(current.OpenVolumes, record.Volume) != (record.State == blobapi.VolumeOpen) {
				t.Fatalf("the map has %+v, expected %+v", current.GetVolume(record.ID), record.Volume)
			}
		}
	}
	recovered := *records[0]
	recovered.IsRecovered, recovered.Unmerged = true, []blobapi.DiskID{1, 2}
	testutil.RequireNoError(t, c.apply(&Command{Changes: []Record{recovered}, Sweep: &SweepProgress{LastVolume: 5}, AreReferencesKnown: true}))
	var restored State
	testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(json.Marshal(c.State)), &restored))
	if restored.Index != c.State.Index || !reflect.DeepEqual(restored.Disks, c.State.Disks) || !reflect.DeepEqual(restored.revisions.Values(), c.State.revisions.Values()) {
		t.Error("the snapshot differs from the state")
	}
	if restored.Sweep != c.State.Sweep || !restored.AreReferencesKnown {
		t.Errorf("the snapshot has Sweep = %+v and AreReferencesKnown = %t", restored.Sweep, restored.AreReferencesKnown)
	}
}

func TestFirstVolumesWaitForTheNodesThatAreStarting(t *testing.T) {
	c := newTestCluster(t, 6, 1)
	for _, n := range c.nodes {
		n.isDown = true
	}
	// The first four nodes to report lie in two zones.
	for _, index := range []int{0, 3, 1, 4, 2, 5} {
		c.nodes[index].isDown = false
		c.step()
	}
	if count := len(c.State.ListRecords()); count != len(c.nodes) {
		t.Errorf("%d volumes, expected one for each disk", count)
	}
	c.requireThreeZones()
}

// Nodes report once a second at different moments, so the disks of a zone count as down, and
// then as live, in different passes.
func TestZoneOutageOpensOneGenerationOfVolumes(t *testing.T) {
	const nodeCount, passesPerSecond = 180, 20
	c := newTestCluster(t, nodeCount, 1)
	c.runUntilIdle()
	c.stepDuration = time.Second / passesPerSecond
	runPasses := func(seconds int, isCutOff func(nodeIndex, second int) bool) {
		for pass := range seconds * passesPerSecond {
			for index, n := range c.nodes {
				n.isDown = index%passesPerSecond != pass%passesPerSecond || (index%3 == 0 && isCutOff(index, pass/passesPerSecond))
			}
			c.step()
			open := slices.DeleteFunc(c.State.ListRecords(), func(record *Record) bool { return record.State != blobapi.VolumeOpen })
			if len(open) < nodeCount*2/3 {
				t.Fatalf("%d volumes are open, expected at least %d", len(open), nodeCount*2/3)
			}
		}
	}
	runPasses(2, func(int, int) bool { return false })
	runPasses(30, func(int, int) bool { return true })
	outageCount := len(c.State.ListRecords())
	runPasses(20, func(nodeIndex, second int) bool { return second < 4*nodeIndex/nodeCount })
	// One volume for each disk of the other two zones is necessary.
	if count, limit := len(c.State.ListRecords()), nodeCount+nodeCount*2/3+nodeCount/20; count > limit {
		t.Errorf("%d volumes became %d during the outage and %d after it, expected at most %d", nodeCount, outageCount, count, limit)
	}
	for _, n := range c.nodes {
		n.isDown = false
	}
	c.stepDuration = time.Second
	c.runUntilIdle()
	c.requireThreeZones()
}
