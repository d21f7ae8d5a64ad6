package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/harbornote/shredstore/internal/keytree"
	"github.com/harbornote/shredstore/internal/kvtest"
	"github.com/harbornote/shredstore/internal/testutil"
)

// listKeysOfOneSet returns enough keys to evict each other.
func listKeysOfOneSet(store *recentStore) (keys [][]byte) {
	for index := uint64(0); len(keys) < 2*recentSetSize; index++ {
		key := encodeIndexKey(pendingPrefix, index)
		if set, _, _ := store.locateKey(key); set == &store.shards[0].sets[0] {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestRecentStoreAgreesWithItsStore(t *testing.T) {
	store := newRecentStore(kvtest.NewStore(t))
	keys, random := listKeysOfOneSet(store), rand.New(rand.NewPCG(1, 1))
	for step := range 1000 {
		writes := make([]keytree.Write, 3)
		for index := range writes {
			value := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(maxRecentRecordBytes+8))
			writes[index] = keytree.Write{Key: keys[random.IntN(len(keys))], Value: [][]byte{nil, value, value}[random.IntN(3)]}
		}
		testutil.RequireNoError(t, store.Write(writes))
		for _, key := range keys {
			expected, isStored, _ := store.Store.Get(nil, key)
			if value, found, err := store.Get(nil, key); err != nil || found != isStored || !bytes.Equal(value, expected) {
				t.Fatalf("step %d, key %x: value %x, found %t, error %v, expected %x", step, key, value, found, err, expected)
			}
		}
	}
}
