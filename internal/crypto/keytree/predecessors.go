package keytree

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// AddsPathOf reports whether u is an insertion of subject or of a node on its path.
// Another insertion of subject must then wait for the outcome of u, because Check could
// not tell which of two keys for that node it was built on.
func (u *Update) AddsPathOf(subject wire.Subject) bool {
	if u.IsRotation() {
		return false
	}
	_, isAdded := slices.BinarySearchFunc(u.Users, UserEntry{Subject: subject}, compareUsers)
	for level := u.Shape.Depth; level > 0 && !isAdded; level-- {
		_, isAdded = slices.BinarySearchFunc(u.Nodes, u.Shape.locateAncestor(subject, level), compareNodeIndex)
	}
	return isAdded
}

// getBaseVersion returns the version of the root after predecessors. The caller holds a read lock.
func (t *Tree) getBaseVersion(predecessors []*Update) Version {
	for _, predecessor := range slices.Backward(predecessors) {
		if predecessor.IsRotation() {
			return predecessor.Root.Nonce()
		}
	}
	return t.root.Nonce()
}

// mergeEntries inserts into the sorted entries[start:] those of added that it lacks.
func mergeEntries[Entry any](entries []Entry, start int, added []Entry, compare func(Entry, Entry) int) []Entry {
	for _, entry := range added {
		if index, exists := slices.BinarySearchFunc(entries[start:], entry, compare); !exists {
			entries = slices.Insert(entries, start+index, entry)
		}
	}
	return entries
}

// appendChildren appends the children of parent as of the last predecessor.
func (b *builder) appendChildren(children []NodeEntry, parent NodeIndex) (_ []NodeEntry, err error) {
	start := len(children)
	var inserted []NodeEntry
	for _, predecessor := range slices.Backward(b.predecessors) {
		listed := predecessor.listChildren(parent)
		if len(listed) > 0 && predecessor.IsRotation() {
			return mergeEntries(append(children, listed...), start, inserted, compareNodes), nil
		}
		inserted = append(inserted, listed...)
	}
	b.tree.stateMutex.RLock()
	defer b.tree.stateMutex.RUnlock()
	if children, err = b.tree.nodes.appendChildren(children, parent); err != nil {
		return nil, err
	}
	return mergeEntries(children, start, inserted, compareNodes), nil
}

// appendRemainingUsers appends the users that leaf has as of the last predecessor,
// except leaf.subjects.
func (b *builder) appendRemainingUsers(users []UserEntry, leaf subtree) (_ []UserEntry, err error) {
	start, isRotated := len(users), false
	var listed []UserEntry
	for index := len(b.predecessors) - 1; index >= 0 && !isRotated; index-- {
		predecessor := b.predecessors[index]
		isRotated = len(predecessor.listRemoved(leaf.nodeIndex)) > 0
		if isRotated || !predecessor.IsRotation() {
			listed = append(listed, predecessor.listUsers(leaf.nodeIndex)...)
		}
	}
	if !isRotated {
		if users, err = b.tree.appendRemainingUsers(users, leaf.nodeIndex, leaf.subjects); err != nil {
			return nil, err
		}
	}
	listed = slices.DeleteFunc(listed, func(user UserEntry) bool { return containsSubject(leaf.subjects, user.Subject) })
	return mergeEntries(users, start, listed, compareUsers), nil
}

// findRewrappedNode returns the entry of node index in the last predecessor that is a
// rotation and has one.
func (b *builder) findRewrappedNode(nodeIndex NodeIndex) (wrapped keymem.WrappedKey, found bool) {
	for _, predecessor := range slices.Backward(b.predecessors) {
		if index, found := slices.BinarySearchFunc(predecessor.Nodes, nodeIndex, compareNodeIndex); found && predecessor.IsRotation() {
			return predecessor.Nodes[index].Wrapped, true
		}
	}
	return wrapped, false
}

// newBaseCipher returns a cipher under the key that a committed node has as of the last
// predecessor. The caller holds the read lock of storeMutex.
func (b *builder) newBaseCipher(nodeIndex NodeIndex) (*keymem.Cipher, error) {
	if nodeIndex == rootNodeIndex {
		return b.baseRoot.NewCipher(), nil
	}
	committed, _, err := b.tree.nodes.findNode(nodeIndex)
	if err != nil {
		return nil, err
	}
	wrapped, isRewrapped := b.findRewrappedNode(nodeIndex)
	if !isRewrapped || wrapped.Nonce() == committed.Nonce() {
		key, err := b.getNodeKey(nodeIndex, b.bound)
		if err != nil {
			return nil, err
		}
		return key.NewCipher(), nil
	}
	// A rotation of the parent lists every child, so wrapped is under the parent's last key.
	parent, _ := b.tree.shape.locateInParent(nodeIndex)
	parentCipher, err := b.newBaseCipher(parent)
	if err != nil {
		return nil, err
	}
	defer parentCipher.Destroy()
	key, err := parentCipher.Unwrap(wrapped, b.bound.bindNode(nodeIndex))
	if err != nil {
		return nil, fmt.Errorf("unwrap node %d of a rotation in flight: %w", nodeIndex, err)
	}
	defer key.Destroy()
	return key.NewCipher(), nil
}
