package keytree

import (
	"cmp"
	"runtime"
	"sync"
)

const (
	maxWorkerCount = 8
	// minSubjectsPerWorker keeps small batches on the calling goroutine.
	minSubjectsPerWorker = 64
)

// runTasks calls run for each index below taskCount and returns the error of
// the lowest failing index. It leaves half of the processors to lookups.
func runTasks(taskCount, subjectCount int, run func(index int) error) error {
	workerCount := max(1, min(taskCount, subjectCount/minSubjectsPerWorker, runtime.GOMAXPROCS(0)/2, maxWorkerCount))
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
