package keytree

import (
	"context"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// Config describes a tree.
type Config struct {
	Cluster wire.ClusterID
	// Shape is that of BuildGenesis, and defaults to DefaultShape. From genesis
	// on, a tree has the shape that was committed.
	Shape Shape
	Store Store
	// ReplaceKey returns the key that succeeds retired at a rotated node of
	// level 1 to Depth. Leave it nil, for a random key. It exists so that
	// tests can show that they detect a skipped rotation.
	ReplaceKey func(level uint8, retired keymem.Key) keymem.Key
}

// Tree is one replica's view of the committed tree. One goroutine at a time may
// call Check and Commit; all other methods are safe concurrently with them.
type Tree struct {
	cluster    wire.ClusterID
	store      Store
	replaceKey func(level uint8, retired keymem.Key) keymem.Key

	// storeMutex is write-locked while the store is ahead of the fields below.
	// Lock it before stateMutex.
	storeMutex sync.RWMutex
	// stateMutex is write-locked only to update memory, so that lookups do not
	// wait for store writes. Either read lock keeps the fields below stable.
	stateMutex sync.RWMutex
	root       keymem.WrappedKey
	shape      Shape
	// nodes does not change after genesis.
	nodes   *nodeTable
	keyring *Keyring
}

// Open returns the tree in config.Store, which is empty before genesis. If the
// store changes other than by Commit, destroy the keyring and open a new tree.
func Open(config Config) (*Tree, error) {
	if config.Shape == (Shape{}) {
		config.Shape = DefaultShape
	}
	if err := config.Shape.validate(); err != nil {
		return nil, err
	}
	if config.ReplaceKey == nil {
		config.ReplaceKey = func(uint8, keymem.Key) keymem.Key { return keymem.GenerateKey() }
	}
	tree := &Tree{cluster: config.Cluster, store: config.Store, replaceKey: config.ReplaceKey}
	if err := tree.loadRoot(config.Shape); err != nil {
		return nil, fmt.Errorf("open key tree: %w", err)
	}
	return tree, nil
}

// loadRoot uses shape unless the store has one.
func (t *Tree) loadRoot(shape Shape) error {
	value, found, err := t.store.Get(nil, []byte{rootPrefix})
	if found {
		shape, t.root, err = decodeRootRecord(value)
	}
	if err != nil {
		return err
	}
	return t.setInitialShape(shape)
}

func (t *Tree) setInitialShape(shape Shape) (err error) {
	if shape != t.shape {
		t.shape = shape
		t.nodes, err = newNodeTable(shape, t.store, rootNodeIndex, shape.getMaxDepth())
	}
	return err
}

// Shape returns the geometry of the tree.
func (t *Tree) Shape() Shape {
	t.stateMutex.RLock()
	defer t.stateMutex.RUnlock()
	return t.shape
}

// RootVersion returns the version of the current root, or zero before genesis.
func (t *Tree) RootVersion() Version {
	t.stateMutex.RLock()
	defer t.stateMutex.RUnlock()
	return t.root.Nonce()
}

// LoadNodes reads every node into memory, which is otherwise done on demand. It
// stops when ctx ends.
func (t *Tree) LoadNodes(ctx context.Context) error {
	t.stateMutex.RLock()
	nodes, isEmpty := t.nodes, !isPresent(&t.root)
	t.stateMutex.RUnlock()
	if isEmpty {
		return nil
	}
	return nodes.loadAllRanges(ctx)
}

// Contains reports whether the tree holds a key for subject.
func (t *Tree) Contains(subject wire.Subject) (bool, error) {
	_, found, err := t.readUser(subject)
	return found, err
}

// BuildGenesis returns the first update of a tree, which generates the subject
// key. The caller keeps ownership of root.
func (t *Tree) BuildGenesis(root keymem.Key) *Update {
	subjectKey := keymem.GenerateKey()
	defer subjectKey.Destroy()
	return &Update{Shape: t.Shape(), Root: wrapKey(root, subjectKey, newBinding(t.cluster).bindSubjectKey())}
}

// Commit applies a change that Check returned since the previous Commit. write
// must make the writes readable through the Store, atomically, before it
// returns nil. Commit then wipes the keyring's retired keys.
func (t *Tree) Commit(change *Change, write func([]Write) error) error {
	writes, err := t.encodeWrites(change.update)
	if err != nil {
		return err
	}
	t.storeMutex.Lock()
	defer t.storeMutex.Unlock()
	if err := write(writes); err != nil {
		return err
	}
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	if err := t.setInitialShape(change.update.Shape); err != nil { // Only genesis can differ.
		return err
	}
	// Check loaded these pages, so no reader has loaded them since the write.
	for index := range change.update.Nodes {
		t.nodes.setNode(&change.update.Nodes[index])
	}
	if change.update.IsRotation() {
		t.root, t.shape = change.update.Root, change.update.getResultShape()
		if t.keyring != nil {
			t.keyring.retireKeys(change.rotated)
		}
	}
	return nil
}
