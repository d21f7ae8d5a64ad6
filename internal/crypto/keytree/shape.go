package keytree

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxFanoutBits = 8
	maxPathBits   = 24
)

// Shape is the geometry of a tree. It cannot change after genesis.
type Shape struct {
	// FanoutBits is the base-2 logarithm of an interior node's child count.
	FanoutBits uint8
	// Depth is the number of levels below the root. The nodes of the last
	// level are leaves, which wrap any number of user keys.
	Depth uint8
}

// DefaultShape has 2^22 leaves: 9.5 users per leaf at 40 million users. Clusters
// that were created with fan-out 16 and depth 5 keep that shape. See
// journal/removal-cost.md.
var DefaultShape = Shape{FanoutBits: 2, Depth: 11}

// EstimateRemovalBytes returns the mean size that a subject adds to a rotation of
// a few hundred subjects, in a tree of userCount users that has every node.
func (s Shape) EstimateRemovalBytes(userCount uint64) int {
	const sharedPathBits = 8
	unsharedLevelCount := max(1, int(s.Depth)-sharedPathBits/int(s.FanoutBits))
	return subjectBytes + unsharedLevelCount<<s.FanoutBits*nodeEntryBytes + int(userCount>>s.pathBits())*userEntryBytes
}

// NodeIndex numbers the nodes of a tree in breadth-first order.
type NodeIndex uint32

const rootNodeIndex NodeIndex = 0

func (s Shape) validate() error {
	if s.FanoutBits == 0 || s.FanoutBits > maxFanoutBits || s.Depth == 0 || s.pathBits() > maxPathBits {
		return fmt.Errorf("shape %+v needs 1 to %d fan-out bits and 1 to %d path bits: %w",
			s, maxFanoutBits, maxPathBits, wire.ErrInvalid)
	}
	return nil
}

func (s Shape) pathBits() int { return int(s.FanoutBits) * int(s.Depth) }

func (s Shape) firstNodeIndex(level uint8) NodeIndex {
	return NodeIndex((uint64(1)<<(s.FanoutBits*level) - 1) / (uint64(1)<<s.FanoutBits - 1))
}

func (s Shape) interiorCount() int { return int(s.firstNodeIndex(s.Depth)) }

func (s Shape) nodeCount() int { return int(s.firstNodeIndex(s.Depth + 1)) }

// locateInParent returns the parent of a non-root node and its index there.
func (s Shape) locateInParent(nodeIndex NodeIndex) (parent NodeIndex, childIndex byte) {
	return (nodeIndex - 1) >> s.FanoutBits, byte((nodeIndex - 1) & (1<<s.FanoutBits - 1))
}

func (s Shape) locateChild(parent NodeIndex, childIndex byte) NodeIndex {
	return parent<<s.FanoutBits + 1 + NodeIndex(childIndex)
}

// locateAncestor returns the node at level on the path of subject.
func (s Shape) locateAncestor(subject wire.Subject, level uint8) NodeIndex {
	return s.firstNodeIndex(level) + NodeIndex(binary.BigEndian.Uint32(subject[:])>>(32-s.FanoutBits*level))
}

func (s Shape) locateLeaf(subject wire.Subject) NodeIndex { return s.locateAncestor(subject, s.Depth) }

// groupByAncestor splits sorted subjects by their node at level.
func (s Shape) groupByAncestor(subjects []wire.Subject, level uint8) iter.Seq2[NodeIndex, []wire.Subject] {
	return groupByNodeIndex(subjects, func(subject *wire.Subject) NodeIndex { return s.locateAncestor(*subject, level) })
}

// groupByNodeIndex splits values into the runs for which locate returns one node index.
func groupByNodeIndex[T any](values []T, locate func(*T) NodeIndex) iter.Seq2[NodeIndex, []T] {
	return func(yield func(NodeIndex, []T) bool) {
		for start, end := 0, 1; start < len(values); start, end = end, end+1 {
			nodeIndex := locate(&values[start])
			for end < len(values) && locate(&values[end]) == nodeIndex {
				end++
			}
			if !yield(nodeIndex, values[start:end]) {
				return
			}
		}
	}
}
