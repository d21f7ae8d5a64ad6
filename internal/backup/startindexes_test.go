package backup

import (
	"cmp"
	"context"
	"maps"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const testStartIndex = 42

// startIndexCluster has lost partition 1, which answers only once it has been re-created. The others are at testStartIndex.
type startIndexCluster struct {
	*testCluster
	saved JobState
	// savedBeforeAssessment is saved at the first call of RecreateLostPartitions.
	savedBeforeAssessment *JobState
}

type startIndexTarget struct{ export.Target }

func (startIndexTarget) RecordDeletions(context.Context, wire.Range) (uint64, error) {
	return testStartIndex, nil
}

func (c *startIndexCluster) UseRestoreTarget(ctx context.Context, partition wire.PartitionID, use func(context.Context, export.Target) error) error {
	if partition == 1 && !c.partitions[1].IsEmpty {
		return wire.ErrUnavailable
	}
	return use(ctx, startIndexTarget{})
}

func (c *startIndexCluster) RecreateLostPartitions(context.Context, adminapi.BackupRequest) ([]wire.PartitionID, error) {
	c.savedBeforeAssessment = cmp.Or(c.savedBeforeAssessment, new(c.saved))
	return []wire.PartitionID{1}, nil
}

func (c *startIndexCluster) SaveJobState(_ context.Context, state JobState) error {
	c.saved = state
	return nil
}

func TestRestoreSavesItsStartBeforeItReadsTheBackup(t *testing.T) {
	t.Run("lost partition", func(t *testing.T) { checkSavedStart(t, false) })
	t.Run("re-created partition", func(t *testing.T) { checkSavedStart(t, true) })
}

func checkSavedStart(t *testing.T, isRecreated bool) {
	c, middle := &startIndexCluster{testCluster: startTestCluster(t, wire.ClusterVersion4)}, wire.StorageID{0x80}
	c.partitions = []Partition{{Range: wire.Range{End: middle}}, {ID: 1, Range: wire.Range{Start: middle}, IsEmpty: isRecreated}}
	c.Exporter, c.coordinator.Cluster = c, c
	c.coordinator.Endpoint.RaiseClusterVersion(wire.ClusterVersion4)
	job := newJob(adminapi.BackupRestore)
	job.Request.BackupID, job.Request.All, job.Request.DiscardMinority = c.now.Format(idLayout), true, true
	c.expectError(c.runJob(0, job), "nothing was restored") // The backup does not exist.
	expected := map[wire.Range]uint64{{End: middle}: testStartIndex}
	if !maps.Equal(c.saved.StartIndexes, expected) {
		t.Errorf("start indexes = %v, expected %v", c.saved.StartIndexes, expected)
	}
	// The assessment waits for heartbeats, and clients write meanwhile.
	if actual := c.savedBeforeAssessment.StartIndexes; !maps.Equal(actual, expected) {
		t.Errorf("start indexes before the assessment of lost partitions = %v, expected %v", actual, expected)
	}
}
