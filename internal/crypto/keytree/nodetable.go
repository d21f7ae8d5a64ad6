package keytree

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/offheap"
)

const (
	// pagesPerRange is the number of consecutive pages that are loaded together on demand.
	pagesPerRange = 128
	// rangesPerBulkScan divides the scans that load a whole table, most of whose ranges are empty in a deep tree.
	// A reader of one of these ranges waits for the scan.
	rangesPerBulkScan = 32
)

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
	// shape gives the fan-out only.
	shape Shape
	store Store
	// The table has the pages of the nodes in [first, limit), which are whole levels.
	first, limit NodeIndex
	// deeper has those of the next level, once a deepening needs them.
	deeper atomic.Pointer[nodeTable]
	ranges []pageRange
	// slotIndexes holds the slot of each page. Slot 0 is an empty page.
	slotIndexes   []uint32
	lastSlotIndex atomic.Uint32
	// slots is outside the Go heap, and is released once the table is unreachable.
	slots []keymem.WrappedKey
}

// newNodeTable returns a table of the pages from first up to those of the parents of level
// depth. It reserves address space; a slot uses memory once it is assigned.
func newNodeTable(shape Shape, store Store, first NodeIndex, depth uint8) (*nodeTable, error) {
	limit := shape.firstNodeIndex(depth)
	pageCount := int(limit - first)
	slots, err := offheap.Allocate[keymem.WrappedKey]((1 + pageCount) << shape.FanoutBits)
	if err != nil {
		return nil, fmt.Errorf("allocate the table of wrapped node keys: %w", err)
	}
	table := &nodeTable{
		shape: shape, store: store, first: first, limit: limit,
		ranges:      make([]pageRange, (pageCount+pagesPerRange-1)/pagesPerRange),
		slotIndexes: make([]uint32, pageCount),
		slots:       slots,
	}
	runtime.AddCleanup(table, func(slots []keymem.WrappedKey) { _ = offheap.Release(slots) }, slots)
	return table, nil
}

// reserveLevel makes room for the nodes of level, which is at most one below the deepest so far.
// It is not safe concurrently with itself.
func (t *nodeTable) reserveLevel(level uint8) error {
	if deeper := t.deeper.Load(); deeper != nil {
		return deeper.reserveLevel(level)
	}
	if t.limit >= t.shape.firstNodeIndex(level) {
		return nil
	}
	deeper, err := newNodeTable(t.shape, t.store, t.limit, level)
	t.deeper.Store(deeper)
	return err
}

// findTable returns the table with the page of parent, or nil if its level has no pages.
func (t *nodeTable) findTable(parent NodeIndex) *nodeTable {
	for t != nil && parent >= t.limit {
		t = t.deeper.Load()
	}
	return t
}

func (t *nodeTable) getPage(parent NodeIndex) page {
	return t.slots[t.slotIndexes[parent-t.first]<<t.shape.FanoutBits:][:1<<t.shape.FanoutBits]
}

func (t *nodeTable) assignSlot(parent NodeIndex) page {
	if slotIndex := &t.slotIndexes[parent-t.first]; *slotIndex == 0 {
		*slotIndex = t.lastSlotIndex.Add(1)
	}
	return t.getPage(parent)
}

func (t *nodeTable) locateRange(parent NodeIndex) int { return int(parent-t.first) / pagesPerRange }

// loadRanges loads those of the ranges in [firstIndex, endIndex) that are not loaded, with one scan.
func (t *nodeTable) loadRanges(firstIndex, endIndex int) error {
	ranges, needsScan := t.ranges[firstIndex:endIndex], false
	for index := range ranges {
		ranges[index].loadMutex.Lock()
		needsScan = needsScan || !ranges[index].isLoaded.Load()
	}
	defer func() {
		for index := range ranges {
			ranges[index].loadMutex.Unlock()
		}
	}()
	if !needsScan {
		return nil
	}
	first, end := t.first+NodeIndex(firstIndex*pagesPerRange), min(t.first+NodeIndex(endIndex*pagesPerRange), t.limit)
	err := t.store.Scan(appendPageKey(nil, first), appendPageKey(nil, end), func(key, value []byte) error {
		parent := NodeIndex(binary.BigEndian.Uint32(key[1:]))
		if t.ranges[t.locateRange(parent)].isLoaded.Load() {
			return nil // The page is in use, and may be newer than the scan.
		}
		return t.assignSlot(parent).decodeFrom(value)
	})
	if err != nil {
		return err
	}
	for index := range ranges {
		ranges[index].isLoaded.Store(true)
	}
	return nil
}

// loadAllRanges stops when ctx ends.
func (t *nodeTable) loadAllRanges(ctx context.Context) (err error) {
	for table := t; table != nil; table = table.deeper.Load() {
		for index := 0; index < len(table.ranges) && err == nil; index += rangesPerBulkScan {
			err = cmp.Or(table.loadRanges(index, min(index+rangesPerBulkScan, len(table.ranges))), ctx.Err())
		}
	}
	return err
}

// readPage returns the page of parent, which is valid while t is reachable. It is nil if
// the level of parent has no pages.
func (t *nodeTable) readPage(parent NodeIndex) (page, error) {
	table := t.findTable(parent)
	if table == nil {
		return nil, nil
	}
	if index := table.locateRange(parent); !table.ranges[index].isLoaded.Load() {
		if err := table.loadRanges(index, index+1); err != nil {
			return nil, err
		}
	}
	return table.getPage(parent), nil
}

// findNode returns the wrapped key of a non-root node.
func (t *nodeTable) findNode(nodeIndex NodeIndex) (wrapped keymem.WrappedKey, found bool, err error) {
	parent, childIndex := t.shape.locateInParent(nodeIndex)
	committed, err := t.readPage(parent)
	if committed != nil {
		wrapped = committed[childIndex]
	}
	runtime.KeepAlive(t)
	return wrapped, isPresent(&wrapped), err
}

// appendChildren appends the children of a node, in ascending order.
func (t *nodeTable) appendChildren(children []NodeEntry, parent NodeIndex) ([]NodeEntry, error) {
	committed, err := t.readPage(parent)
	for childIndex := range committed {
		if wrapped := &committed[childIndex]; isPresent(wrapped) {
			children = append(children, NodeEntry{NodeIndex: t.shape.locateChild(parent, byte(childIndex)), Wrapped: *wrapped})
		}
	}
	runtime.KeepAlive(t)
	return children, err
}

// setNode adds or replaces a node whose parent's page is loaded.
func (t *nodeTable) setNode(node *NodeEntry) {
	parent, childIndex := t.shape.locateInParent(node.NodeIndex)
	t.findTable(parent).assignSlot(parent)[childIndex] = node.Wrapped
	runtime.KeepAlive(t)
}
