package listing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestInsertionsAndDeletionsKeepTheOrder(t *testing.T) {
	for _, count := range []int{0, 1, 100, 5 * minDividedCount} {
		var sorted, removed, expected []address
		var batches [3][]address
		for _, value := range rand.Perm(count) {
			index := rand.IntN(len(batches))
			batches[index] = append(batches[index], address(value))
			if value%3 == 0 {
				removed = append(removed, address(value))
			} else {
				expected = append(expected, address(value))
			}
		}
		for _, added := range batches {
			sorted = insertAddresses(sorted, added, cmp.Compare, 4)
		}
		slices.Sort(expected)
		if sorted = deleteAddresses(sorted, removed, cmp.Compare, 4); !slices.Equal(sorted, expected) {
			t.Errorf("count %d: the %d remaining addresses differ from the %d expected", count, len(sorted), len(expected))
		}
	}
}

func TestParallelSortMatchesSequentialSort(t *testing.T) {
	for workerCount := 1; workerCount <= 8; workerCount++ {
		addresses := make([]address, 5*minDividedCount)
		for index := range addresses {
			addresses[index] = rand.Uint32()
		}
		expected := slices.Sorted(slices.Values(addresses))
		if sortAddresses(addresses, cmp.Compare[address], workerCount); !slices.Equal(addresses, expected) {
			t.Errorf("workerCount=%d: the addresses are not sorted", workerCount)
		}
	}
}
