package storageclient

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// Each pending request lengthens the tick by cpuTimePerRequest divided by the number
	// of cores, up to maxCoreCount. That is less than the time that the gateway needs to
	// serve it, so the delay is a small part of the latency that the load causes in any case.
	cpuTimePerRequest = 80 * time.Microsecond
	maxCoreCount      = 10
	// No batch waits for a tick below minTickInterval.
	minTickInterval = time.Millisecond
	maxTickInterval = 4 * time.Millisecond
	// From minFollowingRequests pending requests on, the client sends no more often than storage nodes reply.
	minFollowingRequests = 8
)

// pacedPipeline is a pipeline of any type.
type pacedPipeline interface {
	// sendAtTick starts the calls of the queued batches in group. It does not block.
	sendAtTick(group *transport.FlushGroup)
}

// pacer sends the batches of all pipelines from one goroutine, with one system call for each node.
// A busy client does that once in each tick, which makes the batches larger. See
// journal/rounds.md.
type pacer struct {
	delayPerRequest time.Duration
	// pendingCount is the number of requests that are queued or in flight.
	pendingCount atomic.Int32
	// flushIntervalNanos is the transport.Reply.FlushInterval of the latest reply to a batch.
	flushIntervalNanos atomic.Int64
	// requests is open while isRunning is set.
	requests transport.FlushGroup

	mutex     sync.Mutex
	pipelines []pacedPipeline
	// hasCall means that a call which is no batch waits for the next tick.
	hasCall bool
	// isRunning means that a goroutine will run another tick.
	isRunning bool

	// These fields belong to that goroutine.
	sparePipelines []pacedPipeline
	lastTickAt     time.Time
}

func getDelayPerRequest(coreCount int) time.Duration {
	return cpuTimePerRequest / time.Duration(min(coreCount, maxCoreCount))
}

// getTickInterval returns zero unless the client is busy.
func (p *pacer) getTickInterval() time.Duration {
	pendingCount := p.pendingCount.Load()
	interval := min(time.Duration(pendingCount)*p.delayPerRequest, maxTickInterval)
	if pendingCount >= minFollowingRequests {
		interval = max(interval, time.Duration(p.flushIntervalNanos.Load()))
	}
	if interval < minTickInterval {
		return 0
	}
	return interval
}

func (p *pacer) recordFlushInterval(interval time.Duration) {
	if p.flushIntervalNanos.Load() != int64(interval) {
		p.flushIntervalNanos.Store(int64(interval))
	}
}

// addPipeline has the next tick call pipeline.sendAtTick.
func (p *pacer) addPipeline(pipeline pacedPipeline) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pipelines = append(p.pipelines, pipeline)
	p.ensureRunningLocked()
}

// joinNextTick returns the group in which a call shares the packets of the batches, or nil unless the client is busy.
func (p *pacer) joinNextTick() *transport.FlushGroup {
	if p.getTickInterval() == 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasCall = true
	p.ensureRunningLocked()
	return &p.requests
}

func (p *pacer) ensureRunningLocked() {
	if !p.isRunning {
		p.isRunning = true
		p.requests.Open()
		go p.runTicks()
	}
}

// runTicks returns at the first tick for which nothing waits.
func (p *pacer) runTicks() {
	for {
		if remaining := p.getTickInterval() - time.Since(p.lastTickAt); remaining > 0 {
			time.Sleep(remaining)
		} else if p.pendingCount.Load() > 1 {
			runtime.Gosched() // Runnable requests join the batches first.
		}
		pipelines, isRunning := p.takePipelines()
		if !isRunning {
			return
		}
		p.lastTickAt = time.Now()
		for _, pipeline := range pipelines {
			pipeline.sendAtTick(&p.requests)
		}
		p.requests.Flush()
		p.sparePipelines = pipelines[:0]
	}
}

func (p *pacer) takePipelines() (pipelines []pacedPipeline, isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pipelines) == 0 && !p.hasCall {
		p.isRunning = false
		p.requests.Close()
		return nil, false
	}
	pipelines, p.pipelines, p.hasCall = p.pipelines, p.sparePipelines, false
	return pipelines, true
}
