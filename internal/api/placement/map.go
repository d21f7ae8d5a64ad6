// Package placement tells every role where partitions live, and defines the
// messages that the controller serves.
package placement

import (
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Node describes an enrolled node.
type Node struct {
	Name    string    `json:"name"`
	Role    wire.Role `json:"role"`
	Address string    `json:"address"`
	// Zone and Host are the failure domains over which replicas are spread.
	Zone string `json:"zone,omitempty"`
	Host string `json:"host,omitempty"`
}

// ID returns the node's ID.
func (n Node) ID() wire.NodeID { return wire.NewNodeID(n.Name) }

// Assignment is the controller's decision about one partition.
type Assignment struct {
	Partition wire.PartitionID `json:"id"`
	// Incarnation changes when the Raft group is re-created empty. It may also
	// change when the controller's state is rebuilt. Compare it for equality.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Version grows with each change of Target. A replica's generation is the
	// version that introduced it.
	Version uint32 `json:"version"`
	// Target lists the voters that the group must have, at most one per node. It
	// is empty while a rebuilt controller waits for the leader's report.
	Target []wire.ReplicaID `json:"target"`
	// Outgoing lists the other replicas that keep running until the leader has
	// reported that Target is reached.
	Outgoing []wire.ReplicaID `json:"outgoing,omitempty"`
	// InitialVoters created the group. It is kept while one of them is a member.
	InitialVoters   []wire.ReplicaID `json:"initial,omitempty"`
	PreferredLeader wire.NodeID      `json:"leader"`
	// IsChanging means that the controller awaits the leader's report.
	IsChanging bool `json:"changing,omitempty"`
	// IsRestoring means that the group was re-created and must not serve users
	// until its fences and data have been restored.
	IsRestoring bool `json:"restoring,omitempty"`
}

// FindReplica returns the replica that node must run, or zero.
func (a *Assignment) FindReplica(node wire.NodeID) wire.ReplicaID {
	for replica := range a.Replicas() {
		if replica.Node() == node {
			return replica
		}
	}
	return 0
}

// Replicas iterates over Target and then Outgoing.
func (a *Assignment) Replicas() iter.Seq[wire.ReplicaID] {
	return func(yield func(wire.ReplicaID) bool) {
		for _, replicas := range [...][]wire.ReplicaID{a.Target, a.Outgoing} {
			for _, replica := range replicas {
				if !yield(replica) {
					return
				}
			}
		}
	}
}

// Partition is an immutable entry of a Map.
type Partition struct {
	Assignment
	// Nodes lists every node that holds a replica, learners and outgoing ones
	// included, with the preferred leader first. On a gateway it is empty while
	// IsRestoring is set.
	Nodes []wire.NodeID
}

func newPartition(assignment Assignment, viewer wire.Role) *Partition {
	partition := &Partition{Assignment: assignment}
	if assignment.IsRestoring && viewer == wire.RoleGateway {
		return partition
	}
	for replica := range assignment.Replicas() {
		partition.Nodes = append(partition.Nodes, replica.Node())
	}
	if index := slices.Index(partition.Nodes, assignment.PreferredLeader); index > 0 {
		partition.Nodes[0], partition.Nodes[index] = partition.Nodes[index], partition.Nodes[0]
	}
	return partition
}

// Version identifies a state of the placement.
type Version struct {
	// Epoch is random, and changes when the controller's state is rebuilt.
	Epoch uint64 `json:"epoch"`
	// Index is the controller's log index of the latest change.
	Index uint64 `json:"index"`
}

// Covers reports whether v includes every change of other.
func (v Version) Covers(other Version) bool { return v.Epoch == other.Epoch && v.Index >= other.Index }

// Map is an immutable view of the placement. A storage node's map holds only
// its own partitions.
type Map struct {
	Version     Version
	partitions  []*Partition
	placedCount int
}

var unknownPartition = &Partition{}

// GetPartitionCount returns the cluster's number of partitions. It is valid
// before the first update has arrived.
func (m *Map) GetPartitionCount() int { return len(m.partitions) }

// IsComplete reports whether the map holds every partition.
func (m *Map) IsComplete() bool { return m.placedCount == len(m.partitions) }

// GetPartition returns a partition's entry, which has no Nodes if the map lacks
// the partition. It never returns nil and does not allocate.
func (m *Map) GetPartition(id wire.PartitionID) *Partition {
	if int(id) >= len(m.partitions) || m.partitions[id] == nil {
		return unknownPartition
	}
	return m.partitions[id]
}

// ListPartitions returns the partitions that the map holds, in order.
func (m *Map) ListPartitions() []*Partition {
	partitions := make([]*Partition, 0, m.placedCount)
	for _, partition := range m.partitions {
		if partition != nil {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// applyUpdate returns the map that results from update.
func (m *Map) applyUpdate(update *Update, viewer wire.Role) *Map {
	next := &Map{Version: update.Version, partitions: make([]*Partition, len(m.partitions))}
	if !update.IsFull {
		copy(next.partitions, m.partitions)
		next.placedCount = m.placedCount
	}
	for _, assignment := range update.Assignments {
		if int(assignment.Partition) >= len(next.partitions) {
			continue
		}
		if next.partitions[assignment.Partition] == nil {
			next.placedCount++
		}
		next.partitions[assignment.Partition] = newPartition(assignment, viewer)
	}
	return next
}
