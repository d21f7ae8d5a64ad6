package keytree

import (
	"cmp"
	"runtime"
	"sync"
)

const (
	maxWorkerCount = 8
	// A worker gets at least about half a millisecond of work, so small batches stay on the calling goroutine.
	minInsertedSubjectsPerWorker = 32
	minRotatedSubjectsPerWorker  = 12
	minCheckedSubjectsPerWorker  = 256
)

// runTasks calls run for each index below taskCount and returns the error of
// the lowest failing index. It leaves half of the processors to lookups.
func runTasks(taskCount, usefulWorkerCount int, run func(index int) error) error {
	workerCount := max(1, min(taskCount, usefulWorkerCount, runtime.GOMAXPROCS(0)/2, maxWorkerCount))
	failures := make([]error, workerCount)
	runWorker := func(workerIndex int) {
		end := taskCount * (workerIndex + 1) / workerCount
		for index := taskCount * workerIndex / workerCount; index < end; index++ {
			if err := run(index); err != nil {
				failures[workerIndex] = err
				return
			}
		}
	}
	var workers sync.WaitGroup
	for workerIndex := 1; workerIndex < workerCount; workerIndex++ {
		workers.Go(func() { runWorker(workerIndex) })
	}
	runWorker(0)
	workers.Wait()
	return cmp.Or(failures...)
}
