package layers

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
)

// cursor is the unread part of the layer at depth.
type cursor struct {
	depth    int
	elements []element
	segments []Segment
}

// compareElements puts a damaged span before the items at its address.
func compareElements(a, b *element) int {
	switch order := a.address.Compare(b.address); {
	case order != 0 || a.item == nil && b.item == nil:
		return order
	case a.item == nil:
		return -1
	case b.item == nil:
		return 1
	default:
		return bytes.Compare(a.item.Record.Key, b.item.Record.Key)
	}
}

// cursorHeap orders cursors that have elements by their first one, and then the newest layer first. It implements heap.Interface.
type cursorHeap []*cursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *cursorHeap) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursorHeap) Less(a, b int) bool {
	return cmp.Or(compareElements(&h[a].elements[0], &h[b].elements[0]), h[b].depth-h[a].depth) < 0
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// layerMerger merges the hundreds of layers that a restore point may have.
type layerMerger struct {
	reader *Reader
	heap   cursorHeap
	// emptied holds the cursors whose next segment is read only once another element is needed.
	emptied []*cursor
}

// takeSmallest consumes every version of the smallest element, and returns the newest and the
// index of its layer. It returns nil at the end.
func (m *layerMerger) takeSmallest(ctx context.Context) (smallest *element, depth int, _ error) {
	if err := m.loadEmptied(ctx); err != nil || len(m.heap) == 0 {
		return nil, 0, err
	}
	smallest, depth = &m.heap[0].elements[0], m.heap[0].depth
	for isVersion := true; isVersion; {
		if c := m.heap[0]; len(c.elements) > 1 {
			c.elements = c.elements[1:]
			heap.Fix(&m.heap, 0)
		} else {
			m.emptied = append(m.emptied, heap.Pop(&m.heap).(*cursor))
		}
		isVersion = smallest.item != nil && len(m.heap) > 0 && compareElements(&m.heap[0].elements[0], smallest) == 0
	}
	return smallest, depth, nil
}

// loadEmptied reads the next segments of the emptied cursors concurrently.
func (m *layerMerger) loadEmptied(ctx context.Context) error {
	for len(m.emptied) > 0 {
		var loaded []*cursor
		var segments []Segment
		for _, c := range m.emptied {
			if len(c.segments) > 0 {
				loaded, segments, c.segments = append(loaded, c), append(segments, c.segments[0]), c.segments[1:]
			}
		}
		contents, err := m.reader.loadSegments(ctx, segments)
		if err != nil {
			return err
		}
		m.emptied = m.emptied[:0]
		for index, c := range loaded {
			if c.elements = contents[index]; len(c.elements) > 0 {
				heap.Push(&m.heap, c)
			} else {
				m.emptied = append(m.emptied, c)
			}
		}
	}
	return nil
}
