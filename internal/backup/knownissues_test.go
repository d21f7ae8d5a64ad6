package backup

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKnownIssueLatePartialManifestReplacesACompleteOne(t *testing.T) {
	c := startTestCluster(t, wire.MaxClusterVersion)
	c.partitions = []Partition{{ID: 0, Range: wire.GetInitialRange(0, 2)}, {ID: 1, Range: wire.GetInitialRange(1, 2)}}
	c.isUnavailable = map[wire.PartitionID]bool{1: true}
	term, endTerm := context.WithCancel(t.Context())
	files := &delayedManifestRepository{Repository: c.coordinator.Files, endTerm: endTerm}
	c.coordinator.Files = files
	job := newJob(adminapi.BackupCreate)
	job.ID = c.now.Format(idLayout)
	c.coordinator.RunJob(term, job, adminapi.Policy{BackupBytesPerSecond: 1 << 30}, func(adminapi.BackupProgress) {})

	clear(c.isUnavailable)
	c.expectError(c.runJob(0, job), "")
	if partial := c.listBackups(1)[0].Partial; partial != nil {
		t.Fatalf("the next leader's backup lacks %+v, expected a complete one", partial)
	}
	testutil.RequireNoError(t, files.Repository.Put(t.Context(), formatManifestName(job.ID), files.delayed))
	stored := testutil.RequireValue(c.coordinator.findBackup(t.Context(), job.ID))
	partial := stored.describePartial(wire.Range{})
	testutil.ExpectKnownIssue(t, "RESTORE-33", partial != nil, "after the deposed leader's write, the backup lacks %+v", partial)
}
