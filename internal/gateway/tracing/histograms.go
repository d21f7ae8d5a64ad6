package tracing

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/stages"
)

var bucketBounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond,
	5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, time.Second, 10 * time.Second,
}

var stageDescription = prometheus.NewDesc("shredstore_s3_stage_duration_seconds",
	"Time of S3 requests in each stage that they passed. It counts every slow request, and estimates the others from a sample.",
	[]string{"stage"}, nil)

// stageHistograms is a prometheus.Collector. Unlike a prometheus.Histogram it takes weighted observations.
type stageHistograms [stages.Count]struct {
	counts    [len(bucketBounds) + 1]atomic.Uint64
	sumMicros atomic.Uint64
}

func (h *stageHistograms) observeRequest(durations *stages.Durations, weight uint64) {
	for stage, duration := range durations {
		if duration > 0 {
			index, _ := slices.BinarySearch(bucketBounds[:], duration)
			h[stage].counts[index].Add(weight)
			h[stage].sumMicros.Add(weight * uint64(duration.Microseconds()))
		}
	}
}

func (h *stageHistograms) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- stageDescription
}

func (h *stageHistograms) Collect(metrics chan<- prometheus.Metric) {
	for stage := range stages.Count {
		buckets, count := map[float64]uint64{}, uint64(0)
		for index, bound := range bucketBounds {
			count += h[stage].counts[index].Load()
			buckets[bound.Seconds()] = count
		}
		count += h[stage].counts[len(bucketBounds)].Load()
		sumSeconds := float64(h[stage].sumMicros.Load()) * time.Microsecond.Seconds()
		metrics <- prometheus.MustNewConstHistogram(stageDescription, count, sumSeconds, buckets, stage.String())
	}
}
