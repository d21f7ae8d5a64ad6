package keytree

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// minParallelSubjectCount is the size from which a subtree below the root is
// also built in parallel.
const minParallelSubjectCount = 1024

// subtree is a node and the subjects of a batch that lie below it.
type subtree struct {
	level     uint8
	nodeIndex NodeIndex
	subjects  []wire.Subject
}

// split returns the children of t that have subjects below them.
func (t subtree) split(shape Shape) []subtree {
	var children []subtree
	for nodeIndex, subjects := range shape.groupByAncestor(t.subjects, t.level+1) {
		children = append(children, subtree{level: t.level + 1, nodeIndex: nodeIndex, subjects: subjects})
	}
	return children
}

func (t subtree) compareNodeIndex(nodeIndex NodeIndex) int {
	return cmp.Compare(t.nodeIndex, nodeIndex)
}

func newRootSubtree(subjects []wire.Subject) subtree {
	return subtree{subjects: slices.Compact(slices.SortedFunc(slices.Values(subjects), compareSubjects))}
}

// buildInput is what the builders of one update share.
type buildInput struct {
	// predecessors are as in BuildRemoval.
	predecessors []*Update
	// shape is that of the tree as of the last predecessor.
	shape Shape
	// isDeepening makes a rotation split the leaves of its subjects, and remove nobody.
	isDeepening bool
	// baseRoot, in an insertion, is the root as of the last predecessor.
	baseRoot keymem.Key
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
		levels: make([][]NodeEntry, input.shape.Depth+1),
	}
}

// buildChildren calls build for each index of children. The children of the
// root and of large subtrees are built in parallel.
func (b *builder) buildChildren(parent subtree, childCount int, build func(b *builder, index int) error) error {
	if parent.nodeIndex != rootNodeIndex && len(parent.subjects) < minParallelSubjectCount {
		var err error
		for index := 0; index < childCount && err == nil; index++ {
			err = build(b, index)
		}
		return err
	}
	builders := make([]*builder, childCount)
	minSubjectsPerWorker := minInsertedSubjectsPerWorker
	if b.baseRoot.IsZero() {
		minSubjectsPerWorker = minRotatedSubjectsPerWorker
	}
	err := runTasks(childCount, len(parent.subjects)/minSubjectsPerWorker, func(index int) error {
		builders[index] = b.newBuilder(b.buildInput)
		defer builders[index].scratch.Destroy()
		return build(builders[index], index)
	})
	if err != nil {
		return err
	}
	for _, child := range builders {
		b.users = append(b.users, child.users...)
	}
	parts := make([][]NodeEntry, 1+len(builders))
	for level := range b.levels {
		parts[0] = b.levels[level]
		for index, child := range builders {
			parts[1+index] = child.levels[level]
		}
		b.levels[level] = slices.Concat(parts...)
	}
	return nil
}

func (b *builder) finishUpdate(baseRoot Version) *Update {
	return &Update{Shape: b.shape, BaseRoot: baseRoot, Nodes: slices.Concat(b.levels...), Users: b.users}
}

func compareNodeIndex(node NodeEntry, nodeIndex NodeIndex) int {
	return cmp.Compare(node.NodeIndex, nodeIndex)
}

func compareNodes(left, right NodeEntry) int { return compareNodeIndex(left, right.NodeIndex) }
