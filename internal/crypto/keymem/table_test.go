package keymem

import (
	"runtime"
	"testing"
)

func TestSparseTableAllocatesOnlyItsUsedPages(t *testing.T) {
	const size, maxAllocatedBytes = 1<<23 + 1, 8 << 20
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	table, indexes := NewTable(size), []int{0, 1023, 1024, size - 1}
	for _, index := range indexes {
		if key := GenerateKey(); table.StoreIfAbsent(index, key) != key || table.Load(index) != key {
			t.Fatalf("index %d does not hold the stored key", index)
		}
	}
	table.Delete(size / 2)
	table.Clear()
	for _, index := range append(indexes, size/2) {
		if !table.Load(index).IsZero() {
			t.Errorf("index %d holds a key after Clear", index)
		}
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
		t.Errorf("allocatedBytes = %d, expected at most %d", allocatedBytes, maxAllocatedBytes)
	}
}
