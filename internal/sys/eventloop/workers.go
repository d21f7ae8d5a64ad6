package eventloop

import (
	"runtime"
	"slices"
	"sync"
)

// stackPaddingBytes keeps a quarter of a worker's stack of 16 KiB in use between jobs. Otherwise each garbage
// collection would shrink the stack, and the next job would grow it again (journal/heap-headroom.md).
const stackPaddingBytes = 4 << 10

// Job is work that may block.
type Job interface{ RunJob() }

// Workers runs each job on a goroutine of its own. It reuses them, because growing a stack costs as much as a
// third of a small request. The zero value is ready.
type Workers struct {
	mutex sync.Mutex
	// idle has the worker that finished last at its end. The first unusedCount have had no job since the last Trim.
	idle        []chan Job
	unusedCount int
	isStopped   bool
}

// StartJob does not block.
func (w *Workers) StartJob(job Job) {
	w.mutex.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mutex.Unlock()
		go w.runJobs(job)
		return
	}
	jobs := w.idle[last]
	w.idle, w.unusedCount = w.idle[:last], min(w.unusedCount, last)
	w.mutex.Unlock()
	jobs <- job
}

func (w *Workers) runJobs(job Job) {
	var stackPadding [stackPaddingBytes]byte
	defer runtime.KeepAlive(&stackPadding)
	for jobs := make(chan Job, 1); job != nil; job = <-jobs {
		if job.RunJob(); !w.addIdle(jobs) {
			return
		}
	}
}

func (w *Workers) addIdle(jobs chan Job) (isAdded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isStopped {
		w.idle = append(w.idle, jobs)
	}
	return !w.isStopped
}

// Trim ends an eighth of the workers that have been idle since its last call.
func (w *Workers) Trim() {
	const divisor = 8
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endIdleLocked((w.unusedCount + divisor - 1) / divisor)
}

// Stop ends each worker once it is idle.
func (w *Workers) Stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	w.endIdleLocked(len(w.idle))
}

func (w *Workers) endIdleLocked(count int) {
	for _, jobs := range w.idle[:count] {
		close(jobs)
	}
	w.idle = slices.Delete(w.idle, 0, count)
	w.unusedCount = len(w.idle)
}
