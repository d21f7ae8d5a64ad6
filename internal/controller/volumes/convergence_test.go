package volumes

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// changeLeader discards everything that is not replicated.
func (c *testCluster) changeLeader() {
	c.tracker, c.ListeningSince = NewTracker(c.tracker.random), c.now
}

// returnReplica makes disk the only holder of a volume that is retired or unknown.
func (c *testCluster) returnReplica(disk *testDisk, isRetired bool) blobapi.VolumeID {
	record := Record{Volume: blobapi.Volume{ID: blobapi.VolumeID(c.tracker.random.Uint64())}}
	if isRetired {
		testutil.RequireNoError(c.t, c.apply(&Command{Changes: []Record{record.BuildRetirement()}}))
	}
	c.sizes[record.ID] = 1 << 20
	disk.setReplica(c.describeReplica(record.ID))
	return record.ID
}

func TestRelearnedVolumeWaitsOnlyAfterARebuildAndOnlyOnce(t *testing.T) {
	for name, isRetired := range map[string]bool{"rebuilt controller": false, "retired volume": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 2)
			c.MayLackDisks = !isRetired
			id := c.returnReplica(c.nodes[0].disks[0], isRetired)
			c.runSteps(int(relearnDelay/c.stepDuration) + 2)
			c.changeLeader()
			expectedDelay := c.RepairDelay
			if isRetired {
				expectedDelay = 0
			}
			if duration := c.runUntilRepaired(); duration < expectedDelay || duration > expectedDelay+15*time.Second {
				t.Errorf("repair duration = %s, expected at most 15s more than %s", duration, expectedDelay)
			}
			if members := c.State.GetRecord(id).ListMembers(); len(members) != blobapi.ReplicaCount {
				t.Errorf("members = %v, expected %d", members, blobapi.ReplicaCount)
			}
		})
	}
}

func TestOpenVolumeWhoseChunksWereDeletedBeforeTheThirdCopyIsRepaired(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.runUntilIdle()
	record := c.State.ListRecords()[0]
	c.disks[record.Members[2]].node.isDown = true
	for _, chunkCount := range []uint64{1, 0} {
		for _, member := range record.Members[:2] {
			c.disks[member].setReplica(blobapi.ReplicaReport{Volume: record.ID, ChunkCount: chunkCount, HasChunkFile: true})
		}
		c.runSteps(2)
	}
	c.disks[record.Members[2]].node.isDown = false
	c.runSteps(15)
	if counts := c.assess().Counts; counts.UnderReplicated > 0 {
		t.Errorf("counts = %+v, expected no under-replicated volume", counts)
	}
}

func (c *testCluster) injectRandomEvent(random *rand.Rand) {
	n := c.nodes[random.IntN(len(c.nodes))]
	node, diskIndex := c.Nodes[n.id], random.IntN(len(n.disks))
	disk, isFaulty := n.disks[diskIndex], random.IntN(3) == 0
	switch random.IntN(12) {
	case 0:
		n.isDown = isFaulty
	case 1:
		disk.isFailed = isFaulty
	case 2:
		disk.isFull = isFaulty
	case 3:
		disk.copyProblem = map[bool]string{true: "no source answers"}[isFaulty]
	case 4:
		node.IsDraining = isFaulty
	case 5:
		node.Host = fmt.Sprint(node.Zone, random.IntN(3))
	case 6:
		n.disks[diskIndex] = c.registerDisk(n, diskIndex)
	case 7:
		n.stream = 0
	case 8:
		c.changeLeader()
	case 9:
		c.returnReplica(disk, isFaulty)
	default:
		for _, record := range c.State.ListRecords() {
			sizeBytes := uint64(random.IntN(3)) * minVolumeBytes / 2
			isPossible := record.State == blobapi.VolumeOpen || sizeBytes < c.sizes[record.ID]
			if isPossible && sizeBytes > 0 && random.IntN(3) == 0 && len(record.ListMembers()) == blobapi.ReplicaCount {
				c.resizeVolume(record, sizeBytes)
			}
		}
	}
	c.Nodes[n.id] = node
}

// requireCompleteAssessment checks that a pass over all volumes finds no more than one over the
// active ones, and that each under-replicated volume has a reason.
func (c *testCluster) requireCompleteAssessment() {
	c.t.Helper()
	counts := c.assess().Counts
	active := slices.Sorted(maps.Keys(c.tracker.active))
	for _, id := range slices.Sorted(maps.Keys(c.tracker.volumes)) {
		c.tracker.getActiveTrack(id)
	}
	if expected := c.assess().Counts; counts != expected {
		c.t.Fatalf("counts = %+v, expected those of a full pass, %+v", counts, expected)
	}
	for id := range c.tracker.active {
		if !slices.Contains(active, id) {
			c.t.Fatalf("only a full pass visits volume %+v", c.State.GetRecord(id))
		}
	}
	waitingCount := counts.RepairDeferred + counts.WithoutDestination + counts.AwaitingDisks + counts.RepairQueued + counts.Synchronizing
	if counts.UnderReplicated > counts.Moving+waitingCount {
		c.t.Fatalf("counts = %+v, expected a reason for each under-replicated volume", counts)
	}
}

func TestRandomFaultsHideNoVolumeFromThePlanner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newTestCluster(t, 3+random.IntN(5), 1+random.IntN(2))
			c.RepairDelay, c.MayLackDisks, c.copyBytesPerSecond = 20*time.Second, seed%2 == 0, 4*minVolumeBytes
			for range 100 {
				c.injectRandomEvent(random)
				c.runSteps(random.IntN(1 << random.IntN(6)))
				c.requireCompleteAssessment()
			}
			for _, n := range c.nodes {
				node := c.Nodes[n.id]
				node.IsDraining, n.isDown, n.stream = false, false, 0
				c.Nodes[n.id] = node
				for _, disk := range n.disks {
					disk.isFailed, disk.isFull, disk.copyProblem = false, false, ""
				}
			}
			c.runSteps(int(2 * c.RepairDelay / c.stepDuration))
			if counts := c.assess().Counts; counts.UnderReplicated > 0 {
				t.Errorf("two repair delays after the last fault, counts = %+v", counts)
			}
		})
	}
}

func TestHolderOfAVolumeWithoutMembersIsNotSafeToStop(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	c.runUntilIdle()
	id := c.returnReplica(c.nodes[0].disks[0], false)
	c.runSteps(2)
	if record := c.State.GetRecord(id); record != nil {
		t.Fatalf("record = %+v, expected none yet", record)
	}
	if reason := c.assess().CheckSafeToStop([]wire.NodeID{c.nodes[0].id}); reason == "" {
		t.Error("the only holder of a volume is safe to stop")
	}
	if reason := c.assess().CheckSafeToStop([]wire.NodeID{c.nodes[1].id}); reason != "" {
		t.Errorf("reason for another node = %q, expected none", reason)
	}
}
