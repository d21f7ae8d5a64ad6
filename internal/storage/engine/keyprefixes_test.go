package engine

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestScanSelectsKeyPrefixes(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	const objectCount = 200
	var expected [][]byte
	scan := storageapi.Scan{User: user, Limit: 7, KeyPrefixes: []storageapi.KeyPrefix{0}}
	// The first record of each object is in the index, and the second in the write buffer.
	for suffix := range 2 {
		testutil.RequireNoError(t, f.engine.Flush())
		for index := range objectCount {
			key := []byte{0: byte(index), 7: 1, 15: byte(suffix)}
			f.put(user, key, newPayload(index))
			f.put(wire.StorageID{2}, key, newPayload(index))
			if index%9 == 4 {
				expected, scan.KeyPrefixes = append(expected, key), append(scan.KeyPrefixes, storageapi.GetKeyPrefix(key))
			}
		}
	}
	slices.SortFunc(expected, bytes.Compare)
	slices.Sort(scan.KeyPrefixes)
	scan.KeyPrefixes = slices.Compact(scan.KeyPrefixes)
	var actual [][]byte
	for hasMore := true; hasMore; {
		decoded := storageapi.DecodeScan(wire.NewDecoder(scan.Append(nil)))
		page := testutil.RequireValue(f.partition.Scan(&decoded, math.MaxInt))
		for _, item := range page.Items {
			actual, scan.After = append(actual, item.Key), item.Key
		}
		hasMore = page.More
	}
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("keys = %x, expected %x", actual, expected)
	}
}
