package topology

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestMinIncarnationsOnlyRise(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 2)
	if minimums := MinIncarnations(nil).RaiseTo(c.Partitions, ReplicaCount); minimums != nil {
		t.Fatalf("minimums = %v, expected none before a restore", minimums)
	}
	c.recreatePartitions(1 << 40)
	restored, restoredOrder := MinIncarnations(nil).RaiseTo(c.Partitions, ReplicaCount), c.Partitions[0].Incarnation
	if expected := (MinIncarnations{{Order: restoredOrder}}); !slices.Equal(restored, expected) {
		t.Fatalf("minimums = %v, expected %v", restored, expected)
	}
	survivor := Survivor{Partition: 1, BaseIndex: c.Partitions[1].ModifiedIndex, Node: getNodeID(0)}
	c.mustApply(Command{Recover: &Recovery{Incarnation: placement.NewIncarnation(1, c.nextIndex), Survivors: []Survivor{survivor}}})
	for name, partitions := range map[string][]*Partition{"unfinished recovery": c.Partitions, "rebuilt records": NewState(2).Partitions} {
		if minimums := restored.RaiseTo(partitions, ReplicaCount); !slices.Equal(minimums, restored) {
			t.Errorf("%s: minimums = %v, expected %v", name, minimums, restored)
		}
	}
	c.mustApply(Command{FinishRecovery: map[wire.PartitionID]wire.ReplicaID{1: c.Partitions[1].RecoveredReplica}})
	recovered := restored.RaiseTo(c.Partitions, ReplicaCount)
	for stored, expected := range map[placement.RangeIncarnation]bool{
		{Range: c.Partitions[0].Range}:                                     true,
		{Range: c.Partitions[1].Range, Order: restoredOrder}:               true,
		{Range: c.Partitions[1].Range, Order: c.Partitions[1].Incarnation}: false,
		// This replica has yet to apply the split of the two ranges.
		{Order: restoredOrder}: false,
	} {
		if recovered.Supersedes(stored) != expected {
			t.Errorf("Supersedes(%v) = %t with minimums %v", stored, !expected, recovered)
		}
	}
}

// Rebuilt records learn of no superseded replica, so each restore here starts from an empty record.
func TestRestoreAfterKeyServiceRecoveryReusesNoReplicaID(t *testing.T) {
	restorePartition := func(keyIncarnation, originIndex uint64) (generation uint32) {
		c := newEmptyCluster(t, 1)
		c.addNodes(3, 3)
		moves := PlanCreation(&c.Records, c.health, c.Partitions, 1)
		c.mustApply(Command{Create: &Creation{Incarnation: placement.NewIncarnation(keyIncarnation, c.nextIndex), OriginIndex: originIndex, Partitions: moves}})
		return c.Partitions[0].Target[0].Generation()
	}
	var previous uint32
	for _, keyIncarnation := range []uint64{1, 2, 3, 1 << 19} {
		generation := restorePartition(keyIncarnation, 1<<40)
		if generation <= previous || generation > wire.MaxGeneration/2 {
			t.Errorf("key incarnation %d: generation = %d, expected %d to %d", keyIncarnation, generation, previous+1, wire.MaxGeneration/2)
		}
		previous = generation
	}
	if generation := restorePartition(3, 0); generation != generationMargin {
		t.Errorf("generation = %d without an origin index, expected %d as in release 0.4.0", generation, generationMargin)
	}
}

// Rebuilt records may know only a survivor from before an earlier recovery, so each recovery here starts from the first placement.
func TestRecoveryAfterKeyServiceRecoveryReusesNoReplicaID(t *testing.T) {
	recoverPartition := func(keyIncarnation uint64, usesGenerationRange bool) wire.ReplicaID {
		c := newPlacedCluster(t, 3, 3, 1)
		survivors := []Survivor{{BaseIndex: c.Partitions[0].ModifiedIndex, Node: getNodeID(0)}}
		c.mustApply(Command{Recover: &Recovery{Incarnation: placement.NewIncarnation(keyIncarnation, c.nextIndex), Survivors: survivors, UsesGenerationRange: usesGenerationRange}})
		return c.Partitions[0].RecoveredReplica
	}
	first := recoverPartition(1, true)
	if second := recoverPartition(2, true); second.Generation() < first.Generation()+generationMargin {
		t.Errorf("replica = %s, expected a generation far above that of %s", second, first)
	}
	if second := recoverPartition(2, false); second != first {
		t.Errorf("replica = %s without UsesGenerationRange, expected %s as in release 0.4.0", second, first)
	}
}

func TestUnarchivedIncarnationRunsOnlyInTheNextKeyIncarnation(t *testing.T) {
	archivedOrder := placement.NewIncarnation(1, 100)
	minimums := MinIncarnations{{Order: archivedOrder}}
	for _, c := range []struct {
		order, keyIncarnation uint64
		isExpected            bool
	}{
		{0, 2, false},
		{archivedOrder, 2, true},
		{archivedOrder, 9, true},
		{placement.NewIncarnation(1, 1000), 2, true},
		{placement.NewIncarnation(1, 1000), 3, false},
		{placement.NewIncarnation(2, 1), 3, true},
	} {
		if minimums.Permits(placement.RangeIncarnation{Order: c.order}, c.keyIncarnation) != c.isExpected {
			t.Errorf("Permits(%x) = %t in key incarnation %d, expected %t", c.order, !c.isExpected, c.keyIncarnation, c.isExpected)
		}
	}
}
