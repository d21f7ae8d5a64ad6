package storageclient

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// tickRecorder receives the time of each tick.
type tickRecorder chan time.Time

func (r tickRecorder) sendAtTick(*transport.FlushGroup) { r <- time.Now() }

func TestTickIntervalFollowsLoadAndStorageNodes(t *testing.T) {
	for _, test := range []struct {
		pendingCount            int32
		flushInterval, expected time.Duration
	}{
		{1, 0, 0}, {24, 0, 0}, {50, 0, 2 * time.Millisecond}, {100_000, 0, maxTickInterval},
		{1, 5 * time.Millisecond, 0}, {24, 5 * time.Millisecond, 5 * time.Millisecond},
	} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			p, ticks := pacer{delayPerRequest: getDelayPerRequest(2)}, make(tickRecorder)
			p.pendingCount.Store(test.pendingCount)
			p.recordFlushInterval(test.flushInterval)
			start := time.Now()
			for index := range 2 {
				p.addPipeline(ticks)
				if actual := (<-ticks).Sub(start); actual != time.Duration(index)*test.expected {
					t.Errorf("%+v: tick %d came after %s", test, index, actual)
				}
			}
			time.Sleep(time.Second)
		})
	}
}

func TestPacedBatchesAreSentTogether(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const pipelineCount = 3
		start := time.Now()
		p, ticks := pacer{delayPerRequest: getDelayPerRequest(64), lastTickAt: start}, make(tickRecorder, pipelineCount)
		p.pendingCount.Store(100_000)
		for range pipelineCount {
			p.addPipeline(ticks)
			time.Sleep(maxTickInterval / (pipelineCount + 1))
		}
		for range pipelineCount {
			if actual := (<-ticks).Sub(start); actual != maxTickInterval {
				t.Errorf("a batch was sent after %s, expected %s", actual, maxTickInterval)
			}
		}
		time.Sleep(time.Second)
	})
}
