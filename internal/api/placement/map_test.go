package placement

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestMapFindsPartitionsByRange(t *testing.T) {
	// The split key shares its first 8 bytes with the start of its parent.
	splitKey := wire.StorageID{0: 0x80, 12: 1}
	watcher := NewStaticWatcher(2, Assignment{Partition: 1})
	if current := watcher.GetMap(); current.IsComplete() || current.FindPartition(wire.StorageID{0x7f}) != nil {
		t.Fatal("a map without partition 0 claims its range")
	}
	watcher.SetAssignments(
		Assignment{Partition: 0},
		Assignment{Partition: 1, Descriptor: Descriptor{Range: wire.Range{Start: wire.StorageID{0x80}, End: splitKey}, Generation: 1}},
		Assignment{Partition: 7, Descriptor: Descriptor{Range: wire.Range{Start: splitKey}, Generation: 1}},
	)
	current := watcher.GetMap()
	for user, expected := range map[wire.StorageID]wire.PartitionID{{}: 0, {0x7f, 0xff}: 0, {0x80}: 1, {0: 0x80, 15: 9}: 1, splitKey: 7, {0xff}: 7} {
		if actual := current.FindPartition(user).Partition; actual != expected {
			t.Errorf("FindPartition(%x) = %d, expected %d", user, actual, expected)
		}
	}
	if overlapping := current.ListOverlapping(wire.Range{Start: wire.StorageID{0x80}}); !current.IsComplete() || len(overlapping) != 2 {
		t.Errorf("IsComplete = %t with %d overlapping partitions, expected true with 2", current.IsComplete(), len(overlapping))
	}
}
