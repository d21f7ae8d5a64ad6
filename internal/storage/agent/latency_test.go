package agent

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestLatencyIgnoresOutliersAndOldSamples(t *testing.T) {
	const self, peer = 1, 2
	table, now := newLatencyTable(self), time.Now()
	recordSamples := func(count int, latency time.Duration) {
		for range count {
			now = now.Add(probeInterval)
			table.recordProbe(latencySample{latency: latency, takenAt: now}, peer, time.Second)
		}
	}
	expectLatency := func(node wire.NodeID, expected time.Duration) {
		t.Helper()
		if actual := table.getLatency(node, now); actual != expected {
			t.Errorf("the latency of node %d is %s, expected %s", node, actual, expected)
		}
	}

	recordSamples(sampleCount-1, time.Millisecond)
	expectLatency(self, 0)
	expectLatency(peer, time.Second)
	recordSamples(outlierCount, time.Second)
	expectLatency(self, time.Millisecond)
	recordSamples(sampleCount, 20*time.Millisecond)
	expectLatency(self, 20*time.Millisecond)

	now = now.Add(latencyLifetime)
	expectLatency(peer, 0)
	recordSamples(1, time.Millisecond)
	expectLatency(self, 0)
}
