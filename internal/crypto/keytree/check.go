package keytree

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Change is an update that Check has accepted.
type Change struct {
	tree   *Tree
	update *Update
	// rotated lists the nodes that receive a fresh key, in ascending order.
	rotated []NodeIndex
}

// Check decides, deterministically and without keys, whether update may be
// committed. It rejects with wire.ErrStale an update built on a superseded
// version, an insertion of something that exists, and a rotation that drops or
// adds a node or user. It rejects with wire.ErrInvalid a malformed update, a
// rotation that leaves a removed subject's path unrotated, and a deepening whose new
// leaves are not those of its users. Any other error is a failure of the store.
func (t *Tree) Check(update *Update) (*Change, error) {
	if err := update.validate(); err != nil {
		return nil, err
	}
	if current := t.RootVersion(); update.BaseRoot != current {
		return nil, fmt.Errorf("base root version %x is not the current version %x: %w",
			update.BaseRoot, current, wire.ErrStale)
	}
	if update.Shape != t.shape && update.BaseRoot != (Version{}) {
		return nil, fmt.Errorf("shape %+v differs from the tree's shape %+v: %w", update.Shape, t.shape, wire.ErrInvalid)
	}
	change := &Change{tree: t, update: update}
	check := change.checkInsertion
	if update.IsRotation() {
		check = change.checkRotation
	}
	if err := check(); err != nil {
		return nil, err
	}
	return change, nil
}

// requireNode requires a node to be committed or added by the update.
func (c *Change) requireNode(nodeIndex NodeIndex) error {
	if nodeIndex == rootNodeIndex {
		return nil
	}
	if _, exists, err := c.tree.nodes.findNode(nodeIndex); exists || err != nil {
		return err
	}
	if _, isAdded := slices.BinarySearchFunc(c.update.Nodes, nodeIndex, compareNodeIndex); !isAdded {
		return fmt.Errorf("node %d does not exist: %w", nodeIndex, wire.ErrStale)
	}
	return nil
}

func (c *Change) checkInsertion() error {
	nodes, users := c.update.Nodes, c.update.Users
	if err := runTasks(len(nodes), len(users)/minCheckedSubjectsPerWorker, func(index int) error { return c.checkNewNode(nodes[index].NodeIndex) }); err != nil {
		return err
	}
	return runTasks(len(users), len(users)/minCheckedSubjectsPerWorker, func(index int) error { return c.checkNewUser(users[index].Subject) })
}

func (c *Change) checkNewNode(nodeIndex NodeIndex) error {
	if _, exists, err := c.tree.nodes.findNode(nodeIndex); err != nil {
		return err
	} else if exists {
		return fmt.Errorf("node %d already exists: %w", nodeIndex, wire.ErrStale)
	}
	parent, _ := c.tree.shape.locateInParent(nodeIndex)
	return c.requireNode(parent)
}

func (c *Change) checkNewUser(subject wire.Subject) error {
	if err := c.requireNode(c.tree.shape.locateLeaf(subject)); err != nil {
		return err
	}
	exists, err := c.tree.Contains(subject)
	if exists {
		return fmt.Errorf("subject %x already has a key: %w", subject, wire.ErrStale)
	}
	return err
}

func (c *Change) checkRotation() (err error) {
	subjects, rewrappedNodes := c.update.Removed, c.update.Nodes
	if c.update.IsDeepening() {
		if subjects, rewrappedNodes, err = c.checkSplit(); err != nil {
			return err
		}
	}
	if err := c.listRotatedNodes(subjects); err != nil {
		return err
	}
	interiorCount, _ := slices.BinarySearch(c.rotated, c.tree.shape.getFirstLeaf())
	if err := c.checkRewrappedNodes(rewrappedNodes, c.rotated[:interiorCount]); err != nil {
		return err
	}
	return c.checkRewrappedUsers(c.rotated[interiorCount:])
}

// listRotatedNodes sets c.rotated to the existing nodes on the paths of the sorted subjects.
func (c *Change) listRotatedNodes(subjects []wire.Subject) error {
	depth := c.tree.shape.getMaxDepth()
	c.rotated = append(make([]NodeIndex, 0, 1+len(subjects)*int(depth)), rootNodeIndex)
	for level := range depth {
		for nodeIndex := range c.tree.shape.groupByAncestor(subjects, level+1) {
			if nodeIndex >= c.tree.shape.getNodeLimit() {
				break // The remaining paths have ended above this level.
			}
			_, exists, err := c.tree.nodes.findNode(nodeIndex)
			if err != nil {
				return err
			}
			if exists {
				c.rotated = append(c.rotated, nodeIndex)
			}
		}
	}
	return nil
}

// checkRewrappedNodes requires entries to be exactly the children of
// parents, with a new version for the rotated ones only.
func (c *Change) checkRewrappedNodes(entries []NodeEntry, parents []NodeIndex) error {
	remaining, rotated := entries, c.rotated[1:]
	var committed []NodeEntry
	for _, parent := range parents {
		var err error
		if committed, err = c.tree.nodes.appendChildren(committed[:0], parent); err != nil {
			return err
		}
		for index := range committed {
			child := &committed[index]
			if len(remaining) == 0 || remaining[0].NodeIndex != child.NodeIndex {
				return fmt.Errorf("rotation drops node %d: %w", child.NodeIndex, wire.ErrStale)
			}
			expected := len(rotated) > 0 && rotated[0] == child.NodeIndex
			if isRotated := remaining[0].Wrapped.Nonce() != child.Wrapped.Nonce(); isRotated != expected {
				return fmt.Errorf("node %d: rotated = %t, expected %t: %w", child.NodeIndex, isRotated, expected, wire.ErrInvalid)
			}
			if remaining = remaining[1:]; expected {
				rotated = rotated[1:]
			}
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("rotation adds node %d: %w", remaining[0].NodeIndex, wire.ErrStale)
	}
	return nil
}

// checkRewrappedUsers requires update.Users to be exactly the surviving users
// of leaves, with unchanged versions.
func (c *Change) checkRewrappedUsers(leaves []NodeIndex) error {
	remainingCounts := make([]int, len(leaves))
	err := runTasks(len(leaves), len(leaves)/minCheckedSubjectsPerWorker, func(index int) error {
		leaf := c.tree.shape.getLeafRange(leaves[index])
		rewrapped, removed := c.update.listUsers(leaf), c.update.listRemoved(leaf)
		remainingUsers, err := c.tree.appendRemainingUsers(make([]UserEntry, 0, len(rewrapped)), leaf, removed)
		if err == nil && !slices.EqualFunc(remainingUsers, rewrapped, hasSameVersion) {
			return fmt.Errorf("the %d users that the rotation lists in leaf %d differ from its %d remaining users: %w",
				len(rewrapped), leaves[index], len(remainingUsers), wire.ErrStale)
		}
		remainingCounts[index] = len(remainingUsers)
		return err
	})
	addedCount := len(c.update.Users)
	for _, count := range remainingCounts {
		addedCount -= count
	}
	if err == nil && addedCount != 0 {
		return fmt.Errorf("rotation lists %d users outside the rotated leaves: %w", addedCount, wire.ErrStale)
	}
	return err
}

func hasSameVersion(left, right UserEntry) bool {
	return left.Subject == right.Subject && left.Wrapped.Nonce() == right.Wrapped.Nonce()
}
