package keytree

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// minUsersPerNewLeaf is the mean occupancy above which a new level is worth its memory: 24 users
// per leaf at fan-out 4. See journal/tree-deepening.md.
const minUsersPerNewLeaf = 6

// NeedsDeepening reports whether a deepening is unfinished, or is due in a tree of userCount users.
func (s Shape) NeedsDeepening(userCount uint64) bool {
	isCrowded := userCount > minUsersPerNewLeaf<<(s.pathBits()+int(s.FanoutBits))
	return s.countSplittableLeaves() > 0 && (s.Boundary > 0 || isCrowded)
}

// GetFractionalDepth returns Depth plus the completed share of a deepening.
func (s Shape) GetFractionalDepth() float64 {
	return float64(s.Depth) + float64(s.Boundary)/float64(uint64(1)<<s.pathBits())
}

// countSplittableLeaves returns by how much Boundary can advance.
func (s Shape) countSplittableLeaves() int64 {
	if s.Depth >= s.getDepthLimit() {
		return 0
	}
	return 1<<s.pathBits() - int64(s.Boundary)
}

// IsDeepening reports whether the update splits leaves.
func (u *Update) IsDeepening() bool { return u.SplitCount > 0 }

func (u *Update) validateSplitCount() error {
	if limit := u.Shape.countSplittableLeaves(); int64(u.SplitCount) > limit {
		return fmt.Errorf("split count %d exceeds the %d leaves that shape %+v can split: %w", u.SplitCount, limit, u.Shape, wire.ErrInvalid)
	}
	if u.IsDeepening() && (!u.IsRotation() || len(u.Removed) > 0 || u.BaseRoot == Version{}) {
		return fmt.Errorf("an insertion, a removal or genesis has split count %d: %w", u.SplitCount, wire.ErrInvalid)
	}
	return nil
}

// getResultShape returns the shape of the tree after u.
func (u *Update) getResultShape() Shape {
	shape := u.Shape
	if shape.Boundary += u.SplitCount; shape.Boundary == 1<<shape.pathBits() {
		shape.Depth, shape.Boundary = shape.Depth+1, 0
	}
	return shape
}

// getSplitRange returns the subjects whose path u lengthens.
func (u *Update) getSplitRange() prefixRange {
	return u.Shape.getRangeAfterBoundary(int64(u.SplitCount))
}

func (s Shape) getRangeAfterBoundary(leafCount int64) prefixRange {
	shift := 32 - s.pathBits()
	return prefixRange{first: uint64(s.Boundary) << shift, limit: (uint64(s.Boundary) + uint64(leafCount)) << shift}
}

// leafSearch finds the existing nodes of level shape.Depth in a range.
type leafSearch struct {
	shape          Shape
	prefixes       prefixRange
	maxCount       int
	appendChildren func(children []NodeEntry, parent NodeIndex) ([]NodeEntry, error)
}

// appendLeaves appends the smallest subject of each leaf below a node at level, in ascending
// order, until there are maxCount.
func (s leafSearch) appendLeaves(subjects []wire.Subject, nodeIndex NodeIndex, level uint8) ([]wire.Subject, error) {
	covered := s.shape.getNodeRange(nodeIndex, level)
	if covered.limit <= s.prefixes.first || covered.first >= s.prefixes.limit || len(subjects) >= s.maxCount {
		return subjects, nil
	}
	if level == s.shape.Depth {
		var subject wire.Subject
		binary.BigEndian.PutUint32(subject[:], uint32(covered.first))
		return append(subjects, subject), nil
	}
	children, err := s.appendChildren(nil, nodeIndex)
	for index := 0; index < len(children) && err == nil; index++ {
		subjects, err = s.appendLeaves(subjects, children[index].NodeIndex, level+1)
	}
	return subjects, err
}

// BuildDeepening returns a rotation to newRoot that splits the next maxLeafCount existing leaves,
// or all that remain. It rotates their paths, gives them children with random keys, and moves their
// users there. It fails with wire.ErrInvalid if the tree has its largest depth. The other
// arguments and conditions are as in BuildRemoval.
//
// A user's earlier wrappings stay in logs and archives, under nodes of her longer path. Her
// removal rotates that whole path, so it cuts off those wrappings too.
func (k *Keyring) BuildDeepening(maxLeafCount int, newRoot keymem.Key, predecessors ...*Update) (*Update, error) {
	var splitCount int64
	update, err := k.buildRotation(newRoot, buildInput{predecessors: predecessors, isDeepening: true}, func(b *builder) ([]wire.Subject, error) {
		if splitCount = b.shape.countSplittableLeaves(); splitCount == 0 || maxLeafCount <= 0 {
			return nil, fmt.Errorf("cannot split %d leaves of shape %+v: %w", maxLeafCount, b.shape, wire.ErrInvalid)
		}
		search := leafSearch{shape: b.shape, prefixes: b.shape.getRangeAfterBoundary(splitCount), maxCount: maxLeafCount, appendChildren: b.appendChildren}
		subjects, err := search.appendLeaves(nil, rootNodeIndex, 0)
		if len(subjects) == maxLeafCount {
			splitCount = int64(b.shape.locateLeaf(subjects[maxLeafCount-1])-b.shape.getFirstLeaf()) + 1
		}
		return subjects, err
	})
	if err != nil {
		return nil, err
	}
	update.SplitCount = uint32(splitCount)
	return update, nil
}

// groupByNewLeaf splits sorted users by their node of the level below Depth.
func (s Shape) groupByNewLeaf(users []UserEntry) iter.Seq2[NodeIndex, []UserEntry] {
	return groupByNodeIndex(users, func(user *UserEntry) NodeIndex { return s.locateAncestor(user.Subject, s.Depth+1) })
}

// splitLeaf adds a child under keys.fresh for each group of the users of leaf.
func (b *builder) splitLeaf(leaf subtree, keys keyRotation) (err error) {
	start := len(b.users)
	leaf.subjects = nil // They only led here, and are not to be removed.
	if b.users, err = b.appendRemainingUsers(b.users, leaf); err != nil {
		return err
	}
	parent := keys.fresh.NewCipher()
	defer parent.Destroy()
	for nodeIndex, users := range b.shape.groupByNewLeaf(b.users[start:]) {
		generated := keymem.GenerateKey()
		entry := NodeEntry{NodeIndex: nodeIndex, Wrapped: parent.Wrap(generated, keymem.GenerateNonce(), b.bound.bindNode(nodeIndex))}
		generated.Destroy()
		// The key comes from the entry, so whatever it opens, the new root reaches.
		child, err := parent.Unwrap(entry.Wrapped, b.bound.bindNode(nodeIndex))
		if err == nil {
			err = b.rewrapUsers(users, keyRotation{retired: keys.retired, fresh: child})
		}
		if child.Destroy(); err != nil {
			return err
		}
		b.levels[leaf.level] = append(b.levels[leaf.level], entry)
	}
	return nil
}

// checkSplit requires the nodes that a deepening adds to be exactly the new leaves of its users. It
// returns a subject of each leaf that must be rotated, and the entries of the other nodes.
func (c *Change) checkSplit() (subjects []wire.Subject, rewrapped []NodeEntry, err error) {
	shape, nodes := c.tree.shape, c.tree.nodes
	rewrappedCount, _ := slices.BinarySearchFunc(c.update.Nodes, shape.getNodeLimit(), compareNodeIndex)
	rewrapped, added := c.update.Nodes[:rewrappedCount], c.update.Nodes[rewrappedCount:]
	if err := nodes.reserveLevel(shape.Depth + 1); err != nil {
		return nil, nil, err
	}
	for nodeIndex := range shape.groupByNewLeaf(c.update.Users) {
		if len(added) == 0 || added[0].NodeIndex != nodeIndex {
			return nil, nil, fmt.Errorf("deepening lacks leaf %d of its users: %w", nodeIndex, wire.ErrInvalid)
		}
		// This also loads the page, which Commit needs.
		if err := c.checkNewNode(nodeIndex); err != nil {
			return nil, nil, err
		}
		added = added[1:]
	}
	if len(added) > 0 {
		return nil, nil, fmt.Errorf("deepening adds leaf %d without users: %w", added[0].NodeIndex, wire.ErrInvalid)
	}
	// A complete deepening lists each leaf, so one leaf more than that suffices to reject any other.
	search := leafSearch{shape: shape, prefixes: c.update.getSplitRange(), maxCount: len(rewrapped) + 1, appendChildren: nodes.appendChildren}
	subjects, err = search.appendLeaves(nil, rootNodeIndex, 0)
	return subjects, rewrapped, err
}
