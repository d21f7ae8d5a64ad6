package backup

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUnauthenticatedRestorePointIsRefused(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.createBackups(1)
	store, id := c.coordinator.Store, formatPointID(c.now.Add(time.Hour))
	testutil.RequireNoError(t, store.writeManifest(t.Context(), &Manifest{ID: id, RoundID: id, Layers: []string{"planted"}}))
	testutil.RequireError(t, testutil.RequireValue(store.readPoint(t.Context(), id)).err, wire.ErrCorrupt)
	for _, selector := range []string{id, adminapi.LatestBackupID} {
		if selected, err := store.SelectBackup(t.Context(), selector, "", ArchiveStatus{}, time.Time{}); err == nil {
			t.Errorf("selector %s gave %+v, expected an error", selector, selected)
		}
	}
}

func TestLatestPrefersTheSourceWithTheLaterRecoveryPoint(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.partitions = []Partition{{ID: 0, Range: wire.GetInitialRange(0, 2)}, {ID: 1, Range: wire.GetInitialRange(1, 2)}}
	store := c.coordinator.Store
	var pointID string
	requireLatest := func(expectedID string) {
		t.Helper()
		status := ArchiveStatus{PointID: pointID, RoundID: formatPointID(c.now)} // The rounds continue, and find no change.
		if id := testutil.RequireValue(store.SelectBackup(t.Context(), adminapi.LatestBackupID, "", status, time.Time{})).ID; id != expectedID {
			t.Fatalf("latest = %s, expected %s", id, expectedID)
		}
	}
	createPartial := func() string {
		c.isUnavailable = map[wire.PartitionID]bool{1: true}
		defer clear(c.isUnavailable)
		return c.runJob(time.Hour, newJob(adminapi.BackupCreate)).JobID
	}
	point := convertToBase(testutil.RequireValue(store.LocateBackup(t.Context(), c.createBackups(1))).Manifest)
	point.ID = formatPointID(c.now.Add(time.Minute))
	point.RoundID, point.Entries[0].Chain.CopiedFrom, point.Entries[1].Chain.CopiedFrom = point.ID, point.ID, point.ID
	testutil.RequireNoError(t, store.writeManifest(t.Context(), point))
	pointID = point.ID
	partialID := createPartial()
	requireLatest(point.ID)
	for interval, expectedID := range map[time.Duration]string{15 * time.Second: partialID, time.Hour: point.ID} {
		status := ArchiveStatus{PointID: point.ID, RoundID: point.RoundID, Interval: interval} // No round has followed for 59 minutes.
		if id := testutil.RequireValue(store.SelectBackup(t.Context(), adminapi.LatestBackupID, "", status, time.Time{})).ID; id != expectedID {
			t.Errorf("with a period of %s, latest = %s, expected %s", interval, id, expectedID)
		}
	}
	requireLatest(c.createBackups(1))
	requireLatest(createPartial())
}
