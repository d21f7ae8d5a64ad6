package report

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Kind is a class of requests with its own histogram.
type Kind string

// The kinds of requests.
const (
	Write Kind = "write"
	Read  Kind = "read"
	Range Kind = "range"
	Photo Kind = "photo"
	// PhotoRead downloads a whole photo.
	PhotoRead Kind = "photo-read"
	Delete    Kind = "delete"
	List      Kind = "list"
	Signup    Kind = "signup"
	// Erasure measures until the request is acknowledged, Receipt until its receipt.
	Erasure Kind = "erasure"
	Receipt Kind = "receipt"
	// Rejection repeats the requests answered with 503, at their true latency.
	Rejection Kind = "rejection"
	// RejectionRoundTrip repeats them without the wait in the generator's own queue.
	RejectionRoundTrip Kind = "rejection-rtt"
)

var kindOrder = []Kind{Write, Read, Range, Delete, Photo, PhotoRead, List, Signup, Erasure, Receipt, Rejection, RejectionRoundTrip}

// isPrimary reports whether the target rate and the latency limit apply to k.
func (k Kind) isPrimary() bool { return k == Write || k == Read || k == Range }

// Outcome classifies the result of a request.
type Outcome uint8

// The outcomes of a request. Rejected and Failed are misses.
const (
	Succeeded Outcome = iota
	// Erased is a legal 410. It counts as neither throughput nor a miss.
	Erased
	// Rejected is a 503 or 429.
	Rejected
	// Failed is a timeout, a transport error, another 5xx or a wrong answer.
	Failed
)

// Histogram holds latencies in microseconds to 1%. Its text form is the
// compressed HdrHistogram V2 encoding.
type Histogram struct{ values *hdrhistogram.Histogram }

const maxLatency = time.Hour

func (h *Histogram) getValues() *hdrhistogram.Histogram {
	if h.values == nil {
		h.values = hdrhistogram.New(1, maxLatency.Microseconds(), 2)
	}
	return h.values
}

func (h *Histogram) recordLatency(latency time.Duration) {
	_ = h.getValues().RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // Fails only out of range.
}

// MarshalText encodes the histogram.
func (h *Histogram) MarshalText() ([]byte, error) { return h.getValues().EncodeV2() }

// UnmarshalText decodes the output of MarshalText.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if h.values, err = hdrhistogram.Decode(text); err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	return nil
}

// Statistics describes the requests of one kind in an interval. Completed
// counts the successes that arrived in it; the fields after it cover the
// requests that were scheduled in it.
type Statistics struct {
	// PerSecond uses the lower of Completed and Succeeded, so that neither building
	// a backlog nor draining an earlier one counts as throughput.
	PerSecond float64 `json:"per_second"`
	Completed int64   `json:"completed"`

	Succeeded int64 `json:"succeeded"`
	// Late counts the successes that exceeded the latency limit.
	Late       int64 `json:"late"`
	Overwrites int64 `json:"overwrites,omitempty"`
	Erased     int64 `json:"erased"`
	Rejected   int64 `json:"rejected"`
	Failed     int64 `json:"failed"`

	// The percentiles are in milliseconds and rank a miss at the request timeout.
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
	// ServedP99 covers only the successes.
	ServedP99 float64   `json:"served_p99_ms"`
	Histogram Histogram `json:"histogram"`
}

func (s *Statistics) addStatistics(other *Statistics) {
	s.Completed += other.Completed
	s.Succeeded += other.Succeeded
	s.Late += other.Late
	s.Overwrites += other.Overwrites
	s.Erased += other.Erased
	s.Rejected += other.Rejected
	s.Failed += other.Failed
	s.Histogram.getValues().Merge(other.Histogram.getValues())
}

// Interval holds the statistics of each kind that occurred.
type Interval map[Kind]*Statistics

// GetStatistics returns the statistics of kind, which are zero if it did not occur.
func (i Interval) GetStatistics(kind Kind) Statistics {
	if statistics := i[kind]; statistics != nil {
		return *statistics
	}
	return Statistics{}
}

func (i Interval) ensureStatistics(kind Kind) *Statistics {
	statistics := i[kind]
	if statistics == nil {
		statistics = &Statistics{}
		i[kind] = statistics
	}
	return statistics
}

func (i Interval) addInterval(other Interval) {
	for kind, statistics := range other {
		if statistics != nil {
			i.ensureStatistics(kind).addStatistics(statistics)
		}
	}
}

func (i Interval) computeDerivedFields(secondCount int) {
	for _, s := range i {
		values := s.Histogram.getValues()
		getMilliseconds := func(percentile float64) float64 { return float64(values.ValueAtPercentile(percentile)) / 1000 }
		s.P50, s.P99, s.P999, s.Max = getMilliseconds(50), getMilliseconds(99), getMilliseconds(99.9), getMilliseconds(100)
		s.ServedP99 = getMilliseconds(99 * float64(s.Succeeded) / float64(max(s.Succeeded+s.Rejected+s.Failed, 1)))
		s.PerSecond = float64(min(s.Completed, s.Succeeded)) / float64(secondCount)
	}
}

// MeetsLimit reports whether writes, reads and ranges occurred, and at most 1%
// of each were late or missed.
func (i Interval) MeetsLimit() bool {
	hasRequests := false
	for kind, s := range i {
		if !kind.isPrimary() {
			continue
		}
		if missCount := s.Rejected + s.Failed; (s.Late+missCount)*100 > s.Succeeded+missCount {
			return false
		}
		hasRequests = hasRequests || s.Succeeded > 0
	}
	return hasRequests
}

// SummarizePrimary returns the total rate and the highest p99 of writes, reads and ranges.
func (i Interval) SummarizePrimary() (perSecond, p99 float64) {
	for kind, s := range i {
		if kind.isPrimary() {
			perSecond, p99 = perSecond+s.PerSecond, max(p99, s.P99)
		}
	}
	return perSecond, p99
}

// SumSeries returns the statistics of consecutive one-second intervals.
func SumSeries(series []Interval) Interval {
	total := Interval{}
	for _, second := range series {
		total.addInterval(second)
	}
	total.computeDerivedFields(len(series))
	return total
}
