package topology

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (c *testCluster) beginSplit(id wire.PartitionID, key wire.StorageID) *placement.Split {
	c.mustApply(Command{Splits: []SplitRequest{{Partition: id, BaseIndex: c.GetPartition(id).ModifiedIndex, Key: key}}})
	return c.GetPartition(id).Split
}

// rebuildFrom returns a rebuilt controller with which the nodes of lost have registered.
func rebuildFrom(lost *testCluster) *testCluster {
	c := newEmptyCluster(lost.t, 1)
	for index := range len(lost.Nodes) {
		c.mustApply(Command{Register: lost.describeStore(index)})
	}
	c.health = lost.health
	return c
}

func TestRebuiltControllerSkipsTheIDsOfPendingSplits(t *testing.T) {
	lost := newPlacedCluster(t, 3, 3, 1)
	pending := lost.beginSplit(0, wire.StorageID{0x80})
	c := rebuildFrom(lost)
	if c.beginSplit(0, wire.StorageID{0x40}) != nil {
		t.Fatal("a split began before its partition was found")
	}
	c.mustApply(Command{Memberships: []placement.MembershipReport{{Voters: lost.Partitions[0].Target}}})
	c.reportTargets()
	if split := c.beginSplit(0, wire.StorageID{0x40}); split.Child == pending.Child {
		t.Fatalf("both controllers gave out partition ID %d", split.Child)
	}
}

func TestRestoreFillsTheRangeOfAChildThatNoNodeHas(t *testing.T) {
	lost := newPlacedCluster(t, 3, 3, 1)
	c, lower := rebuildFrom(lost), placement.Descriptor{Range: wire.Range{End: wire.StorageID{0x80}}, Generation: 1}
	c.mustApply(Command{Memberships: []placement.MembershipReport{{Voters: lost.Partitions[0].Target, Descriptor: lower}}})
	c.reportTargets()
	if damage := AssessDamage(&c.Records, c.health); len(damage.Gaps) != 1 || !damage.MayHoldData || c.IsRejoined(getNodeID(0)) || c.beginSplit(0, wire.StorageID{0x40}) != nil {
		t.Fatalf("damage = %+v, expected a gap that stops deletions and splits", damage)
	}
	c.mustApply(Command{FillGaps: true})
	c.mustApply(Command{Create: &Creation{Incarnation: 7, Partitions: PlanCreation(&c.Records, c.health, AssessDamage(&c.Records, c.health).Lost, 1)}})
	// The lost child returns too late, and must not take the range back.
	node := c.Nodes[getNodeID(0)]
	returning := placement.StoredReplica{Partition: 1, Replica: wire.NewReplicaID(node.ID(), 1), Descriptor: placement.Descriptor{Range: wire.Range{Start: wire.StorageID{0x80}}, Generation: 1}}
	c.mustApply(Command{Replicas: &placement.ReplicaReport{Node: node.ID(), Session: node.Session, Replicas: []placement.StoredReplica{returning}}})
	if upper := c.ListPartitions()[1]; len(c.Partitions) != 2 || upper.Range != returning.Range || !upper.IsRestoring {
		t.Fatalf("%d partitions, of which the upper is %+v", len(c.Partitions), upper)
	}
}
