package eventloop

import (
	"testing"
	"testing/synctest"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

type blockedJob chan struct{}

func (j blockedJob) RunJob() { <-j }

// The bubble also fails if a worker outlives Stop.
func TestIdleWorkersAreReusedAndThenEnded(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var workers Workers
		defer workers.Stop()
		runJobs := func(count int) {
			job := make(blockedJob)
			for range count {
				workers.StartJob(job)
			}
			close(job)
			synctest.Wait()
		}
		runJobs(10)
		for range 20 {
			runJobs(3)
			workers.Trim()
		}
		if len(workers.idle) != 3 {
			t.Errorf("%d workers are left, expected the 3 that are in use", len(workers.idle))
		}
	})
}
