package keytree

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/wire"
)

// BuildRemoval returns a rotation to newRoot that removes subjects, which may be
// empty. Each existing node on a subject's path is rotated once, whether or not
// the subject has a key. Every entry of the result has been unwrapped from
// newRoot as a check. The caller keeps ownership of newRoot.
//
// An update is built on the committed tree. Check rejects it as stale after
// another rotation, or after an insertion directly below a node that it rotates.
// A subject adds at most 5 KB for interior nodes of DefaultShape, and 92 bytes
// for each other user in its leaf.
func (k *Keyring) BuildRemoval(subjects []wire.Subject, newRoot keymem.Key) (*Update, error) {
	root := newRootSubtree(subjects)
	k.tree.storeMutex.RLock()
	defer k.tree.storeMutex.RUnlock()
	if !k.isActive() {
		return nil, ErrLocked
	}
	b := k.newBuilder()
	if err := b.rotateNode(root, newRoot); err != nil {
		return nil, err
	}
	update := b.finishUpdate()
	update.Removed = root.subjects
	update.Root = wrapKey(newRoot, k.subjectKey.Key, b.bound.bindSubjectKey())
	if err := k.newBuilder().verifyNode(update, root, newRoot); err != nil {
		return nil, fmt.Errorf("verify rotation: %w", err)
	}
	k.pendingMutex.Lock()
	defer k.pendingMutex.Unlock()
	k.pendingRoots[update.Root.Nonce()] = newRoot.Clone()
	return update, nil
}

// rewrapper moves wrapped keys from a node's retired key to its fresh key.
type rewrapper struct{ retired, fresh *keymem.Cipher }

func (r rewrapper) rewrap(wrapped *keymem.WrappedKey, additionalData []byte) error {
	key, err := r.retired.Unwrap(*wrapped, additionalData)
	if err == nil {
		*wrapped = r.fresh.Wrap(key, wrapped.Nonce(), additionalData)
		key.Destroy()
	}
	return err
}

// forEachProtected calls visit, which must not allocate, for each entry until
// one fails. The entries share one keymem.Protect call, and so one stack wipe.
func forEachProtected[T any](entries []T, visit func(*T) error) (err error) {
	keymem.Protect(func() {
		for index := 0; index < len(entries) && err == nil; index++ {
			err = visit(&entries[index])
		}
	})
	return err
}

// rotateNode wraps the surviving children of an existing node under freshKey.
func (b *builder) rotateNode(node subtree, freshKey keymem.Key) error {
	retiredKey, err := b.getNodeKey(node.position, b.bound)
	if err != nil {
		return err
	}
	ciphers := rewrapper{retired: retiredKey.NewCipher(), fresh: freshKey.NewCipher()}
	defer ciphers.retired.Destroy()
	defer ciphers.fresh.Destroy()
	if node.level < b.tree.shape.Depth {
		return b.rotateInterior(node, ciphers)
	}
	start := len(b.users)
	if b.users, err = b.tree.appendRemainingUsers(b.users, node.position, node.subjects); err != nil {
		return err
	}
	return forEachProtected(b.users[start:], func(user *UserEntry) error {
		return ciphers.rewrap(&user.Wrapped, b.bound.bindUser(user.Subject))
	})
}

func (b *builder) rotateInterior(node subtree, ciphers rewrapper) error {
	committed, err := b.tree.loadPage(node.position)
	if err != nil {
		return err
	}
	start := len(b.levels[node.level])
	b.levels[node.level] = slices.AppendSeq(b.levels[node.level], committed.listChildren(b.tree.shape, node.position))
	entries := b.levels[node.level][start:]
	err = forEachProtected(entries, func(entry *NodeEntry) error {
		return ciphers.rewrap(&entry.Wrapped, b.bound.bindNode(entry.Position))
	})
	if err != nil {
		return err
	}
	return b.visitChildren(node, entries, (*builder).rotateNode, func(entry *NodeEntry) (keymem.Key, error) {
		retiredKey, err := b.getNodeKey(entry.Position, b.bound)
		if err != nil {
			return keymem.Key{}, err
		}
		freshKey := b.tree.replaceKey(node.level+1, retiredKey)
		entry.Wrapped = ciphers.fresh.Wrap(freshKey, keymem.GenerateNonce(), b.bound.bindNode(entry.Position))
		return freshKey, nil
	})
}

// visitChildren calls visit for each child of node that is in entries and has subjects
// below it. It passes the key from createKey, and destroys that key afterwards.
func (b *builder) visitChildren(
	node subtree, entries []NodeEntry,
	visit func(*builder, subtree, keymem.Key) error, createKey func(*NodeEntry) (keymem.Key, error),
) error {
	children := node.split(b.tree.shape)
	keys := make([]keymem.Key, len(children))
	defer destroyKeys(keys)
	for index, child := range children {
		entryIndex, exists := slices.BinarySearchFunc(entries, child.position, comparePosition)
		if !exists {
			continue
		}
		var err error
		if keys[index], err = createKey(&entries[entryIndex]); err != nil {
			return err
		}
	}
	return b.buildChildren(node, len(children), func(b *builder, index int) error {
		if keys[index].IsZero() {
			return nil
		}
		return visit(b, children[index], keys[index])
	})
}

// verifyNode checks that key unwraps every entry of update below node.
func (b *builder) verifyNode(update *Update, node subtree, key keymem.Key) error {
	cipher := key.NewCipher()
	defer cipher.Destroy()
	if node.level == update.Shape.Depth {
		return forEachProtected(update.listUsers(node.position), func(user *UserEntry) error {
			return discardKey(cipher.Unwrap(user.Wrapped, b.bound.bindUser(user.Subject)))
		})
	}
	unwrapChild := func(entry *NodeEntry) (keymem.Key, error) {
		return cipher.Unwrap(entry.Wrapped, b.bound.bindNode(entry.Position))
	}
	entries := update.listChildren(node.position)
	if err := forEachProtected(entries, func(entry *NodeEntry) error { return discardKey(unwrapChild(entry)) }); err != nil {
		return err
	}
	verifyChild := func(b *builder, child subtree, key keymem.Key) error { return b.verifyNode(update, child, key) }
	return b.visitChildren(node, entries, verifyChild, unwrapChild)
}

func discardKey(key keymem.Key, err error) error {
	key.Destroy()
	return err
}

func destroyKeys(keys []keymem.Key) {
	for _, key := range keys {
		key.Destroy()
	}
}
