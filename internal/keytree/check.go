package keytree

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/wire"
)

// Change is an update that Check has accepted.
type Change struct {
	tree   *Tree
	update *Update
	// pages holds the new contents of each modified page.
	pages map[Position]page
	// rotated lists the nodes that receive a fresh key, in ascending order.
	rotated []Position
}

// Check decides, deterministically and without keys, whether update may be
// committed. It rejects with wire.ErrStale an update built on a superseded
// version, an insertion of something that exists, and a rotation that drops or
// adds a node or user. It rejects with wire.ErrInvalid a malformed update and a
// rotation that leaves a removed subject's path unrotated. Any other error is a
// failure of the store.
func (t *Tree) Check(update *Update) (*Change, error) {
	if err := update.validate(); err != nil {
		return nil, err
	}
	if err := t.checkShape(update.Shape); err != nil {
		return nil, err
	}
	if current := t.RootVersion(); update.BaseRoot != current {
		return nil, fmt.Errorf("base root version %x is not the current version %x: %w",
			update.BaseRoot, current, wire.ErrStale)
	}
	change := &Change{tree: t, update: update, pages: map[Position]page{}}
	check := change.checkInsertion
	if update.IsRotation() {
		check = change.checkRotation
	}
	if err := check(); err != nil {
		return nil, err
	}
	return change, nil
}

// requireNode checks whether a node exists, counting those added so far.
func (c *Change) requireNode(position Position, expected bool) error {
	exists := position == rootPosition
	if !exists {
		parent, childIndex := c.tree.shape.locateInParent(position)
		parentPage, err := c.getPage(parent)
		if err != nil {
			return err
		}
		_, exists = parentPage.search(childIndex)
	}
	if exists != expected {
		return fmt.Errorf("node %d: exists = %t, expected %t: %w", position, exists, expected, wire.ErrStale)
	}
	return nil
}

func (c *Change) getPage(position Position) (page, error) {
	if changed, exists := c.pages[position]; exists {
		return changed, nil
	}
	return c.tree.loadPage(position)
}

func (c *Change) setNode(node NodeEntry) error {
	parent, childIndex := c.tree.shape.locateInParent(node.Position)
	changed, exists := c.pages[parent]
	if !exists {
		committed, err := c.tree.loadPage(parent)
		if err != nil {
			return err
		}
		changed = slices.Clone(committed)
	}
	c.pages[parent] = changed.setChild(childIndex, node.Wrapped)
	return nil
}

func (c *Change) checkInsertion() error {
	for _, node := range c.update.Nodes {
		parent, _ := c.tree.shape.locateInParent(node.Position)
		if err := c.requireNode(parent, true); err != nil {
			return err
		}
		if err := c.requireNode(node.Position, false); err != nil {
			return err
		}
		if err := c.setNode(node); err != nil {
			return err
		}
	}
	users := c.update.Users
	return runTasks(len(users), len(users), func(index int) error { return c.checkNewUser(users[index].Subject) })
}

func (c *Change) checkNewUser(subject wire.Subject) error {
	if err := c.requireNode(c.tree.shape.locateLeaf(subject), true); err != nil {
		return err
	}
	exists, err := c.tree.Contains(subject)
	if exists {
		return fmt.Errorf("subject %x already has a key: %w", subject, wire.ErrStale)
	}
	return err
}

func (c *Change) checkRotation() error {
	if err := c.listRotatedNodes(); err != nil {
		return err
	}
	shape := c.tree.shape
	interiorCount, _ := slices.BinarySearch(c.rotated, shape.firstPosition(shape.Depth))
	if err := c.checkRewrappedNodes(c.rotated[:interiorCount]); err != nil {
		return err
	}
	return c.checkRewrappedUsers(c.rotated[interiorCount:])
}

func (c *Change) listRotatedNodes() error {
	c.rotated = []Position{rootPosition}
	for level := range c.tree.shape.Depth {
		for position := range c.tree.shape.groupByAncestor(c.update.Removed, level+1) {
			_, exists, err := c.tree.findNode(position)
			if err != nil {
				return err
			}
			if exists {
				c.rotated = append(c.rotated, position)
			}
		}
	}
	return nil
}

// checkRewrappedNodes requires update.Nodes to be exactly the children of
// parents, with a new version for the rotated ones only.
func (c *Change) checkRewrappedNodes(parents []Position) error {
	remaining := c.update.Nodes
	for _, parent := range parents {
		committed, err := c.tree.loadPage(parent)
		if err != nil {
			return err
		}
		for child := range committed.listChildren(c.tree.shape, parent) {
			if len(remaining) == 0 || remaining[0].Position != child.Position {
				return fmt.Errorf("rotation drops node %d: %w", child.Position, wire.ErrStale)
			}
			if err := c.replaceNode(child, remaining[0]); err != nil {
				return err
			}
			remaining = remaining[1:]
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("rotation adds node %d: %w", remaining[0].Position, wire.ErrStale)
	}
	return nil
}

func (c *Change) replaceNode(committed, replacement NodeEntry) error {
	_, expected := slices.BinarySearch(c.rotated, committed.Position)
	if isRotated := replacement.Wrapped.Nonce() != committed.Wrapped.Nonce(); isRotated != expected {
		return fmt.Errorf("node %d: rotated = %t, expected %t: %w", committed.Position, isRotated, expected, wire.ErrInvalid)
	}
	return c.setNode(replacement)
}

// checkRewrappedUsers requires update.Users to be exactly the surviving users
// of leaves, with unchanged versions.
func (c *Change) checkRewrappedUsers(leaves []Position) error {
	remainingCounts := make([]int, len(leaves))
	err := runTasks(len(leaves), len(leaves), func(index int) error {
		rewrapped := c.update.listUsers(leaves[index])
		remainingUsers, err := c.tree.appendRemainingUsers(make([]UserEntry, 0, len(rewrapped)), leaves[index], c.update.Removed)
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

func (c *Change) encodeWrites() []Write {
	update := c.update
	userCount := len(update.Users) + len(update.Removed)
	writes := make([]Write, 0, 1+len(c.pages)+userCount)
	if update.IsRotation() {
		writes = append(writes, encodeRootRecord(update.Shape, update.Root))
	}
	for _, position := range slices.Sorted(maps.Keys(c.pages)) {
		writes = append(writes, Write{Key: encodePageKey(position), Value: c.pages[position]})
	}
	keys := make([]byte, 0, userCount*(1+subjectBytes))
	addUserWrite := func(subject wire.Subject, value []byte) {
		key := appendUserKey(keys, subject)
		keys = key[len(key):]
		writes = append(writes, Write{Key: slices.Clip(key), Value: value})
	}
	for index := range update.Users {
		addUserWrite(update.Users[index].Subject, update.Users[index].Wrapped[:])
	}
	for _, subject := range update.Removed {
		addUserWrite(subject, nil)
	}
	return writes
}
