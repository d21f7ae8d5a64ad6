package storageapi

import (
	"encoding/json"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// GetCoverage returns the coverage of the first contents.
func (f *RecoveryState) GetCoverage() (coverage Coverage) {
	for _, source := range f.Sources {
		if len(source.Coverage) == 0 {
			last := NewEntryStamp(source.Position.Incarnation, source.Term, source.Position.Index)
			source.Coverage = NewLegacyCoverage(source.Range, last, f.BackupID != "", last.Incarnation)
		}
		coverage = append(coverage, source.Coverage.SelectUsers(source.Range)...)
	}
	return coverage.MarkInexact(NewRangeSpans(f.listInexactRanges()...))
}

// listInexactRanges covers the users whose first contents may differ from the state at Sources.
func (f *RecoveryState) listInexactRanges() []wire.Range {
	// A survivor is exact. Builds before release 0.4.0 kept no report of a finished fill, and every release does.
	if f.BackupID == "" || !f.IsActive && len(f.Report) == 0 {
		return nil
	}
	var report struct {
		IncompleteRanges  []wire.Range `json:"incomplete_ranges"`
		PartialRanges     []wire.Range `json:"partial_ranges"`
		DivergedUserCount uint64       `json:"diverged_users"`
	}
	if f.IsActive || json.Unmarshal(f.Report, &report) != nil || report.DivergedUserCount > 0 {
		return []wire.Range{{}}
	}
	return slices.Concat(report.IncompleteRanges, report.PartialRanges)
}
