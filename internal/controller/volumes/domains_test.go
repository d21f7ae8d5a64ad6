package volumes

import (
	"maps"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestVolumeCountsByNodesFollowTheRecordsDuringADrain(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	c.fill(4 << 30)
	c.runUntilIdle()
	if err := c.apply(&Command{Drain: &DiskDrain{Disk: c.nodes[2].disks[0].id, IsDraining: true}}); err != nil {
		t.Fatal(err)
	}
	hasSeenMove := false
	for range 300 {
		expected := map[[blobapi.ReplicaCount]wire.NodeID]int{}
		for _, record := range c.State.ListRecords() {
			var nodes [blobapi.ReplicaCount]wire.NodeID
			for slot, member := range record.Members {
				nodes[slot] = c.State.Disks[member].Node
			}
			if slices.Sort(nodes[:]); record.State != blobapi.VolumeRetired {
				expected[nodes]++
			}
			hasSeenMove = hasSeenMove || record.Incoming != 0
		}
		if actual := c.assess().VolumeCountsByNodes; !maps.Equal(actual, expected) {
			t.Fatalf("VolumeCountsByNodes = %v, expected %v", actual, expected)
		}
		c.step()
	}
	if !hasSeenMove {
		t.Error("the drain moved no volume")
	}
}
