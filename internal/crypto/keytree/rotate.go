package keytree

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// BuildRemoval returns a rotation to newRoot that removes subjects, which may be
// empty. Each existing node on a subject's path is rotated once, whether or not
// the subject has a key. Every entry of the result has been unwrapped from
// newRoot as a check. The caller keeps ownership of newRoot.
//
// The update is built on the committed tree as changed by predecessors: consecutive
// updates of this keyring, oldest first, of which a prefix may have committed.
// Check rejects it as stale unless the nodes that it rotates then have exactly the
// children that the predecessors gave them, and after another rotation.
// Shape.EstimateRemovalBytes gives its size.
func (k *Keyring) BuildRemoval(subjects []wire.Subject, newRoot keymem.Key, predecessors ...*Update) (*Update, error) {
	return k.buildRotation(newRoot, buildInput{predecessors: predecessors}, func(*builder) ([]wire.Subject, error) { return subjects, nil })
}

// buildRotation rotates the paths of the subjects that listSubjects returns.
func (k *Keyring) buildRotation(newRoot keymem.Key, input buildInput, listSubjects func(*builder) ([]wire.Subject, error)) (*Update, error) {
	retiredRoot, base, err := k.cloneBaseRoot(input.predecessors)
	if err != nil {
		return nil, err
	}
	defer retiredRoot.Destroy()
	// No lock is held across the build, so predecessors commit meanwhile: they change
	// only what the builder reads from them. Any other commit makes the result stale.
	input.shape = base.shape
	b := k.newBuilder(input)
	defer b.scratch.Destroy()
	subjects, err := listSubjects(b)
	if err != nil {
		return nil, err
	}
	root := newRootSubtree(subjects)
	if err := b.rotateNode(root, keyRotation{retired: retiredRoot, fresh: newRoot}); err != nil {
		if k.IsLocked() {
			return nil, ErrLocked
		}
		return nil, fmt.Errorf("build rotation: %w", err)
	}
	update := b.finishUpdate(base.version)
	if !input.isDeepening {
		update.Removed = root.subjects
	}
	return update, k.addPendingRoot(update, newRoot)
}

// keyRotation is the key of a node before and after a rotation.
type keyRotation struct{ retired, fresh keymem.Key }

func destroyRotations(rotations []keyRotation) {
	for _, keys := range rotations {
		keys.retired.Destroy()
		keys.fresh.Destroy()
	}
}

// runProtected calls run, which must not allocate, for each index below count
// until one fails. The calls share one keymem.Protect call, and so one stack wipe.
func runProtected(count int, run func(index int) error) (err error) {
	keymem.Protect(func() {
		for index := 0; index < count && err == nil; index++ {
			err = run(index)
		}
	})
	return err
}

// rotateNode wraps the surviving children of an existing node under keys.fresh.
func (b *builder) rotateNode(node subtree, keys keyRotation) error {
	switch isLeaf := b.shape.isLeaf(node.nodeIndex); {
	case isLeaf && b.isDeepening:
		return b.splitLeaf(node, keys)
	case isLeaf:
		return b.rotateLeaf(node, keys)
	}
	if node.level == 1 {
		b.reserveEntries(node)
	}
	children := node.split(b.shape)
	childKeys := make([]keyRotation, len(children))
	defer destroyRotations(childKeys)
	if err := b.rewrapChildren(node, keys, children, childKeys); err != nil {
		return err
	}
	return b.buildChildren(node, len(children), func(b *builder, index int) error {
		if childKeys[index].fresh.IsZero() {
			return nil
		}
		return b.rotateNode(children[index], childKeys[index])
	})
}

// reserveEntries preallocates the node entries of a rotation below node.
func (b *builder) reserveEntries(node subtree) {
	for level, parentCount := node.level, 1; level < b.shape.Depth; level++ {
		childCount := parentCount << b.shape.FanoutBits
		b.levels[level], parentCount = slices.Grow(b.levels[level], childCount), min(childCount, len(node.subjects))
	}
}

func (b *builder) rotateLeaf(leaf subtree, keys keyRotation) (err error) {
	start := len(b.users)
	if b.users, err = b.appendRemainingUsers(b.users, leaf); err != nil || len(b.users) == start {
		return err
	}
	return b.rewrapUsers(b.users[start:], keys)
}

func (b *builder) rewrapUsers(users []UserEntry, keys keyRotation) error {
	retired, fresh := keys.retired.NewCipher(), keys.fresh.NewCipher()
	defer retired.Destroy()
	defer fresh.Destroy()
	return runProtected(len(users), func(index int) error {
		return fresh.Rewrap(&users[index].Wrapped, retired, b.bound.bindUser(users[index].Subject), b.scratch)
	})
}

// rewrapChildren adds the entries below an interior node. It replaces the key of
// each of rotated that exists, and stores both of its keys in rotatedKeys.
func (b *builder) rewrapChildren(node subtree, keys keyRotation, rotated []subtree, rotatedKeys []keyRotation) (err error) {
	start := len(b.levels[node.level])
	if b.levels[node.level], err = b.appendChildren(b.levels[node.level], node.nodeIndex); err != nil {
		return err
	}
	entries, retired, fresh := b.levels[node.level][start:], keys.retired.NewCipher(), keys.fresh.NewCipher()
	defer retired.Destroy()
	defer fresh.Destroy()
	return runProtected(len(entries), func(index int) (err error) {
		entry := &entries[index]
		childIndex, isRotated := slices.BinarySearchFunc(rotated, entry.NodeIndex, subtree.compareNodeIndex)
		if !isRotated {
			return fresh.Rewrap(&entry.Wrapped, retired, b.bound.bindNode(entry.NodeIndex), b.scratch)
		}
		rotatedKeys[childIndex], err = b.replaceNodeKey(entry, node.level+1, retired, fresh)
		return err
	})
}

// replaceNodeKey gives entry a new key and version under freshParent. It obtains
// keys.fresh from the new entry, so whatever that key opens, the new root reaches.
func (b *builder) replaceNodeKey(entry *NodeEntry, level uint8, retiredParent, freshParent *keymem.Cipher) (keys keyRotation, err error) {
	additionalData := b.bound.bindNode(entry.NodeIndex)
	if keys.retired, err = retiredParent.Unwrap(entry.Wrapped, additionalData); err != nil {
		return keys, err
	}
	generated := b.tree.replaceKey(level, keys.retired)
	defer generated.Destroy()
	entry.Wrapped = freshParent.Wrap(generated, keymem.GenerateNonce(), additionalData)
	keys.fresh, err = freshParent.Unwrap(entry.Wrapped, additionalData)
	return keys, err
}
