package admission

import (
	"context"
	"math/rand/v2"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// A RefusalPacer delays refusals by up to maxRefusalDelay, until there are responsesPerRefusal other responses for each.
	responsesPerRefusal = 8
	maxRefusalDelay     = 2 * time.Second
)

// RefusalPacer delays the refusals of a gateway that has no spare CPU. A refusal costs almost
// half as much CPU time as a small write, so clients that send again at once would otherwise
// starve the admitted requests. A connection that awaits its refusal costs no CPU time.
type RefusalPacer struct {
	servedCount, refusedCount atomic.Int64
	delayNanoseconds          atomic.Int64
}

// RecordResponse counts a response, and returns how long the caller must delay it.
func (p *RefusalPacer) RecordResponse(isRefusal bool) time.Duration {
	if !isRefusal {
		p.servedCount.Add(1)
		return 0
	}
	p.refusedCount.Add(1)
	// Without jitter, refusals that arrived together would return together.
	delay := time.Duration(p.delayNanoseconds.Load())
	return delay - rand.N(delay/2+1)
}

// Run adapts the delay until ctx ends.
func (p *RefusalPacer) Run(ctx context.Context) {
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		p.updateDelay(p.refusedCount.Load() > 0 && isCPUSaturated())
	}
}

func (p *RefusalPacer) updateDelay(isCPUSaturated bool) {
	hasManyRefusals := p.refusedCount.Swap(0)*responsesPerRefusal > p.servedCount.Swap(0)
	delay := time.Duration(p.delayNanoseconds.Load())
	if isCPUSaturated && hasManyRefusals {
		delay = min(2*delay+time.Millisecond, maxRefusalDelay)
	} else {
		delay = delay * 3 / 4
	}
	p.delayNanoseconds.Store(int64(delay))
}

// isCPUSaturated reports whether more goroutines wait for a processor than run, in most of a few
// samples. One sample is not enough, because each answer of a partition wakes a whole batch.
func isCPUSaturated() bool {
	const sampleCount = 5
	values := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	saturatedCount := 0
	for range sampleCount {
		metrics.Read(values)
		if values[0].Value.Uint64() > values[1].Value.Uint64() {
			saturatedCount++
		}
		time.Sleep(sampleInterval / (2 * sampleCount))
	}
	return saturatedCount > sampleCount/2
}
