package tracing

import "iter"

// ring holds the latest elements. It grows on demand, so an idle gateway pays nothing for it.
type ring[Element any] struct {
	elements    []Element
	oldestIndex int
}

// push replaces the oldest element once there are maxCount.
func (r *ring[Element]) push(element Element, maxCount int) {
	if len(r.elements) < maxCount {
		r.elements = append(r.elements, element)
		return
	}
	r.elements[r.oldestIndex] = element
	r.oldestIndex = (r.oldestIndex + 1) % maxCount
}

// getNewest returns nil if the ring is empty.
func (r *ring[Element]) getNewest() *Element {
	for element := range r.iterateFromNewest() {
		return element
	}
	return nil
}

func (r *ring[Element]) iterateFromNewest() iter.Seq[*Element] {
	return func(yield func(*Element) bool) {
		for offset := len(r.elements) - 1; offset >= 0; offset-- {
			if !yield(&r.elements[(r.oldestIndex+offset)%len(r.elements)]) {
				return
			}
		}
	}
}
