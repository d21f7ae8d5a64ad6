package peers

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/bench/report"
)

func TestRatiosExcludeRatesThatMissedLimit(t *testing.T) {
	var measurements []measurement
	for index, rate := range []float64{1000, 200, 10, 500, 40} {
		result := &report.Report{TargetRate: rate, MeetsLimit: rate != 500, Total: report.Interval{report.Write: {PerSecond: rate}}}
		measurements = append(measurements, measurement{slices.Delete(slices.Clone(systems), 1, 2)[index], result})
	}
	var output strings.Builder
	writeRatios(&output, "writes", measurements)
	for _, expected := range []string{" 5.00\n", " -  no rate met the limit\n", " 25.00  best S3 peer"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &output)
		}
	}
}
