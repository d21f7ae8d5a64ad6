package storageclient

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacingDelayFollowsLoad(t *testing.T) {
	for pendingCount, expected := range map[int32]time.Duration{1: 0, 24: 0, 50: 2 * time.Millisecond, 100_000: maxPacingDelay} {
		synctest.Test(t, func(t *testing.T) {
			p := pacer{delayPerRequest: getDelayPerRequest(2)}
			p.pendingCount.Store(pendingCount)
			start := time.Now()
			if p.waitForNextSend(); time.Since(start) != expected {
				t.Errorf("pendingCount=%d: delay = %s, expected %s", pendingCount, time.Since(start), expected)
			}
		})
	}
}

func TestPacedBatchesAreReleasedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pacer{delayPerRequest: getDelayPerRequest(64)}
		p.pendingCount.Store(100_000)
		start := time.Now()
		var senders sync.WaitGroup
		for range 3 {
			senders.Go(p.waitForNextSend)
			time.Sleep(maxPacingDelay / 4)
		}
		if senders.Wait(); time.Since(start) != maxPacingDelay {
			t.Errorf("the last batch was released after %s, expected %s", time.Since(start), maxPacingDelay)
		}
	})
}
