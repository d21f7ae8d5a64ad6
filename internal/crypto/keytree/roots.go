package keytree

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// versionedRoot is the root of a rotation that was built on the root of baseVersion.
type versionedRoot struct {
	key                  keymem.Key
	version, baseVersion Version
}

func findRoot(roots []versionedRoot, version Version) int {
	return slices.IndexFunc(roots, func(root versionedRoot) bool { return root.version == version })
}

// getRootKey returns the current root or a pending one. The caller holds a read lock
// and pendingMutex.
func (k *Keyring) getRootKey(version Version) (keymem.Key, error) {
	if !k.isActive() {
		return keymem.Key{}, ErrLocked
	}
	if version == k.tree.root.Nonce() {
		return k.nodeKeys.Load(int(rootNodeIndex)), nil
	}
	if index := findRoot(k.pendingRoots, version); index >= 0 {
		return k.pendingRoots[index].key, nil
	}
	return keymem.Key{}, fmt.Errorf("root version %x is superseded: %w", version, wire.ErrStale)
}

func (k *Keyring) lockRoots() (unlock func()) {
	k.tree.stateMutex.RLock()
	k.pendingMutex.Lock()
	return func() {
		k.pendingMutex.Unlock()
		k.tree.stateMutex.RUnlock()
	}
}

// cloneBaseRoot returns a copy of the root as of the last of predecessors.
func (k *Keyring) cloneBaseRoot(predecessors []*Update) (keymem.Key, updateBase, error) {
	defer k.lockRoots()()
	base := k.tree.getBase(predecessors)
	key, err := k.getRootKey(base.version)
	if err != nil {
		return keymem.Key{}, base, err
	}
	return key.Clone(), base, nil
}

// addPendingRoot sets update.Root, and keeps a copy of root for the commit.
func (k *Keyring) addPendingRoot(update *Update, root keymem.Key) error {
	defer k.lockRoots()()
	if _, err := k.getRootKey(update.BaseRoot); err != nil {
		return err
	}
	update.Root = wrapKey(root, k.subjectKey.Key, newBinding(k.tree.cluster).bindSubjectKey())
	k.pendingRoots = append(k.pendingRoots, versionedRoot{key: root.Clone(), version: update.Root.Nonce(), baseVersion: update.BaseRoot})
	return nil
}

// retireKeys follows a committed rotation. The caller holds both write locks.
func (k *Keyring) retireKeys(rotated []NodeIndex) {
	version := k.tree.root.Nonce()
	index := findRoot(k.pendingRoots, version)
	if index < 0 {
		k.wipe()
		return
	}
	for _, nodeIndex := range rotated {
		k.nodeKeys.Delete(int(nodeIndex))
	}
	k.nodeKeys.StoreIfAbsent(int(rootNodeIndex), k.pendingRoots[index].key.Clone())
	var descendants []versionedRoot
	for _, root := range k.pendingRoots {
		if root.baseVersion == version || findRoot(descendants, root.baseVersion) >= 0 {
			descendants = append(descendants, root)
		} else {
			root.key.Destroy()
		}
	}
	k.pendingRoots = descendants
}
