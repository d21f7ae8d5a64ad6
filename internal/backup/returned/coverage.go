package returned

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned/stampmerge"
)

// commitCoverage lets the partition cover what the replica covers, so that no replica which returns later undoes a deletion
// of this one.
func (m *Merge) commitCoverage(ctx context.Context) error {
	var ordered []wire.Range
	for _, order := range m.orders {
		if order.order == orderByStamps {
			ordered = append(ordered, order.users)
		}
	}
	merged := stampmerge.SelectMergedCoverage(m.returnedCoverage.SelectUsers(ordered...), m.unmergedSpans, m.IsDiscarded)
	if len(merged) == 0 {
		return nil
	}
	m.summary.CompleteSpans = findCompleteSpans(slices.Concat(m.storedCoverage, merged)).Subtract(m.Replica.fill.LostSpans)
	return m.Target.ChangeFill(ctx, storageapi.CommandAddCoverage, m.Users.Start, storageapi.RecoveryState{Sources: []storageapi.FillSource{{Coverage: merged}}})
}

// findCompleteSpans returns the addresses of the inexact parts of coverage for which its exact parts cover all the same commands.
func findCompleteSpans(coverage storageapi.Coverage) storageapi.SpanSet {
	var inexact, incomplete []storageapi.Span
	for _, part := range coverage {
		if !part.IsInexact {
			continue
		}
		inexact = append(inexact, part.Spans...)
		for _, stamp := range part.Vector {
			uncovered := part.Spans
			for _, exact := range coverage {
				if !exact.IsInexact && exact.Vector.Covers(stamp) {
					uncovered = uncovered.Subtract(exact.Spans)
				}
			}
			incomplete = storageapi.JoinSpans(append(incomplete, uncovered...)...)
		}
	}
	return storageapi.JoinSpans(inexact...).Subtract(incomplete)
}
