package listing

import (
	"slices"
	"strings"
	"sync"
)

const (
	// maxSortDepth is how often sortByName divides its keys between two goroutines.
	maxSortDepth = 3
	// minDividedKeys is the key count below which one goroutine is fast enough.
	minDividedKeys  = 16 << 10
	pivotSampleSize = 255
)

// sortKey repeats the name of entry, which saves a cache miss per comparison.
type sortKey struct {
	name  string
	entry *Entry
}

// sortByName sorts keys on up to 2^depth goroutines. They share the work evenly if
// the keys are in random order, as those of a scan are.
func sortByName(keys []sortKey, depth int) {
	if depth == 0 || len(keys) < minDividedKeys {
		slices.SortFunc(keys, func(left, right sortKey) int { return strings.Compare(left.name, right.name) })
		return
	}
	sortByName(keys[:pivotSampleSize], 0)
	pivot, lesserCount := keys[pivotSampleSize/2].name, 0
	for index, key := range keys {
		if key.name < pivot {
			keys[index], keys[lesserCount] = keys[lesserCount], key
			lesserCount++
		}
	}
	var lesser sync.WaitGroup
	lesser.Go(func() { sortByName(keys[:lesserCount], depth-1) })
	sortByName(keys[lesserCount:], depth-1)
	lesser.Wait()
}
