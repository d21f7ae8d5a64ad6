package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"
)

var testStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// newShardReport has 100 writes in each second, with that second's latency, and
// has passed through JSON.
func newShardReport(t *testing.T, shardIndex int, latencies ...time.Duration) *Report {
	recorder := NewRecorder(testStart, time.Duration(len(latencies))*time.Second, 50*time.Millisecond, 10*time.Second)
	for second, latency := range latencies {
		scheduled := testStart.Add(time.Duration(second) * time.Second)
		for range 100 {
			recorder.RecordSamples(Sample{Kind: Write, Scheduled: scheduled, Completed: scheduled.Add(latency)})
		}
	}
	original := &Report{FormatVersion: FormatVersion, Shards: []int{shardIndex}, ShardCount: 2, Start: testStart, LatencyLimitMs: 50}
	original.SetSeries(recorder.CopySeries())
	encoded, err := json.Marshal(original)
	decoded := &Report{}
	if err != nil || json.Unmarshal(encoded, decoded) != nil {
		t.Fatalf("JSON round trip of %s: %v", encoded, err)
	}
	return decoded
}

func TestOutcomesAgainstLimit(t *testing.T) {
	for _, test := range []struct {
		outcome            Outcome
		count              int
		expectedMeetsLimit bool
	}{{Rejected, 1, true}, {Rejected, 2, false}, {Failed, 2, false}, {Erased, 50, true}, {Erased, 100, false}} {
		recorder := NewRecorder(testStart, time.Second, 50*time.Millisecond, 10*time.Second)
		recorder.RecordSamples(Sample{Kind: Write, Outcome: Failed, Scheduled: testStart.Add(-time.Millisecond), Completed: testStart})
		for index := range 100 {
			sample := Sample{Kind: Write, Scheduled: testStart, Completed: testStart.Add(time.Millisecond)}
			if index < test.count {
				sample.Outcome = test.outcome
			}
			recorder.RecordSamples(sample)
		}
		total := SumSeries(recorder.CopySeries())
		perSecond, p99 := total.SummarizePrimary()
		if total.MeetsLimit() != test.expectedMeetsLimit || (p99 > 0 && p99 <= 50) != test.expectedMeetsLimit || int(perSecond) != 100-test.count {
			t.Errorf("%+v: MeetsLimit = %t, p99 = %f, per second = %f", test, total.MeetsLimit(), p99, perSecond)
		}
	}
}

func TestMergeSumsHistogramsAndWindows(t *testing.T) {
	const fast, slow = time.Millisecond, 500 * time.Millisecond
	merged, err := Merge([]*Report{newShardReport(t, 1, fast, fast, slow), newShardReport(t, 0, fast, fast, fast)})
	if err != nil {
		t.Fatal(err)
	}
	for specification, expectedP99 := range map[string]float64{"a=..2s": 1, "b=2s..": 500, "c=2030-01-01T00:00:01Z..2100ms": 500} {
		if err := merged.AddWindow(specification); err != nil {
			t.Fatal(err)
		}
		if perSecond, p99 := merged.Windows[len(merged.Windows)-1].Total.SummarizePrimary(); perSecond != 200 || math.Abs(p99/expectedP99-1) > 0.01 {
			t.Errorf("%s: per second = %f, p99 = %f, expected 200 and %f", specification, perSecond, p99, expectedP99)
		}
	}
	for _, specification := range []string{"", "a=1s", "a=2s..1s", "a=..4s", "a=x.."} {
		if merged.AddWindow(specification) == nil {
			t.Errorf("window %q was accepted", specification)
		}
	}
	var output strings.Builder
	if merged.WriteSeriesCSV(&output) != nil || merged.WriteText(&output) != nil {
		t.Fatal("writing to memory failed")
	}
	for _, expected := range []string{"\n2,1893456002,write,200,200,100,0,0,0,", "\nResult: 200 writes/s, write p99 501.8 ms; 50 ms limit missed; all checks passed\n"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &output)
		}
	}
}

func TestMergeRefusesMismatchedReports(t *testing.T) {
	for expectedMessage, modify := range map[string]func(*Report){
		"appears twice":  func(r *Report) { r.Shards = []int{0} },
		"--start-at":     func(r *Report) { r.Start = r.Start.Add(time.Second) },
		"workload":       func(r *Report) { r.Workload = "other" },
		"format_version": func(r *Report) { r.FormatVersion = 0 },
	} {
		second := newShardReport(t, 1, time.Millisecond)
		modify(second)
		if _, err := Merge([]*Report{newShardReport(t, 0, time.Millisecond), second}); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("error = %v, expected %q", err, expectedMessage)
		}
	}
}

func TestServedP99ExcludesRefusals(t *testing.T) {
	recorder := NewRecorder(testStart, time.Second, 50*time.Millisecond, 10*time.Second)
	for index := range 1000 {
		completed := testStart.Add(time.Duration(index+1) * time.Millisecond / 10)
		recorder.RecordSamples(Sample{Kind: Write, Scheduled: testStart, Completed: completed}, Sample{Kind: Write, Outcome: Rejected, Scheduled: testStart, Completed: completed})
	}
	var report Report
	report.SetSeries(recorder.CopySeries())
	if p99 := report.Total.GetStatistics(Write).ServedP99; math.Abs(p99-99) > 1 {
		t.Errorf("ServedP99 = %.1f ms, expected 99 ms", p99)
	}
}
