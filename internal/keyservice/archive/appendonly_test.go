package archive

import (
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestAppendOnlyRepositoryNeedsOneBase(t *testing.T) {
	leader := startArchive(t)
	leader.archive.Repository = undeletableRepository{leader.archive.Repository}
	var undeletedCount int
	source := Source{State: leader.state, Buffer: &leader.buffer, ReportUndeleted: func(fileCount int, _ error) { undeletedCount = fileCount }}
	leader.writer = testutil.RequireValue(leader.archive.OpenWriter(t.Context(), source))
	leader.writeBase()
	if leader.writeSegmentUpTo(8); leader.writer.NeedsBase() || undeletedCount != 4 {
		t.Errorf("NeedsBase = %t with %d undeleted files, expected false with 4", leader.writer.NeedsBase(), undeletedCount)
	}
	requireRestoredSequence(t, leader.archive, 8)
	testutil.RequireNoError(t, leader.archive.Probe(t.Context(), source, 1))
}

func TestAppendOnlyRepositoryCanBeConfirmed(t *testing.T) {
	leader := startArchive(t)
	oldCopy := copyRepository(t, leader.archive)
	leader.writeSegmentUpTo(8)
	leader.buffer.Trim(8)
	leader.mountRepository(undeletableRepository{oldCopy})
	testutil.RequireNoError(t, leader.archive.Confirm(t.Context()))
	testutil.RequireNoError(t, leader.openWriter())
	leader.writeBase()
	testutil.RequireNoError(t, leader.writer.CheckTail(t.Context()))
	testutil.RequireNoError(t, leader.openWriter())
	leader.requireArchivedSequence(8)
	if leader.writer.NeedsBase() || requireRestoredSequence(t, leader.archive, 8).IsUnconfirmed {
		t.Error("the next writer needs a base or the archive is unconfirmed, expected that the confirmation is complete")
	}
}
