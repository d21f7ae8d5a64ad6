package admission

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// A refusalPacer delays refusals by up to maxRefusalDelay, until there are responsesPerRefusal other responses for each.
	responsesPerRefusal = 8
	maxRefusalDelay     = 2 * time.Second
	// A saturated resource may refuse maxSaturatedRefusals requests for each served one without that delay.
	maxSaturatedRefusals = retryLoopFactor + 1
	// saturationMemory bridges the intervals in which saturated storage refuses little.
	saturationMemory = time.Second
)

// refusalPacer delays the refusals of a gateway that has no spare CPU. A refusal costs almost
// half as much CPU time as a small write, so clients that send again at once would otherwise
// starve the admitted requests. A connection that awaits its refusal costs no CPU time.
type refusalPacer struct {
	servedCount, refusedCount atomic.Int64
	// saturatedCount is the part of refusedCount with errSaturated.
	saturatedCount   atomic.Int64
	delayNanoseconds atomic.Int64
	// storageLimitedFor is how much longer storage counts as the limit of the throughput. It belongs to the caller of updateDelay.
	storageLimitedFor time.Duration
}

// recordResponse counts a response, and returns how long the caller must delay it.
func (p *refusalPacer) recordResponse(refusal error) time.Duration {
	if refusal == nil {
		p.servedCount.Add(1)
		return 0
	}
	if errors.Is(refusal, errSaturated) {
		p.saturatedCount.Add(1)
	}
	p.refusedCount.Add(1)
	// Without jitter, refusals that arrived together would return together.
	delay := time.Duration(p.delayNanoseconds.Load())
	return delay - rand.N(delay/2+1)
}

// updateDelay returns the longest delay of the next interval. A delay below meanWait, the wait in a socket, would
// hold few connections, so a rising delay starts there.
func (p *refusalPacer) updateDelay(isCPUSaturated bool, meanWait time.Duration) time.Duration {
	servedCount, saturatedCount := p.servedCount.Swap(0), p.saturatedCount.Swap(0)
	hasManyRefusals := p.refusedCount.Swap(0)*responsesPerRefusal > servedCount
	// While the gateway admits more than storage can serve, a delay gains nothing, and only exhausts the clients' connections.
	// Far more refusals take most of the CPU, however, and the resulting latency makes storage seem saturated.
	isStorageSaturated := saturatedCount*responsesPerRefusal > servedCount && saturatedCount <= maxSaturatedRefusals*servedCount
	if p.storageLimitedFor = max(p.storageLimitedFor-sampleInterval, 0); isStorageSaturated {
		p.storageLimitedFor = saturationMemory
	}
	delay := time.Duration(p.delayNanoseconds.Load())
	if isCPUSaturated && hasManyRefusals && !isStorageSaturated {
		delay = min(2*max(delay, meanWait)+time.Millisecond, maxRefusalDelay)
	} else {
		delay = delay * 3 / 4
	}
	p.delayNanoseconds.Store(int64(delay))
	return delay
}
