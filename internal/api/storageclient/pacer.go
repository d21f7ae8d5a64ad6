package storageclient

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minPacedRequests is the number of pending requests from which batches wait.
	minPacedRequests = 128
	// delayPerRequest is well below the CPU time that a gateway spends on a request, so
	// the delay is a small part of the latency that the load causes in any case.
	delayPerRequest = 8 * time.Microsecond
	maxPacingDelay  = 4 * time.Millisecond
)

// pacer makes the pipelines of a busy client send at the same moments. Their batches
// are then larger, and they and their Raft messages share system calls. See
// journal/read-path.md and journal/app-workload.md.
type pacer struct {
	// pendingCount is the number of requests that are queued or in flight.
	pendingCount atomic.Int32

	mutex sync.Mutex
	// nextSend is closed at the next moment. It is nil while no batch waits.
	nextSend chan struct{}
}

// waitForNextSend returns at once unless the client is busy.
func (p *pacer) waitForNextSend() {
	pendingCount := p.pendingCount.Load()
	if pendingCount < minPacedRequests {
		return
	}
	p.mutex.Lock()
	if p.nextSend == nil {
		p.nextSend = make(chan struct{})
		time.AfterFunc(min(time.Duration(pendingCount)*delayPerRequest, maxPacingDelay), p.releaseBatches)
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
