package membership

import "testing"

func TestLeaseMarksNeedAMajorityAndQualifyExpiredPositions(t *testing.T) {
	f := newJoinFixture(t)
	f.Tracker, f.view.LeasePolicy.PeakMinutes = NewTracker(&f.clock), 2
	for index, step := range []struct {
		mark             uint8
		hasStoreFailure  bool
		expectedMarks    LeaseMarks
		expectedPosition uint64
	}{
		{mark: 0},
		{mark: 2, expectedMarks: LeaseMarks{Max: 2}},
		{mark: 2, expectedMarks: LeaseMarks{HasMajority: true, Max: 2}},
		{mark: 2, hasStoreFailure: true, expectedMarks: LeaseMarks{HasMajority: true, Max: 2}, expectedPosition: 7},
		{mark: 3, expectedMarks: LeaseMarks{HasMajority: true, Max: 3, Majority: 2}, expectedPosition: 7},
	} {
		report := f.newReport(index)
		report.LeaseMark, report.HasStoreFailure, report.ExpiredPosition = step.mark, step.hasStoreFailure, 7
		f.ObserveReport(f.view, f.group, report)
		marks, position := f.GetLeaseMarks(f.view), f.GetExpiredPosition(f.view, f.view.Members[0].Replica)
		if marks != step.expectedMarks || position != step.expectedPosition {
			t.Errorf("report %d: marks = %+v and position = %d, expected %+v and %d", index, marks, position, step.expectedMarks, step.expectedPosition)
		}
	}
}
