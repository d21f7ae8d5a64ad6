package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSelectionGapBeginsAtTheOldestCopyOfAPartialRestorePoint(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.partitions = []Partition{{ID: 0, Range: wire.GetInitialRange(0, 2)}, {ID: 1, Range: wire.GetInitialRange(1, 2)}}
	store, ctx := c.coordinator.Store, t.Context()
	point := convertToBase(testutil.RequireValue(store.LocateBackup(ctx, c.createBackups(1))).Manifest)
	point.StartedAt = c.now.Add(time.Hour).Truncate(time.Second)
	point.ID, point.RoundID = formatPointID(point.StartedAt), formatPointID(point.StartedAt)
	point.Entries[0].Chain.CopiedFrom = point.RoundID
	formatEarlierID := func(age time.Duration) string { return formatPointID(point.StartedAt.Add(-age)) }
	for name, testCase := range map[string]struct {
		chain       layers.ChainHead
		expectedGap time.Duration
	}{
		"complete":           {layers.ChainHead{CopiedFrom: point.RoundID}, 0},
		"short lag":          {layers.ChainHead{CopiedFrom: formatEarlierID(15 * time.Second)}, 15 * time.Second},
		"long lag":           {layers.ChainHead{CopiedFrom: formatEarlierID(90 * time.Second)}, 90 * time.Second},
		"unavailable object": {layers.ChainHead{CopiedFrom: point.RoundID, DeferredObjects: 1, DeferredFrom: formatEarlierID(time.Hour)}, time.Hour},
	} {
		point.Entries[1].Chain = testCase.chain
		testutil.RequireNoError(t, store.writeManifest(ctx, point))
		selector := point.StartedAt.Format(time.RFC3339)
		selected := testutil.RequireValue(store.SelectBackup(ctx, selector, "", ArchiveStatus{PointID: point.ID, RecoveryPoint: point.getRecoveryPoint()}, time.Time{}))
		gap, err := GetSelectionGap(selector, selected), CheckSelectionGap(selector, selected)
		if gap != testCase.expectedGap || errors.Is(err, wire.ErrConflict) != (testCase.expectedGap > maxSelectionGap) {
			t.Errorf("%s: gap = %s and error = %v, expected a gap of %s", name, gap, err, testCase.expectedGap)
		}
	}
}
