package keytree

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// BuildInsert returns an update that gives a random key to each of subjects that
// has none; Update.Users lists them. Lookup returns the keys after the commit.
//
// predecessors are as in BuildRemoval, but for none of them may AddsPathOf hold of a
// subject. Check rejects the update as stale unless exactly their rotations commit
// first, and after an insertion that adds one of the same nodes or subjects.
func (k *Keyring) BuildInsert(subjects []wire.Subject, predecessors ...*Update) (*Update, error) {
	return k.BuildObservedInsert(subjects, nil, predecessors...)
}

// BuildObservedInsert is BuildInsert that also passes each new key to observe,
// concurrently. The key is valid only during that call.
func (k *Keyring) BuildObservedInsert(subjects []wire.Subject, observe func(wire.Subject, keymem.UserKey), predecessors ...*Update) (*Update, error) {
	root := newRootSubtree(subjects)
	k.tree.storeMutex.RLock()
	defer k.tree.storeMutex.RUnlock()
	baseRoot, base, err := k.cloneBaseRoot(predecessors)
	if err != nil {
		return nil, err
	}
	defer baseRoot.Destroy()
	b := k.newBuilder(buildInput{predecessors: predecessors, shape: base.shape, baseRoot: baseRoot, observeKey: observe})
	defer b.scratch.Destroy()
	if err := b.insertBelow(root, keymem.Key{}); err != nil {
		return nil, err
	}
	return b.finishUpdate(base.version), nil
}

// insertBelow adds the subjects of node. newKey is the key of a node that this
// update adds, and zero for a committed one, whose key is rarely needed.
func (b *builder) insertBelow(node subtree, newKey keymem.Key) error {
	shape := b.shape
	if len(node.subjects) == 1 && newKey.IsZero() {
		leaf := shape.locateLeaf(node.subjects[0])
		if _, exists, err := b.tree.nodes.findNode(leaf); err != nil {
			return err
		} else if exists {
			node.level, node.nodeIndex = shape.getLeafLevel(node.subjects[0]), leaf
		}
	}
	if shape.isLeaf(node.nodeIndex) {
		return b.insertUsers(node, newKey)
	}
	parent, children := node.nodeIndex, node.split(shape)
	return b.buildChildren(node, len(children), func(b *builder, index int) error {
		return b.insertNode(children[index], parent, newKey)
	})
}

// newNodeCipher returns a cipher under newKey or, if that is zero, under the
// key of the existing node at node index.
func (b *builder) newNodeCipher(nodeIndex NodeIndex, newKey keymem.Key) (*keymem.Cipher, error) {
	if !newKey.IsZero() {
		return newKey.NewCipher(), nil
	}
	return b.newBaseCipher(nodeIndex)
}

func (b *builder) insertNode(node subtree, parent NodeIndex, newParentKey keymem.Key) error {
	if _, exists, err := b.tree.nodes.findNode(node.nodeIndex); err != nil {
		return err
	} else if exists {
		return b.insertBelow(node, keymem.Key{})
	}
	cipher, err := b.newNodeCipher(parent, newParentKey)
	if err != nil {
		return err
	}
	key := keymem.GenerateKey()
	defer key.Destroy()
	entry := NodeEntry{NodeIndex: node.nodeIndex, Wrapped: cipher.Wrap(key, keymem.GenerateNonce(), b.bound.bindNode(node.nodeIndex))}
	cipher.Destroy()
	b.levels[node.level-1] = append(b.levels[node.level-1], entry)
	return b.insertBelow(node, key)
}

func (b *builder) insertUsers(leaf subtree, newKey keymem.Key) error {
	cipher, err := b.newNodeCipher(leaf.nodeIndex, newKey)
	if err != nil {
		return err
	}
	defer cipher.Destroy()
	for _, subject := range leaf.subjects {
		exists, err := b.tree.Contains(subject)
		if err != nil {
			return err
		}
		if !exists {
			key := keymem.GenerateKey()
			wrapped := cipher.Wrap(key, keymem.GenerateNonce(), b.bound.bindUser(subject))
			if b.observeKey != nil {
				b.observeKey(subject, keymem.UserKey{Key: key})
			}
			key.Destroy()
			b.users = append(b.users, UserEntry{Subject: subject, Wrapped: wrapped})
		}
	}
	return nil
}
