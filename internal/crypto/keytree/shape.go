package keytree

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxFanoutBits = 8
	maxPathBits   = 26
)

// Shape is the geometry of a tree. After genesis only a deepening changes it.
type Shape struct {
	// FanoutBits is the base-2 logarithm of an interior node's child count.
	FanoutBits uint8
	// Depth is the number of levels below the root. The nodes of the last
	// level are leaves, which wrap any number of user keys.
	Depth uint8
	// Boundary is the number of leading nodes of level Depth that a deepening has split:
	// their children are the leaves. Once it has split them all, Depth rises instead.
	Boundary uint32 `json:",omitempty"`
}

// DefaultShape has 2^22 leaves: 9.5 users per leaf at 40 million users. See
// journal/removal-cost.md.
var DefaultShape = Shape{FanoutBits: 2, Depth: 11}

// genesisShapes lists every shape with which a release has created clusters.
var genesisShapes = []Shape{DefaultShape, {FanoutBits: 4, Depth: 5}}

// EstimateRemovalBytes returns the mean size that a subject adds to a rotation of
// a few hundred subjects, in a tree of userCount users that has every node.
func (s Shape) EstimateRemovalBytes(userCount uint64) int {
	const sharedPathBits = 8
	unsharedLevelCount := max(1, int(s.Depth)-sharedPathBits/int(s.FanoutBits))
	return subjectBytes + unsharedLevelCount<<s.FanoutBits*nodeEntryBytes + int(userCount>>s.pathBits())*userEntryBytes
}

// NodeIndex numbers the nodes of a tree in breadth-first order. So the interior nodes
// precede the leaves, and a deepening changes no index.
type NodeIndex uint32

const rootNodeIndex NodeIndex = 0

func (s Shape) validate() error {
	if s.FanoutBits == 0 || s.FanoutBits > maxFanoutBits || s.Depth == 0 || s.Depth > s.getDepthLimit() {
		return fmt.Errorf("shape %+v needs 1 to %d fan-out bits and 1 to %d path bits: %w",
			s, maxFanoutBits, maxPathBits, wire.ErrInvalid)
	}
	if s.Boundary > 0 && s.countSplittableLeaves() <= 0 {
		return fmt.Errorf("shape %+v has a boundary beyond its leaves, or over %d path bits: %w", s, maxPathBits, wire.ErrInvalid)
	}
	return nil
}

// getDepthLimit returns the largest depth of a tree with the fan-out of s.
func (s Shape) getDepthLimit() uint8 { return maxPathBits / s.FanoutBits }

// getMaxDepth returns the level of the deepest leaves.
func (s Shape) getMaxDepth() uint8 { return s.Depth + uint8(min(s.Boundary, 1)) }

// getLeafLevel returns the level of the leaf of subject.
func (s Shape) getLeafLevel(subject wire.Subject) uint8 {
	if s.isLeaf(s.locateAncestor(subject, s.Depth)) {
		return s.Depth
	}
	return s.Depth + 1
}

func (s Shape) pathBits() int { return int(s.FanoutBits) * int(s.Depth) }

func (s Shape) firstNodeIndex(level uint8) NodeIndex {
	return NodeIndex((uint64(1)<<(s.FanoutBits*level) - 1) / (uint64(1)<<s.FanoutBits - 1))
}

func (s Shape) getFirstLeaf() NodeIndex { return s.firstNodeIndex(s.Depth) + NodeIndex(s.Boundary) }

func (s Shape) isLeaf(nodeIndex NodeIndex) bool { return nodeIndex >= s.getFirstLeaf() }

// getNodeLimit returns the index after that of the last leaf.
func (s Shape) getNodeLimit() NodeIndex { return s.locateChild(s.getFirstLeaf(), 0) }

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

func (s Shape) locateLeaf(subject wire.Subject) NodeIndex {
	return s.locateAncestor(subject, s.getLeafLevel(subject))
}

// prefixRange holds the subjects whose first 32 bits are in [first, limit). Unlike a leaf,
// it has the same meaning in every shape.
type prefixRange struct{ first, limit uint64 }

func getPrefix(subject *wire.Subject) uint64 { return uint64(binary.BigEndian.Uint32(subject[:])) }

func (r prefixRange) containsPrefix(prefix uint64) bool { return prefix >= r.first && prefix < r.limit }

// getNodeRange returns the subjects below the node at level that has node index.
func (s Shape) getNodeRange(nodeIndex NodeIndex, level uint8) prefixRange {
	offset, shift := uint64(nodeIndex-s.firstNodeIndex(level)), 32-s.FanoutBits*level
	return prefixRange{first: offset << shift, limit: (offset + 1) << shift}
}

func (s Shape) getLeafRange(leaf NodeIndex) prefixRange {
	if leaf < s.firstNodeIndex(s.Depth+1) {
		return s.getNodeRange(leaf, s.Depth)
	}
	return s.getNodeRange(leaf, s.Depth+1)
}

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
