package chunkcache

import "testing"

func TestChunkIsCopiedAtItsSecondOffer(t *testing.T) {
	cache, chunk := New(1<<20), []byte("chunk")
	cache.Offer(Key{}, chunk)
	if cache.Get(Key{}) != nil {
		t.Fatal("the first offer stored the chunk")
	}
	cache.Offer(Key{}, chunk)
	clear(chunk)
	if actual := cache.Get(Key{}); string(actual) != "chunk" {
		t.Fatalf("chunk = %q, expected %q", actual, "chunk")
	}
}

func TestLeastRecentlyUsedChunkIsEvicted(t *testing.T) {
	const chunkBytes = 4096
	cache := New(2 * (chunkBytes + entryOverheadBytes))
	for _, index := range []uint32{0, 0, 1, 1, 1, 2, 2} {
		cache.Get(Key{Index: 0})
		cache.Offer(Key{Index: index}, make([]byte, chunkBytes))
	}
	for index, expected := range []bool{true, false, true} {
		if isCached := cache.Get(Key{Index: uint32(index)}) != nil; isCached != expected {
			t.Errorf("chunk %d: cached = %t, expected %t", index, isCached, expected)
		}
	}
}
