package agent

import (
	"testing"
	"time"
)

func TestLatencyIgnoresOutliersAndOldSamples(t *testing.T) {
	p, now := new(prober), time.Now()
	recordSamples := func(count int, latency time.Duration) {
		for range count {
			now = now.Add(probeInterval)
			p.recordSample(latency, now)
		}
	}
	expectLatency := func(expected time.Duration) {
		t.Helper()
		if actual := p.getLatency(now); actual != expected {
			t.Errorf("latency = %s, expected %s", actual, expected)
		}
	}
	recordSamples(sampleCount-1, time.Millisecond)
	expectLatency(0)
	recordSamples(outlierCount, time.Second)
	expectLatency(time.Millisecond)
	recordSamples(sampleCount, 20*time.Millisecond)
	expectLatency(20 * time.Millisecond)
	now = now.Add(sampleLifetime)
	expectLatency(0)
	recordSamples(1, time.Millisecond)
	expectLatency(0)
}
