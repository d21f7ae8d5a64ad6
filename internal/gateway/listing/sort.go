package listing

import (
	"slices"
	"sync"
)

const (
	// minDividedCount is the address count below which one goroutine is fast enough.
	minDividedCount = 16 << 10
	pivotSampleSize = 255
)

// ordering compares two entries. Only an entry and its replacement are equal.
type ordering func(left, right address) int

// sortAddresses sorts on up to workerCount goroutines.
func sortAddresses(addresses []address, compare ordering, workerCount int) {
	if workerCount <= 1 || len(addresses) < minDividedCount {
		slices.SortFunc(addresses, compare)
		return
	}
	sample := make([]address, pivotSampleSize)
	for index := range sample {
		sample[index] = addresses[index*(len(addresses)/pivotSampleSize)]
	}
	slices.SortFunc(sample, compare)
	lesserWorkerCount := workerCount / 2
	pivot, lesserCount := sample[pivotSampleSize*lesserWorkerCount/workerCount], 0
	for index, at := range addresses {
		if compare(at, pivot) < 0 {
			addresses[index], addresses[lesserCount] = addresses[lesserCount], at
			lesserCount++
		}
	}
	var lesser sync.WaitGroup
	lesser.Go(func() { sortAddresses(addresses[:lesserCount], compare, lesserWorkerCount) })
	sortAddresses(addresses[lesserCount:], compare, workerCount-lesserWorkerCount)
	lesser.Wait()
}

// deleteAddresses removes members of sorted, which it finds by binary search so that
// it reads few entries. It sorts removed.
func deleteAddresses(sorted, removed []address, compare ordering, workerCount int) []address {
	sortAddresses(removed, compare, workerCount)
	kept, rest := sorted[:0], sorted
	for _, at := range removed {
		index, _ := slices.BinarySearchFunc(rest, at, compare)
		kept, rest = keepPrefix(kept, rest, index), rest[index+1:]
	}
	return keepPrefix(kept, rest, len(rest))
}

// keepPrefix appends rest[:count] to kept, without a copy if they are adjacent.
func keepPrefix(kept, rest []address, count int) []address {
	if cap(kept)-len(kept) == cap(rest) {
		return kept[:len(kept)+count]
	}
	return append(kept, rest[:count]...)
}

// insertAddresses merges added into sorted, from the end. It sorts added.
func insertAddresses(sorted, added []address, compare ordering, workerCount int) []address {
	sortAddresses(added, compare, workerCount)
	unmovedCount := len(sorted)
	sorted = append(sorted, added...)
	for addedIndex, at := range slices.Backward(added) {
		index, _ := slices.BinarySearchFunc(sorted[:unmovedCount], at, compare)
		copy(sorted[index+addedIndex+1:], sorted[index:unmovedCount])
		sorted[index+addedIndex], unmovedCount = at, index
	}
	return sorted
}
