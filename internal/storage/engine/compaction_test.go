package engine

import (
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestCompactionPaceFollowsGrowthDuringThePass(t *testing.T) {
	const segmentBytes, segmentCount = 1 << 20, 400
	log, segment := newMemoryLog(), make([]byte, segmentBytes)
	policy := compactionPolicy{freeDiskBytes: math.MaxInt64, urgentGrowthBytes: 1 << 29}
	pacer := policy.newPacer(log, []*candidate{{sizeBytes: 1 << 30, liveBytes: 1 << 29}})
	expectRate := func(expected float64) {
		t.Helper()
		if pacer.updateRate(pacer.startedAt.Add(time.Second)); math.Abs(float64(pacer.BytesPerSecond)/expected-1) > 0.01 {
			t.Fatalf("rate = %d bytes/s, expected %.0f", pacer.BytesPerSecond, expected)
		}
	}
	expectRate(minFreedBytesPerSecond)
	for range segmentCount {
		log.segments[log.activeID] = segment
		log.retireSegment()
	}
	expectRate(segmentBytes * segmentCount / 2 / dutyCycle)
}

func TestCompactionSalvagesTheReadablePartOfATruncatedSegment(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	for version := range 100 {
		f.put(user, newKey(version%2), newPayload(version))
	}
	segment := f.log.segments[f.log.activeID]
	f.log.segments[f.log.activeID] = segment[:len(segment)-1]
	if report := f.reclaim(); !report.HasLostValues || report.FreedBytes == 0 {
		t.Fatalf("report = %+v, expected a lost value and a freed segment", report)
	}
	f.reopenEngine()
	f.expectPayload(user, newKey(0), newPayload(98))
}
