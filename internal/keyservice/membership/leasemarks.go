package membership

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// LeaseMarks summarizes the erasure.Report.LeaseMark of the members that have reported to this leader.
type LeaseMarks struct {
	// HasMajority means that a majority has reported.
	HasMajority bool
	// Max is the largest mark, and Majority the largest that a majority of working seal stores has.
	Max, Majority uint8
}

// GetLeaseMarks returns what the members of view have reported.
func (t *Tracker) GetLeaseMarks(view *state.View) (marks LeaseMarks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	storedMarks, reportCount := make([]uint8, len(view.Members)), 0
	for index, member := range view.Members {
		report, hasReported := t.reports[member.Replica]
		if hasReported {
			reportCount++
		}
		if !report.HasStoreFailure {
			storedMarks[index] = report.LeaseMark
		}
		marks.Max = max(marks.Max, report.LeaseMark)
	}
	slices.Sort(storedMarks)
	marks.HasMajority, marks.Majority = reportCount >= view.Majority(), storedMarks[len(storedMarks)-view.Majority()]
	return marks
}

// GetExpiredPosition returns the erasure.Report.ExpiredPosition that leader itself or a majority has reached.
// It ignores a member that has not applied the peak of view, because that may assume too short a lease.
func (t *Tracker) GetExpiredPosition(view *state.View, leader wire.ReplicaID) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	getPosition := func(replica wire.ReplicaID) uint64 {
		if report := t.reports[replica]; report.LeaseMark >= view.LeasePolicy.PeakMinutes {
			return report.ExpiredPosition
		}
		return 0
	}
	positions := make([]uint64, len(view.Members))
	for index, member := range view.Members {
		positions[index] = getPosition(member.Replica)
	}
	slices.Sort(positions)
	return max(getPosition(leader), positions[len(positions)-view.Majority()])
}
