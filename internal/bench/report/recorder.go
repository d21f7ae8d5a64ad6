package report

import (
	"sync"
	"time"
)

// Sample is the result of one request.
type Sample struct {
	Kind        Kind
	Outcome     Outcome
	IsOverwrite bool
	// Sent follows Scheduled by the time that the request waited in the generator.
	Scheduled, Sent, Completed time.Time
}

// Recorder collects samples into one-second intervals and ignores those outside
// its time range. It is safe for concurrent use.
type Recorder struct {
	start                 time.Time
	latencyLimit, timeout time.Duration

	mu            sync.Mutex
	series        []Interval
	exceededCount int64
}

// NewRecorder covers the whole seconds of duration from start.
func NewRecorder(start time.Time, duration, latencyLimit, timeout time.Duration) *Recorder {
	return &Recorder{start: start, latencyLimit: latencyLimit, timeout: timeout, series: newSeries(int(duration / time.Second))}
}

func newSeries(secondCount int) []Interval {
	series := make([]Interval, secondCount)
	for index := range series {
		series[index] = Interval{}
	}
	return series
}

// RecordSamples adds the samples.
func (r *Recorder) RecordSamples(samples ...Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, sample := range samples {
		r.recordSample(sample)
	}
}

func (r *Recorder) findStatistics(kind Kind, instant time.Time) *Statistics {
	offset := instant.Sub(r.start)
	if offset < 0 || int(offset/time.Second) >= len(r.series) {
		return nil
	}
	return r.series[offset/time.Second].ensureStatistics(kind)
}

func (r *Recorder) recordSample(sample Sample) {
	if s := r.findStatistics(sample.Kind, sample.Completed); s != nil && sample.Outcome == Succeeded {
		s.Completed++
	}
	s := r.findStatistics(sample.Kind, sample.Scheduled)
	if s == nil {
		return
	}
	latency := sample.Completed.Sub(sample.Scheduled)
	switch sample.Outcome {
	case Erased:
		s.Erased++
		return
	case Rejected:
		s.Rejected++
		latency = max(latency, r.timeout)
		r.recordSample(Sample{Kind: Rejection, Scheduled: sample.Scheduled, Completed: sample.Completed})
		r.recordSample(Sample{Kind: RejectionRoundTrip, Scheduled: sample.Sent, Completed: sample.Completed})
	case Failed:
		s.Failed++
		latency = max(latency, r.timeout)
	case Succeeded:
		s.Succeeded++
		if latency > r.latencyLimit {
			s.Late++
		}
		if sample.IsOverwrite {
			s.Overwrites++
		}
	}
	s.Histogram.recordLatency(latency)
	if latency > r.latencyLimit && sample.Kind.isPrimary() {
		r.exceededCount++
	}
}

// CountExceeded returns how many writes, reads and ranges were late or missed.
func (r *Recorder) CountExceeded() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.exceededCount
}

// CopySeries returns the statistics of each second so far.
func (r *Recorder) CopySeries() []Interval {
	r.mu.Lock()
	defer r.mu.Unlock()
	series := make([]Interval, len(r.series))
	for index := range series {
		series[index] = SumSeries(r.series[index : index+1])
	}
	return series
}
