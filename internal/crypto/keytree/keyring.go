package keytree

import (
	"errors"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// ErrLocked means that the keyring was destroyed. It matches wire.ErrUnavailable.
var ErrLocked = fmt.Errorf("key tree is locked: %w", wire.ErrUnavailable)

var errUnknownSubject = fmt.Errorf("subject has no key: %w", wire.ErrNotFound)

// Keyring holds the root of a Tree and caches every node key that it unwraps
// (48 bytes each, or 270 MB for a full tree of DefaultShape). It follows the rotations that it
// built; the commit of any other rotation destroys it. It is safe for
// concurrent use.
type Keyring struct {
	tree       *Tree
	subjectKey keymem.SubjectKey
	nodeKeys   keymem.Table

	pendingMutex sync.Mutex
	// pendingRoots holds, in the order of their creation, the roots of the
	// rotations that descend from the current root.
	pendingRoots []versionedRoot
}

// Unlock returns a keyring and destroys the previous one. It fails with
// wire.ErrStale unless root is the current root. The caller keeps ownership of root.
func (t *Tree) Unlock(root keymem.Key) (*Keyring, error) {
	defer t.lockExclusively()()
	subjectKey, err := unwrapKey(root, t.root, newBinding(t.cluster).bindSubjectKey())
	if err != nil {
		return nil, fmt.Errorf("key is not the root of version %x: %w", t.root.Nonce(), wire.ErrStale)
	}
	if t.keyring != nil {
		t.keyring.wipe()
	}
	t.keyring = &Keyring{
		tree:       t,
		subjectKey: keymem.SubjectKey{Key: subjectKey},
		nodeKeys:   keymem.NewTable(int(t.shape.firstNodeIndex(t.shape.getDepthLimit() + 1))),
	}
	t.keyring.nodeKeys.StoreIfAbsent(int(rootNodeIndex), root.Clone())
	return t.keyring, nil
}

func (t *Tree) lockExclusively() (unlock func()) {
	t.storeMutex.Lock()
	t.stateMutex.Lock()
	return func() {
		t.stateMutex.Unlock()
		t.storeMutex.Unlock()
	}
}

// Destroy wipes every key. It waits for calls in progress, except for BuildRemoval,
// which wipes its copies when it returns. Later calls fail with ErrLocked.
// Destroy is idempotent.
func (k *Keyring) Destroy() {
	defer k.tree.lockExclusively()()
	if k.isActive() {
		k.wipe()
	}
}

// IsLocked reports whether the keyring has been destroyed.
func (k *Keyring) IsLocked() bool {
	k.tree.stateMutex.RLock()
	defer k.tree.stateMutex.RUnlock()
	return !k.isActive()
}

func (k *Keyring) isActive() bool { return k.tree.keyring == k }

func (k *Keyring) wipe() {
	k.subjectKey.Destroy()
	k.nodeKeys.Clear()
	for _, root := range k.pendingRoots {
		root.key.Destroy()
	}
	k.pendingRoots, k.tree.keyring = nil, nil
}

// CloneSubjectKey returns a copy of the permanent subject key, which the caller
// must destroy.
func (k *Keyring) CloneSubjectKey() (keymem.SubjectKey, error) {
	k.tree.stateMutex.RLock()
	defer k.tree.stateMutex.RUnlock()
	if !k.isActive() {
		return keymem.SubjectKey{}, ErrLocked
	}
	return keymem.SubjectKey{Key: k.subjectKey.Clone()}, nil
}

// Lookup returns the key of subject, which the caller must destroy, or
// wire.ErrNotFound. It reads the store once and waits for a commit only if that
// commit rotates the subject's leaf.
func (k *Keyring) Lookup(subject wire.Subject) (keymem.UserKey, error) {
	key, err := k.unwrapUser(subject)
	if errors.Is(err, keymem.ErrAuthentication) {
		// The record and the leaf key may be from different sides of a commit.
		k.tree.storeMutex.RLock()
		defer k.tree.storeMutex.RUnlock()
		key, err = k.unwrapUser(subject)
	}
	return keymem.UserKey{Key: key}, err
}

func (k *Keyring) unwrapUser(subject wire.Subject) (keymem.Key, error) {
	user, found, err := k.tree.readUser(subject)
	if err != nil {
		return keymem.Key{}, err
	}
	k.tree.stateMutex.RLock()
	defer k.tree.stateMutex.RUnlock()
	if !k.isActive() {
		return keymem.Key{}, ErrLocked
	}
	if !found {
		return keymem.Key{}, errUnknownSubject
	}
	bound := newBinding(k.tree.cluster)
	leafKey, err := k.getNodeKey(k.tree.shape.locateLeaf(subject), bound)
	if err != nil {
		return keymem.Key{}, err
	}
	return unwrapKey(leafKey, user.Wrapped, bound.bindUser(subject))
}

// getNodeKey returns the cached key of an existing node. The key is valid while
// the caller holds either read lock.
func (k *Keyring) getNodeKey(nodeIndex NodeIndex, bound binding) (keymem.Key, error) {
	if key := k.nodeKeys.Load(int(nodeIndex)); !key.IsZero() {
		return key, nil
	}
	parent, _ := k.tree.shape.locateInParent(nodeIndex)
	parentKey, err := k.getNodeKey(parent, bound)
	if err != nil {
		return keymem.Key{}, err
	}
	// A missing node fails to unwrap.
	wrapped, _, err := k.tree.nodes.findNode(nodeIndex)
	if err != nil {
		return keymem.Key{}, err
	}
	key, err := unwrapKey(parentKey, wrapped, bound.bindNode(nodeIndex))
	if err != nil {
		return keymem.Key{}, fmt.Errorf("unwrap node %d: %w", nodeIndex, err)
	}
	return k.nodeKeys.StoreIfAbsent(int(nodeIndex), key), nil
}
