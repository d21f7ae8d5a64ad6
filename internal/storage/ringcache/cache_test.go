package ringcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func newKey(number int) Key { return Key{Scope: uint64(number % 3), Name: fmt.Append(nil, number/3)} }

func TestCacheNeverReturnsReplacedOrForeignValue(t *testing.T) {
	const keyCount, stepCount = 2000, 200_000
	for name, bytesPerSlot := range map[string]int64{"spare slots": 64, "colliding slots": 8192} {
		t.Run(name, func(t *testing.T) {
			cache, random := New(2*shardCount*blockBytes, bytesPerSlot), rand.New(rand.NewPCG(1, 0))
			latest, hitCount := make(map[int][]byte), 0
			for step := range stepCount {
				number := random.IntN(keyCount)
				actual, exists := cache.AppendValue(nil, newKey(number))
				if exists {
					hitCount++
					if !bytes.Equal(actual, latest[number]) {
						t.Fatalf("step %d: key %d has value %.16q, expected %.16q", step, number, actual, latest[number])
					}
				}
				// Some values exceed MaxItemBytes.
				value := bytes.Repeat(fmt.Appendf(nil, "%08d", step), random.IntN(1<<random.IntN(12)))
				latest[number] = value
				if random.IntN(2) == 0 {
					cache.Set(newKey(number), value[:len(value)/2], value[len(value)/2:])
				} else {
					cache.Replace(newKey(number), value)
				}
			}
			if hitCount < stepCount/100 {
				t.Fatalf("%d of %d lookups hit, expected at least 1%%", hitCount, stepCount)
			}
			if blockCount := len(cache.shards[0].blocks); blockCount != 2 {
				t.Fatalf("a shard has %d blocks, expected 2", blockCount)
			}
		})
	}
}

func TestOnlySetAddsKeys(t *testing.T) {
	cache := New(shardCount*blockBytes, 64)
	cache.Replace(newKey(1), []byte("value"))
	if isCached(cache, newKey(1)) {
		t.Fatal("Replace added a key")
	}
	cache.Set(newKey(1))
	if !isCached(cache, newKey(1)) {
		t.Fatal("Set did not add a key with an empty value")
	}
}

func TestCacheSmallerThanItsBlocksStaysEmpty(t *testing.T) {
	cache := New(1024, 64)
	cache.Set(newKey(1), []byte("value"))
	if isCached(cache, newKey(1)) {
		t.Fatal("a cache of 1024 bytes holds a key")
	}
}

func isCached(cache *Cache, key Key) bool {
	_, exists := cache.AppendValue(nil, key)
	return exists
}
