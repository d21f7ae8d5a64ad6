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

// Descriptor says which users a partition holds. A split keeps the start of the
// range and moves the upper part to a new partition, so a range only shrinks.
type Descriptor struct {
	Range wire.Range `json:"range"`
	// Generation counts the splits that led to the range. Of two descriptors that
	// overlap, the one with the higher generation is the newer.
	Generation uint32 `json:"generation,omitempty"`
}

// Assignment is the controller's decision about one partition.
type Assignment struct {
	Partition wire.PartitionID `json:"id"`
	// Descriptor may lag behind the group's own by a split that was not reported yet.
	Descriptor
	// Incarnation changes when the Raft group is re-created or recovered; see
	// GetIncarnationOrder. A rebuilt controller has zero until the leader has reported.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// OriginIndex, unless zero, is the log index at which InitialVoters re-create the group. After a
	// recovery it is a lower bound of the group's indexes. It needs wire.ClusterVersion4.
	OriginIndex uint64 `json:"origin_index,omitempty"`
	// GraceEnd, unless zero, is the Unix time before which no default lifecycle rule expires a version. The restore that
	// re-created the group may have lost a bucket's own rules. It needs wire.ClusterVersion6.
	GraceEnd int64 `json:"grace_end,omitempty"`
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
	// IsFilling means that the group was re-created at wire.ClusterVersion3 or later, and
	// serves only the users that a restore has completed.
	IsFilling bool `json:"filling,omitempty"`
	// IsRecovering means that the group was recovered at wire.ClusterVersion3 or later, and
	// refuses gateways until storageapi.CommandFinishRecovery.
	IsRecovering bool `json:"recovering,omitempty"`
	// HasMissingReplicas means that replicas of an earlier incarnation may still return, so
	// the group keeps unknown chunks until storageapi.CommandAbandonReplicas.
	HasMissingReplicas bool `json:"missing_replicas,omitempty"`
	// HasReturnedReplicas means that a ReturnedReplica may refer to chunks that the
	// group does not know, so none of those may be swept.
	HasReturnedReplicas bool `json:"returned,omitempty"`
	// Split, unless nil, is a split that the group must apply, or has applied without
	// the controller knowing yet.
	Split *Split `json:"split,omitempty"`
	// RecoveredReplica, unless zero, starts this incarnation from the data of an
	// earlier one that survives on its node. It implies IsRestoring.
	RecoveredReplica wire.ReplicaID `json:"recovered,omitempty"`
}

// Split moves the upper part of a partition's range to a new partition, which
// starts with the replicas of its parent.
type Split struct {
	Child wire.PartitionID `json:"child"`
	// Range is that of the child.
	Range wire.Range `json:"range"`
}

// DescribeChild returns the assignment of the child of a.Split.
func (a *Assignment) DescribeChild() Assignment {
	child := *a
	child.Partition, child.Descriptor = a.Split.Child, Descriptor{Range: a.Split.Range, Generation: a.Generation + 1}
	child.Split, child.InitialVoters = nil, nil
	return child
}

// SetInitialRange gives a partition that never split its range, which records
// and updates of cluster version 1 omit.
func (a *Assignment) SetInitialRange(initialPartitionCount int) {
	if a.Generation == 0 {
		a.Range = wire.GetInitialRange(a.Partition, initialPartitionCount)
	}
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
	// HistoryID is random, and changes when the controller's state is rebuilt.
	HistoryID uint64 `json:"epoch"`
	// Index is the controller's log index of the latest change.
	Index uint64 `json:"index"`
}

// Covers reports whether v includes every change of other.
func (v Version) Covers(other Version) bool {
	return v.HistoryID == other.HistoryID && v.Index >= other.Index
}
