package storageclient

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each pending request delays the next send by cpuTimePerRequest divided by the number
	// of cores, up to maxCoreCount. That is less than the time that the gateway needs to
	// serve it, so the delay is a small part of the latency that the load causes in any case.
	cpuTimePerRequest = 80 * time.Microsecond
	maxCoreCount      = 10
	// No batch waits for a delay below minPacingDelay.
	minPacingDelay = time.Millisecond
	maxPacingDelay = 4 * time.Millisecond
)

// pacer makes the pipelines of a busy client send at the same moments. Their batches
// are then larger, and they and their Raft messages share system calls. See
// journal/read-path.md, journal/app-workload.md and journal/many-nodes.md.
type pacer struct {
	delayPerRequest time.Duration
	// pendingCount is the number of requests that are queued or in flight.
	pendingCount atomic.Int32

	mutex sync.Mutex
	// nextSend is closed at the next moment. It is nil while no batch waits.
	nextSend chan struct{}
}

func getDelayPerRequest(coreCount int) time.Duration {
	return cpuTimePerRequest / time.Duration(min(coreCount, maxCoreCount))
}

// waitForNextSend returns at once unless the client is busy.
func (p *pacer) waitForNextSend() {
	delay := min(time.Duration(p.pendingCount.Load())*p.delayPerRequest, maxPacingDelay)
	if delay < minPacingDelay {
		return
	}
	p.mutex.Lock()
	if p.nextSend == nil {
		p.nextSend = make(chan struct{})
		time.AfterFunc(delay, p.releaseBatches)
	}
	nextSend := p.nextSend
	p.mutex.Unlock()
	<-nextSend
}

func (p *pacer) releaseBatches() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.nextSend)
	p.nextSend = nil
}
