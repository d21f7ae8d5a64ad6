package partition

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestMedianKeyFallsBetweenUsers(t *testing.T) {
	users := []wire.StorageID{{0x10, 5}, {0x20, 7, 1}, {0x20, 9, 3}, {0x30, 1}}
	for _, test := range []struct {
		weights     []int64
		expected    wire.StorageID
		expectedErr error
	}{
		{[]int64{1, 1, 1, 1}, wire.StorageID{0x20, 9}, nil},
		{[]int64{1, 1, 1, 20}, wire.StorageID{0x30}, nil},
		{[]int64{1, 100, 1, 1}, wire.StorageID{}, errDominantUser},
	} {
		var totalWeight int64
		for _, weight := range test.weights {
			totalWeight += weight
		}
		key, err := findMedianKey(totalWeight, func(visit func(wire.StorageID, int64)) error {
			for index, weight := range test.weights {
				for range weight {
					visit(users[index], 1)
				}
			}
			return nil
		})
		if key != test.expected || !errors.Is(err, test.expectedErr) {
			t.Errorf("weights %v: key = %x, error = %v, expected %x and %v", test.weights, key, err, test.expected, test.expectedErr)
		}
	}
}
