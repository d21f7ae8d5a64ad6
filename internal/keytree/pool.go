package keytree

import (
	"encoding/binary"
	"slices"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/wire"
)

type wrappedSet map[keymem.WrappedKey]struct{}

func addWrapped[K comparable](sets map[K]wrappedSet, name K, wrapped keymem.WrappedKey) {
	if sets[name] == nil {
		sets[name] = wrappedSet{}
	}
	sets[name][wrapped] = struct{}{}
}

// Pool is the adversary's view of a tree: wrapped keys of any age, committed or
// not. It is held in memory and is not safe for concurrent use.
type Pool struct {
	shape Shape
	// nodes[rootPosition] holds the wrappings of the subject key.
	nodes map[Position]wrappedSet
	users map[wire.Subject]wrappedSet
}

// NewPool returns an empty pool for a tree of the given shape.
func NewPool(shape Shape) *Pool {
	return &Pool{shape: shape, nodes: map[Position]wrappedSet{}, users: map[wire.Subject]wrappedSet{}}
}

// AddUpdate adds the wrapped keys of update and ignores its removals.
func (p *Pool) AddUpdate(update *Update) {
	if update.IsRotation() {
		addWrapped(p.nodes, rootPosition, update.Root)
	}
	for _, node := range update.Nodes {
		addWrapped(p.nodes, node.Position, node.Wrapped)
	}
	for _, user := range update.Users {
		addWrapped(p.users, user.Subject, user.Wrapped)
	}
}

// AddRecord adds the wrapped keys of a Store record. It ignores other records.
func (p *Pool) AddRecord(key, value []byte) {
	switch {
	case len(key) == 1 && key[0] == rootPrefix:
		if _, root, err := decodeRootRecord(value); err == nil {
			addWrapped(p.nodes, rootPosition, root)
		}
	case len(key) == len(encodePageKey(0)) && key[0] == pagePrefix && len(value)%pageEntryBytes == 0:
		for child := range page(value).listChildren(p.shape, Position(binary.BigEndian.Uint32(key[1:]))) {
			addWrapped(p.nodes, child.Position, child.Wrapped)
		}
	case len(key) > 0 && key[0] == userPrefix:
		if user, err := decodeUserRecord(key, value); err == nil {
			addWrapped(p.users, user.Subject, user.Wrapped)
		}
	}
}

// HasWrappedKey reports whether the pool holds a wrapped key of subject.
func (p *Pool) HasWrappedKey(subject wire.Subject) bool { return len(p.users[subject]) > 0 }

// Recovered holds the distinct keys that a set of roots reaches. Uncommitted
// updates can give a cluster several subject keys and a subject several keys.
type Recovered struct {
	SubjectKeys []keymem.Key
	UserKeys    map[wire.Subject][]keymem.Key
}

// Destroy wipes every key.
func (r Recovered) Destroy() {
	destroyKeys(r.SubjectKeys)
	for _, keys := range r.UserKeys {
		destroyKeys(keys)
	}
}

// Recover unwraps to a fixed point from roots. It tries every key known at a
// node on every wrapping of that node's children, whatever their versions, so it
// also finds a key that was kept under a new version.
func (p *Pool) Recover(cluster wire.ClusterID, roots []keymem.Key) Recovered {
	bound := newBinding(cluster)
	nodeKeys := map[Position][]keymem.Key{}
	var recoverNode func(Position) []keymem.Key
	recoverNode = func(position Position) []keymem.Key {
		if position == rootPosition {
			return roots
		}
		keys, exists := nodeKeys[position]
		if !exists {
			parent, _ := p.shape.locateInParent(position)
			parentKeys := recoverNode(parent)
			keys = unwrapAll(parentKeys, p.nodes[position], bound.bindNode(position))
			nodeKeys[position] = keys
		}
		return keys
	}
	recovered := Recovered{
		SubjectKeys: unwrapAll(roots, p.nodes[rootPosition], bound.bindSubjectKey()),
		UserKeys:    map[wire.Subject][]keymem.Key{},
	}
	for subject, candidates := range p.users {
		leafKeys := recoverNode(p.shape.locateLeaf(subject))
		if keys := unwrapAll(leafKeys, candidates, bound.bindUser(subject)); len(keys) > 0 {
			recovered.UserKeys[subject] = keys
		}
	}
	for _, keys := range nodeKeys {
		destroyKeys(keys)
	}
	return recovered
}

// unwrapAll returns the distinct keys that any of parentKeys unwraps.
func unwrapAll(parentKeys []keymem.Key, candidates wrappedSet, additionalData []byte) []keymem.Key {
	var keys []keymem.Key
	for _, parentKey := range parentKeys {
		cipher := parentKey.NewCipher()
		for wrapped := range candidates {
			key, err := cipher.Unwrap(wrapped, additionalData)
			if err != nil || slices.ContainsFunc(keys, key.Equal) {
				key.Destroy()
				continue
			}
			keys = append(keys, key)
		}
		cipher.Destroy()
	}
	return keys
}
