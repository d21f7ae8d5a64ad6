package peers

import (
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/bench/report"
)

type measurement struct {
	system system
	result *report.Report
}

// getComparableRate returns zero if a search found no rate within the limit.
func (m measurement) getComparableRate() float64 {
	if m.result.TargetRate > 0 && !m.result.MeetsLimit {
		return 0
	}
	rate, _ := m.result.Total.SummarizePrimary()
	return rate
}

func writeRatios(output io.Writer, title string, measurements []measurement) {
	var shredstoreRate, bestS3Rate float64
	for _, m := range measurements {
		if m.system.name == shredstoreName {
			shredstoreRate = m.getComparableRate()
		} else if m.system.isS3Peer {
			bestS3Rate = max(bestS3Rate, m.getComparableRate())
		}
	}
	fmt.Fprintf(output, "\n%s\n%-11s %10s %9s %17s\n", title, "system", "per second", "p99 ms", "shredstore/system")
	for _, m := range measurements {
		ratio, note := "-", ""
		switch rate := m.getComparableRate(); {
		case rate == 0:
			note = "  no rate met the limit"
		case m.system.isS3Peer && rate == bestS3Rate:
			note = "  best S3 peer"
		}
		if m.system.caveat != "" {
			note += "  (" + m.system.caveat + ")"
		}
		if err := m.result.Checks.Err(); err != nil {
			note += "  " + err.Error()
		}
		if shredstoreRate > 0 && m.getComparableRate() > 0 {
			ratio = fmt.Sprintf("%.2f", shredstoreRate/m.getComparableRate())
		}
		rate, p99 := m.result.Total.SummarizePrimary()
		fmt.Fprintf(output, "%-11s %10.0f %9.1f %17s%s\n", m.system.name, rate, p99, ratio, note)
	}
}
