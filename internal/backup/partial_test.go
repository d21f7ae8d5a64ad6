package backup

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUnavailablePartitionMakesBackupPartial(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.partitions = []Partition{{ID: 0, Range: wire.GetInitialRange(0, 2)}, {ID: 1, Range: wire.GetInitialRange(1, 2)}}
	createPartial := func(expectedCopyID string) *Manifest {
		t.Helper()
		c.isUnavailable = map[wire.PartitionID]bool{1: true}
		defer clear(c.isUnavailable)
		outcome := c.runJob(24*time.Hour, newJob(adminapi.BackupCreate))
		c.expectError(outcome, "is partial")
		if partial := outcome.Result.Partial; !partial.OldestCopyAt.Equal(parseID(expectedCopyID)) || len(partial.UnavailableRanges) != 1 {
			t.Fatalf("partial = %v, expected one range that is carried over from %q", partial, expectedCopyID)
		}
		return testutil.RequireValue(c.coordinator.LocateBackup(t.Context(), outcome.JobID)).Manifest
	}
	// A range without any copy must not read as empty.
	testutil.RequireError(t, createPartial("").VisitRecords(t.Context(), c.coordinator.Files, 1, nil), wire.ErrCorrupt)
	createPartial("")

	completeID := c.createBackups(1)
	for range 5 {
		createPartial(completeID)
	}
	newest := createPartial(completeID)
	c.expectError(c.runJob(time.Hour, newJob(adminapi.BackupPrune)), "")
	if backups := c.listBackups(4); backups[0].ID != completeID || backups[0].Partial != nil || backups[1].Partial == nil {
		t.Fatalf("backups = %+v, expected the complete one and three partial ones", backups)
	}
	testutil.RequireNoError(t, newest.VisitRecords(t.Context(), c.coordinator.Files, 1, nil))

	c.createBackups(1)
	c.expectError(c.runJob(time.Hour, newJob(adminapi.BackupPrune)), "")
	c.isUnavailable = map[wire.PartitionID]bool{0: true, 1: true}
	c.expectError(c.runJob(time.Hour, newJob(adminapi.BackupCreate)), "no partition could be copied")
	c.listBackups(3)
}

// placingCluster has no placed partition at the first calls of GetLineage.
type placingCluster struct {
	*testCluster
	callCount int
}

func (c *placingCluster) GetLineage(partition wire.PartitionID) (Lineage, error) {
	if c.callCount++; c.callCount <= 2 {
		return Lineage{}, wire.ErrUnavailable
	}
	return c.testCluster.GetLineage(partition)
}

func TestBackupWaitsUntilThePartitionIsPlaced(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.coordinator.Cluster = &placingCluster{testCluster: c}
	c.createBackups(1)
}
