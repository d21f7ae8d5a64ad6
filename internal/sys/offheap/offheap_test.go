package offheap_test

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/offheap"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestAllocatedElementsAreZeroedWritableAndReleased(t *testing.T) {
	const count = 5000
	elements := testutil.RequireValue(offheap.Allocate[[3]uint32](count))
	if !slices.Equal(elements, make([][3]uint32, count)) {
		t.Errorf("the %d elements differ from the expected %d zero values", len(elements), count)
	}
	elements[count-1][2] = 1
	testutil.RequireNoError(t, offheap.Release(elements))
}
