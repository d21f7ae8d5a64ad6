package blobclient

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const readCount = 10_000
		var budget hedgeBudget
		hedgeCount := 0
		for range readCount {
			budget.recordRead()
			if budget.tryHedge() {
				hedgeCount++
			}
		}
		if minCount := readCount / readsPerHedge; hedgeCount < minCount || hedgeCount > minCount+maxHedgeBurst {
			t.Errorf("hedgeCount = %d for %d slow reads, expected from %d to %d", hedgeCount, readCount, minCount, minCount+maxHedgeBurst)
		}
		time.Sleep(hedgeRefillInterval)
		if !budget.tryHedge() || budget.tryHedge() {
			t.Errorf("expected exactly one hedge after %s without a read", hedgeRefillInterval)
		}
	})
}

func TestHedgeDelayFollowsTheRoundTripTime(t *testing.T) {
	for _, roundTripTime := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second} {
		for _, readLatency := range []time.Duration{0, roundTripTime} {
			if delay := computeHedgeDelay(readLatency, roundTripTime); delay < 2*roundTripTime {
				t.Errorf("delay = %s for readLatency %s, expected at least twice roundTripTime %s", delay, readLatency, roundTripTime)
			}
		}
	}
}
