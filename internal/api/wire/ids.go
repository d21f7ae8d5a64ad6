// Package wire holds what every role must agree on to exchange messages:
// identifiers, error classes, method ranges and the binary encoding.
package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
)

const (
	nodeIDBits     = 40
	generationBits = 64 - nodeIDBits

	// MaxGeneration is the largest generation that a ReplicaID can hold.
	MaxGeneration = 1<<generationBits - 1
)

// NodeID identifies a node. It is derived from the node's name, so it survives
// the loss of the node's disk. The zero value means no node.
type NodeID uint64

// NewNodeID returns the ID of the node called name.
func NewNodeID(name string) NodeID {
	digest := sha256.Sum256([]byte("shredstore node v1\x00" + name))
	// The top bit stays clear because Raft reserves the largest replica IDs.
	return max(NodeID(binary.BigEndian.Uint64(digest[:])>>(generationBits+1)), 1)
}

func (id NodeID) String() string { return fmt.Sprintf("%010x", uint64(id)) }

// ReplicaID is a Raft member ID. A node that rejoins a group takes a new
// generation, so a replica ID never refers to two different logs.
type ReplicaID uint64

// NewReplicaID returns the replica ID of node at generation.
func NewReplicaID(node NodeID, generation uint32) ReplicaID {
	if generation > MaxGeneration {
		panic(fmt.Sprintf("generation %d exceeds MaxGeneration %d", generation, MaxGeneration))
	}
	return ReplicaID(uint64(node)<<generationBits | uint64(generation))
}

// Node returns the node that hosts the replica.
func (id ReplicaID) Node() NodeID { return NodeID(id >> generationBits) }

// Generation returns the generation passed to NewReplicaID.
func (id ReplicaID) Generation() uint32 { return uint32(id & MaxGeneration) }

func (id ReplicaID) String() string { return fmt.Sprintf("%s/%d", id.Node(), id.Generation()) }

// GroupID identifies a Raft group.
type GroupID uint32

// The Raft groups that run on key nodes.
const (
	KeyServiceGroup GroupID = 1
	ControllerGroup GroupID = 2

	firstPartitionGroup GroupID = 16
)

// Partition returns the partition that the group replicates, if it has one.
func (id GroupID) Partition() (PartitionID, bool) {
	if id < firstPartitionGroup {
		return 0, false
	}
	return PartitionID(id - firstPartitionGroup), true
}

// PartitionID names a partition. It is never reused, and says nothing about the order of ranges.
type PartitionID uint32

// Group returns the Raft group that replicates the partition.
func (id PartitionID) Group() GroupID { return firstPartitionGroup + GroupID(id) }

// StorageID names a user on storage nodes. It is derived from the user key.
type StorageID [16]byte

// Partition returns the partition that held id when a cluster of partitionCount was created.
func (id StorageID) Partition(partitionCount int) PartitionID {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(id[:]), uint64(partitionCount))
	return PartitionID(index)
}

// Subject names a user in the key service: SHA-256(salt || user ID).
type Subject [32]byte

// ClusterID is the random identifier that a cluster receives at creation.
type ClusterID [16]byte

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes id in hexadecimal.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText decodes the output of MarshalText.
func (id *ClusterID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("cluster ID %q is not %d hexadecimal digits: %w", text, 2*len(id), ErrInvalid)
	}
	*id = ClusterID(decoded)
	return nil
}
