package keytree

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// AddsPathOf reports whether u inserts subject or a node on its path, or lengthens that path.
// Another insertion of subject must then wait for the outcome of u, because Check could
// not tell which of two keys for that node it was built on.
func (u *Update) AddsPathOf(subject wire.Subject) bool {
	if u.IsRotation() {
		return u.getSplitRange().containsPrefix(getPrefix(&subject))
	}
	_, isAdded := slices.BinarySearchFunc(u.Users, UserEntry{Subject: subject}, compareUsers)
	for level := u.Shape.getLeafLevel(subject); level > 0 && !isAdded; level-- {
		_, isAdded = slices.BinarySearchFunc(u.Nodes, u.Shape.locateAncestor(subject, level), compareNodeIndex)
	}
	return isAdded
}

// updateBase is the version of a root and the shape of its tree.
type updateBase struct {
	version Version
	shape   Shape
}

// getBase describes the tree after predecessors. The caller holds a read lock.
func (t *Tree) getBase(predecessors []*Update) updateBase {
	for _, predecessor := range slices.Backward(predecessors) {
		if predecessor.IsRotation() {
			return updateBase{version: predecessor.Root.Nonce(), shape: predecessor.getResultShape()}
		}
	}
	return updateBase{version: t.root.Nonce(), shape: t.shape}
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
	start, isRotated, prefixes := len(users), false, b.shape.getLeafRange(leaf.nodeIndex)
	var listed []UserEntry
	for index := len(b.predecessors) - 1; index >= 0 && !isRotated; index-- {
		predecessor := b.predecessors[index]
		// A removal from a larger leaf precedes the deepening that split it, which ends the loop first.
		isRotated = len(predecessor.listRemoved(prefixes)) > 0 || predecessor.getSplitRange().containsPrefix(prefixes.first)
		if isRotated || !predecessor.IsRotation() {
			listed = append(listed, predecessor.listUsers(prefixes)...)
		}
	}
	if !isRotated {
		if users, err = b.tree.appendRemainingUsers(users, prefixes, leaf.subjects); err != nil {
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
	parent, _ := b.shape.locateInParent(nodeIndex)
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
