package keytree

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/wire"
)

// minParallelSubjectCount is the size from which a subtree below the root is
// also built in parallel.
const minParallelSubjectCount = 1024

// subtree is a node and the subjects of a batch that lie below it.
type subtree struct {
	level    uint8
	position Position
	subjects []wire.Subject
}

// split returns the children of t that have subjects below them.
func (t subtree) split(shape Shape) []subtree {
	var children []subtree
	for position, subjects := range shape.groupByAncestor(t.subjects, t.level+1) {
		children = append(children, subtree{level: t.level + 1, position: position, subjects: subjects})
	}
	return children
}

func (t subtree) comparePosition(position Position) int { return cmp.Compare(t.position, position) }

func newRootSubtree(subjects []wire.Subject) subtree {
	return subtree{subjects: slices.Compact(slices.SortedFunc(slices.Values(subjects), compareSubjects))}
}

// buildInput is what the builders of one update share.
type buildInput struct {
	// predecessors are as in BuildRemoval.
	predecessors []*Update
	// observeKey, if set, receives each generated user key.
	observeKey func(wire.Subject, keymem.UserKey)
}

// builder collects the entries of an update. An insertion relies on the
// tree's storeMutex being read-locked.
type builder struct {
	*Keyring
	buildInput
	bound   binding
	scratch keymem.RewrapScratch
	// levels holds the node entries of each level below the root, in order.
	levels [][]NodeEntry
	users  []UserEntry
}

// newBuilder returns a builder whose scratch the caller must destroy.
func (k *Keyring) newBuilder(input buildInput) *builder {
	return &builder{
		Keyring: k, buildInput: input, bound: newBinding(k.tree.cluster), scratch: keymem.NewRewrapScratch(),
		levels: make([][]NodeEntry, k.tree.shape.Depth),
	}
}

// buildChildren calls build for each index of children. The children of the
// root and of large subtrees are built in parallel.
func (b *builder) buildChildren(parent subtree, childCount int, build func(b *builder, index int) error) error {
	if parent.position != rootPosition && len(parent.subjects) < minParallelSubjectCount {
		var err error
		for index := 0; index < childCount && err == nil; index++ {
			err = build(b, index)
		}
		return err
	}
	builders := make([]*builder, childCount)
	err := runTasks(childCount, len(parent.subjects), func(index int) error {
		builders[index] = b.newBuilder(b.buildInput)
		defer builders[index].scratch.Destroy()
		return build(builders[index], index)
	})
	if err != nil {
		return err
	}
	for _, child := range builders {
		b.users = append(b.users, child.users...)
		for level, nodes := range child.levels {
			b.levels[level] = append(b.levels[level], nodes...)
		}
	}
	return nil
}

func (b *builder) finishUpdate(baseRoot Version) *Update {
	return &Update{Shape: b.tree.shape, BaseRoot: baseRoot, Nodes: slices.Concat(b.levels...), Users: b.users}
}

// BuildInsert returns an update that gives a random key to each of subjects that
// has none; Update.Users lists them. Lookup returns the keys after the commit.
//
// An update is built on the committed tree. Check rejects it as stale after a
// rotation, or after an insertion that adds one of the same nodes or subjects.
func (k *Keyring) BuildInsert(subjects []wire.Subject) (*Update, error) {
	return k.BuildObservedInsert(subjects, nil)
}

// BuildObservedInsert is BuildInsert that also passes each new key to observe,
// concurrently. The key is valid only during that call.
func (k *Keyring) BuildObservedInsert(subjects []wire.Subject, observe func(wire.Subject, keymem.UserKey)) (*Update, error) {
	root := newRootSubtree(subjects)
	k.tree.storeMutex.RLock()
	defer k.tree.storeMutex.RUnlock()
	if !k.isActive() {
		return nil, ErrLocked
	}
	b := k.newBuilder(buildInput{observeKey: observe})
	defer b.scratch.Destroy()
	if err := b.insertBelow(root, keymem.Key{}); err != nil {
		return nil, err
	}
	return b.finishUpdate(k.tree.root.Nonce()), nil
}

// insertBelow adds the subjects of node. newKey is the key of a node that this
// update adds, and zero for a committed one, whose key is rarely needed.
func (b *builder) insertBelow(node subtree, newKey keymem.Key) error {
	shape := b.tree.shape
	if len(node.subjects) == 1 && newKey.IsZero() {
		leaf := shape.locateLeaf(node.subjects[0])
		if _, exists, err := b.tree.nodes.findNode(leaf); err != nil {
			return err
		} else if exists {
			node.level, node.position = shape.Depth, leaf
		}
	}
	if node.level == shape.Depth {
		return b.insertUsers(node, newKey)
	}
	parent, children := node.position, node.split(shape)
	return b.buildChildren(node, len(children), func(b *builder, index int) error {
		return b.insertNode(children[index], parent, newKey)
	})
}

// newNodeCipher returns a cipher under newKey or, if that is zero, under the
// committed key of position.
func (b *builder) newNodeCipher(position Position, newKey keymem.Key) (*keymem.Cipher, error) {
	if !newKey.IsZero() {
		return newKey.NewCipher(), nil
	}
	key, err := b.getNodeKey(position, b.bound)
	if err != nil {
		return nil, err
	}
	return key.NewCipher(), nil
}

func (b *builder) insertNode(node subtree, parent Position, newParentKey keymem.Key) error {
	if _, exists, err := b.tree.nodes.findNode(node.position); err != nil {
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
	entry := NodeEntry{Position: node.position, Wrapped: cipher.Wrap(key, keymem.GenerateNonce(), b.bound.bindNode(node.position))}
	cipher.Destroy()
	b.levels[node.level-1] = append(b.levels[node.level-1], entry)
	return b.insertBelow(node, key)
}

func (b *builder) insertUsers(leaf subtree, newKey keymem.Key) error {
	cipher, err := b.newNodeCipher(leaf.position, newKey)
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

func comparePosition(node NodeEntry, position Position) int {
	return cmp.Compare(node.Position, position)
}
