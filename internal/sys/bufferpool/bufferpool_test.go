package bufferpool

import "testing"

func TestGetReturnsDistinctBuffersOfTheRequestedLength(t *testing.T) {
	for _, length := range []int{1, minBytes - 1, minBytes, minBytes + 1, minBytes + classBytes, maxBytes, maxBytes + 1} {
		Put(Get(length)[:0])
		Put(Get(length)[1:])
		first, second := Get(length), Get(length)
		if len(first) != length || len(second) != length || &first[0] == &second[0] {
			t.Errorf("length %d: buffers have %d and %d bytes at %p and %p", length, len(first), len(second), first, second)
		}
		Put(first)
	}
}
