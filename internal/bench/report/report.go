// Package report records, merges and prints the results of the load generator.
package report

import (
	"fmt"
	"strings"
	"time"
)

// FormatVersion identifies the JSON layout of Report.
const FormatVersion = 1

// Report is the result of one shard, or of several merged ones.
type Report struct {
	FormatVersion int `json:"format_version"`
	// Workload describes the parameters that all shards share.
	Workload   string `json:"workload"`
	Shards     []int  `json:"shards"`
	ShardCount int    `json:"shard_count"`
	// Start is when the measurement began, after the warm-up.
	Start time.Time `json:"start"`
	// TargetRate is the scheduled rate of the requests for notes, outside bursts; 0 in a closed loop.
	TargetRate     float64 `json:"target_rate"`
	LatencyLimitMs float64 `json:"latency_limit_ms"`
	MeetsLimit     bool    `json:"meets_limit"`
	// GeneratorCores is the generator's CPU time divided by the wall time.
	GeneratorCores float64 `json:"generator_cores"`

	Total   Interval `json:"total"`
	Checks  Checks   `json:"checks"`
	Steps   []Step   `json:"steps,omitempty"`
	Trials  []Trial  `json:"trials,omitempty"`
	Windows []Window `json:"windows,omitempty"`
	// Series[i] covers second i after Start.
	Series []Interval `json:"series"`
}

// Checks is the result of checking every answer, warm-up and trials included.
type Checks struct {
	WrongAnswerCount int64 `json:"wrong_answers"`
	// WrongAnswers and Errors hold the first distinct messages.
	WrongAnswers []string `json:"wrong_answer_examples,omitempty"`
	Errors       []string `json:"error_examples,omitempty"`

	ErasuresRequested int64 `json:"erasures_requested"`
	ReceiptsVerified  int64 `json:"receipts_verified"`
	// ReadsRefused counts the reads after a receipt that returned 410.
	ReadsRefused int64 `json:"reads_refused_after_receipt"`
	// UnansweredCount counts verification requests that failed despite retries.
	UnansweredCount int64 `json:"unanswered"`
}

// Err returns an error unless every check ran and passed.
func (c Checks) Err() error {
	switch {
	case c.WrongAnswerCount > 0:
		return fmt.Errorf("%d wrong answers", c.WrongAnswerCount)
	case c.ReceiptsVerified != c.ErasuresRequested:
		return fmt.Errorf("%d of %d erasures have no receipt", c.ErasuresRequested-c.ReceiptsVerified, c.ErasuresRequested)
	case c.UnansweredCount > 0:
		return fmt.Errorf("%d verification requests got no answer", c.UnansweredCount)
	}
	return nil
}

// Step is a timed task before or after the measurement.
type Step struct {
	Name      string  `json:"name"`
	ItemCount int     `json:"count"`
	Seconds   float64 `json:"seconds"`
}

// Trial is one attempt of the search for the highest rate.
type Trial struct {
	TargetRate  float64 `json:"target_rate"`
	SecondCount int     `json:"seconds"`
	PerSecond   float64 `json:"per_second"`
	P99         float64 `json:"p99_ms"`
	MeetsLimit  bool    `json:"meets_limit"`
}

// Window is a named part of the measurement.
type Window struct {
	Name        string   `json:"name"`
	FirstSecond int      `json:"first_second"`
	EndSecond   int      `json:"end_second"`
	Total       Interval `json:"total"`
}

// SetSeries sets Series and the fields computed from it.
func (r *Report) SetSeries(series []Interval) {
	r.Series, r.Total = series, SumSeries(series)
	r.MeetsLimit = r.Total.MeetsLimit()
}

// AddWindow appends the window NAME=FROM..TO. Each bound is a duration since
// Start, an RFC 3339 time or empty, and is rounded outwards to a second.
func (r *Report) AddWindow(specification string) error {
	name, bounds, _ := strings.Cut(specification, "=")
	fromText, toText, hasBounds := strings.Cut(bounds, "..")
	duration := time.Duration(len(r.Series)) * time.Second
	from, fromErr := r.parseOffset(fromText, 0)
	to, toErr := r.parseOffset(toText, duration)
	if !hasBounds || fromErr != nil || toErr != nil {
		return fmt.Errorf("window %q does not have the form NAME=FROM..TO, as in wave=60s..10m", specification)
	}
	if from < 0 || from >= to || to > duration {
		return fmt.Errorf("window %q is empty or outside the measured %s", specification, duration)
	}
	window := Window{Name: name, FirstSecond: int(from / time.Second), EndSecond: int((to + time.Second - 1) / time.Second)}
	window.Total = SumSeries(r.Series[window.FirstSecond:window.EndSecond])
	r.Windows = append(r.Windows, window)
	return nil
}

func (r *Report) parseOffset(text string, defaultOffset time.Duration) (time.Duration, error) {
	if text == "" {
		return defaultOffset, nil
	}
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return instant.Sub(r.Start), nil
	}
	return time.ParseDuration(text)
}
