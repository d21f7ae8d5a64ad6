package keytree

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/offheap"
)

// pagesPerRange is the number of consecutive pages that one scan of the store loads.
const pagesPerRange = 128

// A page holds the wrapped keys of an interior node's children, by child index.
// The element of a missing child is zero.
type page []keymem.WrappedKey

func isPresent(wrapped *keymem.WrappedKey) bool { return *wrapped != keymem.WrappedKey{} }

type pageRange struct {
	loadMutex sync.Mutex
	isLoaded  atomic.Bool
}

// nodeTable caches the store's pages, which it loads on demand and never evicts:
// 336 MB for a full tree of DefaultShape. It is safe for concurrent use, except
// that the caller must order setNode with every use of that node's page.
type nodeTable struct {
	shape  Shape
	store  Store
	ranges []pageRange
	// slotIndexes holds the slot of each interior node index. Slot 0 is an empty page.
	slotIndexes   []uint32
	lastSlotIndex atomic.Uint32
	// slots is outside the Go heap, and is released once the table is unreachable.
	slots []keymem.WrappedKey
}

// newNodeTable reserves address space. A slot uses memory once it is assigned.
func newNodeTable(shape Shape, store Store) (*nodeTable, error) {
	slots, err := offheap.Allocate[keymem.WrappedKey]((1 + shape.interiorCount()) << shape.FanoutBits)
	if err != nil {
		return nil, fmt.Errorf("allocate the table of wrapped node keys: %w", err)
	}
	table := &nodeTable{
		shape: shape, store: store,
		ranges:      make([]pageRange, shape.interiorCount()/pagesPerRange+1),
		slotIndexes: make([]uint32, shape.interiorCount()),
		slots:       slots,
	}
	runtime.AddCleanup(table, func(slots []keymem.WrappedKey) { _ = offheap.Release(slots) }, slots)
	return table, nil
}

func (t *nodeTable) getSlot(slotIndex uint32) page {
	return t.slots[slotIndex<<t.shape.FanoutBits:][:1<<t.shape.FanoutBits]
}

func (t *nodeTable) assignSlot(parent NodeIndex) page {
	if t.slotIndexes[parent] == 0 {
		t.slotIndexes[parent] = t.lastSlotIndex.Add(1)
	}
	return t.getSlot(t.slotIndexes[parent])
}

// loadRange loads the page of parent and its neighbors, unless they are loaded.
func (t *nodeTable) loadRange(parent NodeIndex) error {
	pages := &t.ranges[parent/pagesPerRange]
	if pages.isLoaded.Load() {
		return nil
	}
	pages.loadMutex.Lock()
	defer pages.loadMutex.Unlock()
	if pages.isLoaded.Load() {
		return nil
	}
	first := parent - parent%pagesPerRange
	end := min(first+pagesPerRange, NodeIndex(len(t.slotIndexes)))
	err := t.store.Scan(appendPageKey(nil, first), appendPageKey(nil, end), func(key, value []byte) error {
		return t.assignSlot(NodeIndex(binary.BigEndian.Uint32(key[1:]))).decodeFrom(value)
	})
	pages.isLoaded.Store(err == nil)
	return err
}

// findNode returns the wrapped key of a non-root node.
func (t *nodeTable) findNode(nodeIndex NodeIndex) (wrapped keymem.WrappedKey, found bool, err error) {
	parent, childIndex := t.shape.locateInParent(nodeIndex)
	if err = t.loadRange(parent); err == nil {
		wrapped = t.getSlot(t.slotIndexes[parent])[childIndex]
	}
	runtime.KeepAlive(t)
	return wrapped, isPresent(&wrapped), err
}

// appendChildren appends the children of an interior node index, in ascending order.
func (t *nodeTable) appendChildren(children []NodeEntry, parent NodeIndex) ([]NodeEntry, error) {
	if err := t.loadRange(parent); err != nil {
		return nil, err
	}
	committed := t.getSlot(t.slotIndexes[parent])
	for childIndex := range committed {
		if wrapped := &committed[childIndex]; isPresent(wrapped) {
			children = append(children, NodeEntry{NodeIndex: t.shape.locateChild(parent, byte(childIndex)), Wrapped: *wrapped})
		}
	}
	runtime.KeepAlive(t)
	return children, nil
}

// setNode adds or replaces a node whose parent's page is loaded.
func (t *nodeTable) setNode(node *NodeEntry) {
	parent, childIndex := t.shape.locateInParent(node.NodeIndex)
	t.assignSlot(parent)[childIndex] = node.Wrapped
	runtime.KeepAlive(t)
}
