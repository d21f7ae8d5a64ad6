package topology

import "testing"

func TestLeadersAreBalancedWithinPreferredZone(t *testing.T) {
	c := newPlacedCluster(t, 12, 3, 240)
	c.runPlanner()
	checkLeaders := func(zone string, nodeCount int) {
		t.Helper()
		leaderCounts := map[string]int{}
		for _, partition := range c.Partitions {
			leader := c.Nodes[partition.PreferredLeader]
			if leaderCounts[leader.Name]++; leader.Zone != zone {
				t.Fatalf("partition %d is led from %s, expected %s", partition.Partition, leader.Zone, zone)
			}
		}
		for name, leaderCount := range leaderCounts {
			if meanCount := len(c.Partitions) / nodeCount; leaderCount > meanCount*5/4 {
				t.Errorf("%s leads %d partitions, expected about %d", name, leaderCount, meanCount)
			}
		}
	}
	c.demand.PreferredZone = "zone-1"
	if copyCount := c.runPlanner(); copyCount != 0 {
		t.Errorf("the preference copied %d replicas, expected 0", copyCount)
	}
	checkLeaders("zone-1", 4)

	c.mustApply(Command{Drain: &Drain{Name: formatNodeName(1), IsDraining: true}})
	c.runPlanner()
	checkLeaders("zone-1", 3)
}

func TestPreferredZoneWithoutReplicasChangesNothing(t *testing.T) {
	c := newPlacedCluster(t, 6, 3, 64)
	c.runPlanner()
	c.demand.PreferredZone = "key-nodes-only"
	if moves := c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode); len(moves) != 0 {
		t.Fatalf("moves = %v, expected none", moves)
	}
}
