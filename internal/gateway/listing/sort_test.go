package listing

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestSortByNameMatchesSequentialSort(t *testing.T) {
	for _, distinctNameCount := range []int{1, 3, 1 << 30} {
		random := rand.New(rand.NewPCG(1, 0))
		keys, expected := make([]sortKey, 5*minDividedKeys), make([]string, 5*minDividedKeys)
		for index := range keys {
			expected[index] = strconv.Itoa(random.IntN(distinctNameCount))
			keys[index].name = expected[index]
		}
		slices.Sort(expected)
		sortByName(keys, maxSortDepth)
		if !slices.EqualFunc(keys, expected, func(key sortKey, name string) bool { return key.name == name }) {
			t.Errorf("distinctNameCount=%d: the keys are not sorted", distinctNameCount)
		}
	}
}
