package keytree

import (
	"encoding/binary"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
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
	// subjectKeys holds the wrappings of the subject key, and minDepths the smallest depth
	// that their trees can have had. Both are indexed by Shape.FanoutBits.
	subjectKeys map[uint8]wrappedSet
	minDepths   map[uint8]uint8
	nodes       map[childLocation]wrappedSet
	users       map[wire.Subject]wrappedSet
}

// childLocation names a node as a page does, which needs no shape.
type childLocation struct {
	parent     NodeIndex
	childIndex byte
}

func newChildLocation(parent NodeIndex, childIndex byte) childLocation {
	return childLocation{parent: parent, childIndex: childIndex}
}

// NewPool returns an empty pool.
func NewPool() *Pool {
	pool := &Pool{
		subjectKeys: map[uint8]wrappedSet{}, minDepths: map[uint8]uint8{},
		nodes: map[childLocation]wrappedSet{}, users: map[wire.Subject]wrappedSet{},
	}
	// A user's record may have outlived every record of the shape in which it was written.
	for _, shape := range genesisShapes {
		pool.minDepths[shape.FanoutBits] = shape.Depth
	}
	return pool
}

func (p *Pool) addRoot(shape Shape, root keymem.WrappedKey) {
	addWrapped(p.subjectKeys, shape.FanoutBits, root)
	if depth, exists := p.minDepths[shape.FanoutBits]; !exists || shape.Depth < depth {
		p.minDepths[shape.FanoutBits] = shape.Depth
	}
}

// AddUpdate adds the wrapped keys of update and ignores its removals.
func (p *Pool) AddUpdate(update *Update) {
	if update.IsRotation() && update.Shape.validate() == nil {
		p.addRoot(update.Shape, update.Root)
	}
	for _, node := range update.Nodes {
		addWrapped(p.nodes, newChildLocation(update.Shape.locateInParent(node.NodeIndex)), node.Wrapped)
	}
	for _, user := range update.Users {
		addWrapped(p.users, user.Subject, user.Wrapped)
	}
}

// AddRecord adds the wrapped keys of a Store record. It ignores other records.
func (p *Pool) AddRecord(key, value []byte) {
	switch {
	case len(key) == 1 && key[0] == rootPrefix:
		if shape, root, err := decodeRootRecord(value); err == nil {
			p.addRoot(shape, root)
		}
	case len(key) == pageKeyBytes && key[0] == pagePrefix && len(value)%pageEntryBytes == 0:
		for entry := range slices.Chunk(value, pageEntryBytes) {
			addWrapped(p.nodes, newChildLocation(NodeIndex(binary.BigEndian.Uint32(key[1:])), entry[0]), keymem.WrappedKey(entry[1:]))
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
// also finds a key that was kept under a new version. It tries a user's wrappings under
// every node of her path that can have been her leaf, whatever the shape is now.
func (p *Pool) Recover(cluster wire.ClusterID, roots []keymem.Key) Recovered {
	recovered := Recovered{UserKeys: map[wire.Subject][]keymem.Key{}}
	for fanoutBits := range p.subjectKeys {
		p.recoverTree(&recovered, Shape{FanoutBits: fanoutBits, Depth: p.minDepths[fanoutBits]}, newBinding(cluster), roots)
	}
	return recovered
}

func (p *Pool) recoverTree(recovered *Recovered, shape Shape, bound binding, roots []keymem.Key) {
	nodeKeys := map[NodeIndex][]keymem.Key{}
	var recoverNode func(NodeIndex) []keymem.Key
	recoverNode = func(nodeIndex NodeIndex) []keymem.Key {
		if nodeIndex == rootNodeIndex {
			return roots
		}
		keys, exists := nodeKeys[nodeIndex]
		if !exists {
			location := newChildLocation(shape.locateInParent(nodeIndex))
			if len(p.nodes[location]) == 0 {
				return nil
			}
			keys = unwrapAll(recoverNode(location.parent), p.nodes[location], bound.bindNode(nodeIndex))
			nodeKeys[nodeIndex] = keys
		}
		return keys
	}
	recovered.SubjectKeys = append(recovered.SubjectKeys, unwrapAll(roots, p.subjectKeys[shape.FanoutBits], bound.bindSubjectKey())...)
	for subject, candidates := range p.users {
		var leafKeys []keymem.Key
		for level := shape.Depth; level <= shape.getDepthLimit(); level++ {
			leafKeys = append(leafKeys, recoverNode(shape.locateAncestor(subject, level))...)
		}
		if keys := unwrapAll(leafKeys, candidates, bound.bindUser(subject)); len(keys) > 0 {
			recovered.UserKeys[subject] = append(recovered.UserKeys[subject], keys...)
		}
	}
	for _, keys := range nodeKeys {
		destroyKeys(keys)
	}
}

func destroyKeys(keys []keymem.Key) {
	for _, key := range keys {
		key.Destroy()
	}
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
