package topology

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// describeStore returns the registration of a restart with an intact disk.
func (c *testCluster) describeStore(index int) *placement.Registration {
	node := c.Nodes[getNodeID(index)]
	registration := &placement.Registration{
		Node: node.Node, Store: node.Store.ID, Session: node.Session + 1000, Position: node.Store.Watermark,
		Replicas: map[wire.PartitionID]wire.ReplicaID{},
	}
	for _, partition := range c.Partitions {
		if replica := partition.FindReplica(node.ID()); replica != 0 {
			registration.Replicas[partition.Partition] = replica
		}
	}
	return registration
}

func (c *testCluster) expectError(command Command, expected error) {
	c.t.Helper()
	before := c.Clone()
	if err := c.apply(command); !errors.Is(err, expected) {
		c.t.Fatalf("error = %v, expected %v", err, expected)
	}
	if !reflect.DeepEqual(before, &c.Records) {
		c.t.Fatal("a refused command changed the records")
	}
}

func TestWatermarkDetectsRollback(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 4)
	watermark := wal.Position{BootCount: 3, Sequence: 100}
	c.mustApply(Command{Watermarks: []Watermark{{Node: getNodeID(0), Session: c.Nodes[getNodeID(0)].Session, Position: watermark}}})
	registration := c.describeStore(0)
	for _, registration.Position = range []wal.Position{{}, {BootCount: 3, Sequence: 99}, {BootCount: 2, Sequence: 100}} {
		c.expectError(Command{Register: registration}, wire.ErrStale)
	}
	registration.Position, registration.Store = watermark, 999
	c.expectError(Command{Register: registration}, wire.ErrStale)
	version := c.Version
	if c.mustApply(Command{Register: c.describeStore(0)}); c.Version != version {
		t.Fatal("a restart with an intact disk changed the placement")
	}
}

func TestEmptyStoreNeverReusesReplicaID(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 1)
	node := c.Nodes[getNodeID(0)].Node
	used := []wire.ReplicaID{0}
	for range 2 * maxLostReplicaCount {
		used = append(used, c.Partitions[0].FindReplica(node.ID()))
		c.registerEmptyStore(node)
		if replica := c.Partitions[0].FindReplica(node.ID()); slices.Contains(used, replica) || c.IsRejoined(node.ID()) {
			t.Fatalf("replica = %s after %v, rejoined = %t", replica, used, c.IsRejoined(node.ID()))
		}
	}
	if c.reportTargets(); !c.IsRejoined(node.ID()) {
		t.Fatal("the node has not rejoined after the leader's report")
	}
}

func TestStoresReturnAfterStartOnWrongMounts(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 1)
	original := c.Partitions[0].Target
	registrations := []*placement.Registration{c.describeStore(0), c.describeStore(1), c.describeStore(2)}
	for _, registration := range registrations {
		c.registerEmptyStore(registration.Node)
	}
	if damage := AssessDamage(&c.Records, c.health); len(damage.Lost) != 1 || damage.MayHoldData {
		t.Fatalf("damage = %+v, expected one partition without remaining replicas", damage)
	}
	c.mustApply(Command{Register: registrations[0]})
	if damage := AssessDamage(&c.Records, c.health); !damage.MayHoldData {
		t.Fatalf("damage = %+v, expected a remaining replica", damage)
	}
	c.mustApply(Command{Register: registrations[1]})
	c.mustApply(Command{Register: registrations[2]})
	if target := c.Partitions[0].Target; !slices.Equal(target, original) {
		t.Fatalf("target = %v, expected %v", target, original)
	}
}

func TestOutdatedMoveAndReportAreIgnored(t *testing.T) {
	c := newPlacedCluster(t, 3, 1, 1)
	c.addNodes(1, 1)
	c.mustApply(Command{Drain: &Drain{Name: formatNodeName(0), IsDraining: true}})
	moves := c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)
	c.mustApply(Command{Moves: moves})
	report := placement.MembershipReport{Version: c.Partitions[0].Version, Voters: c.Partitions[0].Target}
	c.registerEmptyStore(c.Nodes[getNodeID(3)].Node)
	c.expectError(Command{Moves: moves}, nil)
	c.expectError(Command{Memberships: []placement.MembershipReport{report}}, nil)
	if c.Partitions[0].FindReplica(getNodeID(0)) == 0 {
		t.Fatal("the outgoing replica was released before its successor is a voter")
	}
}

func TestMembershipRefusals(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 4)
	c.expectError(Command{Drain: &Drain{Name: formatNodeName(0), IsDraining: true}}, wire.ErrConflict)
	c.expectError(Command{Remove: "unknown"}, wire.ErrNotFound)
	c.expectError(Command{Admit: &placement.Node{Name: formatNodeName(0), Role: wire.RoleGateway}}, wire.ErrConflict)
	foreign := c.describeStore(0)
	foreign.Node.Name = "foreign"
	c.expectError(Command{Register: foreign}, wire.ErrConflict)
	c.mustApply(Command{Remove: formatNodeName(0)})
	c.expectError(Command{Admit: &c.describeStore(0).Node}, wire.ErrDenied)
	c.expectError(Command{Register: c.describeStore(0)}, wire.ErrDenied)
}

func TestRebuildAdoptsReportedVoters(t *testing.T) {
	lost := newPlacedCluster(t, 3, 3, 1)
	voters := lost.Partitions[0].Target
	for _, isLateDiskIntact := range []bool{true, false} {
		c := newEmptyCluster(t, 1)
		c.mustApply(Command{Register: lost.describeStore(0)})
		c.mustApply(Command{Register: lost.describeStore(1)})
		c.expectError(Command{Create: &Creation{Partitions: PlanCreation(&c.Records, lost.health, c.Partitions, 1)}}, nil)
		c.mustApply(Command{Memberships: []placement.MembershipReport{{Voters: voters}}})
		late := lost.describeStore(2)
		if !isLateDiskIntact {
			late.Replicas = nil
		}
		c.mustApply(Command{Register: late})
		if target := c.Partitions[0].Target; len(target) != ReplicaCount || slices.Equal(target, voters) != isLateDiskIntact {
			t.Fatalf("intact disk %t: target = %v, voters were %v", isLateDiskIntact, target, voters)
		}
	}
}

func TestRebuildReleasesReplicaOfEarlierIncarnation(t *testing.T) {
	lost := newPlacedCluster(t, 3, 3, 1)
	oldStore := lost.describeStore(0)
	lost.recreatePartitions(1 << 40)
	voters := lost.Partitions[0].Target
	c := newEmptyCluster(t, 1)
	for _, store := range []*placement.Registration{oldStore, lost.describeStore(1), lost.describeStore(2)} {
		c.mustApply(Command{Register: store})
	}
	c.mustApply(Command{Memberships: []placement.MembershipReport{{Voters: voters, Members: voters}}})
	if replica := c.Partitions[0].FindReplica(getNodeID(0)); replica.Generation() <= voters[0].Generation() {
		t.Fatalf("the node with the old store runs replica %s, expected a newer one than %v", replica, voters)
	}
}

func (c *testCluster) recreatePartitions(originIndex uint64) {
	moves := PlanCreation(&c.Records, c.health, c.Partitions, 1)
	c.mustApply(Command{Create: &Creation{Incarnation: placement.NewIncarnation(1, c.nextIndex), OriginIndex: originIndex, Partitions: moves}})
}

func TestOriginIndexGrowsAlthoughTheClockWentBack(t *testing.T) {
	const firstIndex = 1 << 40
	c := newPlacedCluster(t, 3, 3, 1)
	c.recreatePartitions(firstIndex)
	survivor := Survivor{BaseIndex: c.Partitions[0].ModifiedIndex, Node: getNodeID(0)}
	c.mustApply(Command{Recover: &Recovery{Incarnation: placement.NewIncarnation(1, c.nextIndex), Survivors: []Survivor{survivor}}})
	c.recreatePartitions(firstIndex - 1)
	if actual, expected := c.Partitions[0].OriginIndex, uint64(firstIndex+2*placement.IncarnationIndexGap); actual != expected {
		t.Fatalf("origin index = %d, expected %d", actual, expected)
	}
}

func TestUpdatesAreScopedDeltas(t *testing.T) {
	c := newPlacedCluster(t, 90, 3, 900)
	if update := c.BuildUpdate(getNodeID(0), wire.RoleStorage, placement.Version{}); len(update.Assignments) != 30 || len(update.Nodes) > 2*maxCopysetsPerNode+1 {
		t.Fatalf("a storage node got %d assignments and %d nodes", len(update.Assignments), len(update.Nodes))
	}
	before := c.Version
	c.registerEmptyStore(c.Nodes[getNodeID(0)].Node)
	if update := c.BuildUpdate(1, wire.RoleGateway, before); update.IsFull || len(update.Assignments) != 30 {
		t.Fatalf("a gateway got %d assignments, expected the 30 that changed", len(update.Assignments))
	}
	notifiedCount := 0
	for id := range c.Nodes {
		if !before.Covers(c.GetViewVersion(id)) {
			notifiedCount++
		}
	}
	if notifiedCount < ReplicaCount || notifiedCount > 2*maxCopysetsPerNode+1 {
		t.Fatalf("%d storage nodes must fetch, expected only the node and its peers", notifiedCount)
	}
	if update := c.BuildUpdate(1, wire.RoleGateway, placement.Version{HistoryID: 7, Index: 1 << 40}); !update.IsFull || len(update.Assignments) != 900 {
		t.Fatalf("a watcher of another history got %d assignments, expected all", len(update.Assignments))
	}
}

func TestRestoredStateEqualsOriginal(t *testing.T) {
	c := newPlacedCluster(t, 6, 3, 32)
	c.registerEmptyStore(c.Nodes[getNodeID(0)].Node)
	var records Records
	if encoded, err := json.Marshal(c.Clone()); err != nil || json.Unmarshal(encoded, &records) != nil {
		t.Fatalf("encode or decode records: %v", err)
	}
	restored := RestoreState(&records, len(records.Partitions))
	if !reflect.DeepEqual(restored.partitionsByNode, c.partitionsByNode) || !reflect.DeepEqual(restored.lostCounts, c.lostCounts) || restored.unplacedCount != 0 {
		t.Fatal("the indexes of the restored state differ")
	}
}

func TestVoterThatARebuiltStateHasNeverSeenCanBeRemoved(t *testing.T) {
	lost := newPlacedCluster(t, 3, 3, 1)
	c := newEmptyCluster(t, 1)
	c.mustApply(Command{Register: lost.describeStore(0)})
	c.mustApply(Command{Register: lost.describeStore(1)})
	c.mustApply(Command{Memberships: []placement.MembershipReport{{Voters: lost.Partitions[0].Target}}})
	c.expectError(Command{Remove: "misspelled"}, wire.ErrNotFound)
	c.mustApply(Command{Remove: formatNodeName(2)})
	c.expectError(Command{Register: lost.describeStore(2)}, wire.ErrDenied)
}
