package clustertime

import (
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Table continues the clocks that other nodes have reported. Each monotonicTime is a reading of this node's
// monotonic clock. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	// reports maps a wire.NodeID to its clockReport.
	reports sync.Map
}

type clockReport struct {
	wallTime      time.Time
	monotonicTime time.Duration
}

// RecordTime notes that the clock of node showed wallTimeMillis at monotonicTime. It ignores zero, which an
// earlier release reports.
func (t *Table) RecordTime(node wire.NodeID, wallTimeMillis int64, monotonicTime time.Duration) {
	if wallTimeMillis != 0 {
		t.reports.Store(node, clockReport{time.UnixMilli(wallTimeMillis), monotonicTime})
	}
}

// GetTime returns what the clock of node shows at monotonicTime, if it has ever reported.
func (t *Table) GetTime(node wire.NodeID, monotonicTime time.Duration) (wallTime time.Time, isKnown bool) {
	stored, isKnown := t.reports.Load(node)
	if !isKnown {
		return time.Time{}, false
	}
	report := stored.(clockReport)
	return report.wallTime.Add(monotonicTime - report.monotonicTime), true
}

// ListRecentTimes returns GetTime of each node whose report is at most maxAge old, in no particular order.
func (t *Table) ListRecentTimes(maxAge, monotonicTime time.Duration) (times []time.Time) {
	for _, stored := range t.reports.Range {
		report := stored.(clockReport)
		if age := monotonicTime - report.monotonicTime; age <= maxAge {
			times = append(times, report.wallTime.Add(age))
		}
	}
	return times
}
