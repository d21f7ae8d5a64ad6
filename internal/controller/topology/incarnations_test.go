package topology

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestMinIncarnationsOnlyRise(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 2)
	if minimums := MinIncarnations(nil).RaiseTo(c.Partitions); minimums != nil {
		t.Fatalf("minimums = %v, expected none before a restore", minimums)
	}
	c.recreatePartitions(1 << 40)
	restored, restoredOrder := MinIncarnations(nil).RaiseTo(c.Partitions), c.Partitions[0].Incarnation
	if expected := (MinIncarnations{{Order: restoredOrder}}); !slices.Equal(restored, expected) {
		t.Fatalf("minimums = %v, expected %v", restored, expected)
	}
	survivor := Survivor{Partition: 1, BaseIndex: c.Partitions[1].ModifiedIndex, Node: getNodeID(0)}
	c.mustApply(Command{Recover: &Recovery{Incarnation: placement.NewIncarnation(1, c.nextIndex), Survivors: []Survivor{survivor}}})
	for name, partitions := range map[string][]*Partition{"unfinished recovery": c.Partitions, "rebuilt records": NewState(2).Partitions} {
		if minimums := restored.RaiseTo(partitions); !slices.Equal(minimums, restored) {
			t.Errorf("%s: minimums = %v, expected %v", name, minimums, restored)
		}
	}
	c.mustApply(Command{FinishRecovery: map[wire.PartitionID]wire.ReplicaID{1: c.Partitions[1].RecoveredReplica}})
	recovered := restored.RaiseTo(c.Partitions)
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
