package archive

import (
	"testing"

	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUnsignedSegmentsOfAMirrorAreNotCopied(t *testing.T) {
	leader, mirror := startArchive(t), newArchive(t)
	leader.applyCommand(&state.RecordArchive{Sequence: 6})
	leader.writeSegmentUpTo(8)
	leader.applyUpTo(10)
	mirrorWriter := testutil.RequireValue(mirror.OpenWriter(t.Context(), Source{State: leader.state, Buffer: &leader.buffer, IsMirror: true}))
	_, _, err := mirrorWriter.WriteSegments(t.Context())
	testutil.RequireNoError(t, err)
	leader.buffer.Trim(10)
	leader.writer.source.ListMirrors = func() []Archive { return []Archive{mirror} }
	if leader.writeSegmentUpTo(11); len(leader.writer.backfill.segments) == 0 || leader.writer.GetArchivedSequence() != 8 {
		t.Errorf("archived sequence = %d with %d listed segments, expected 8 and a rejected segment",
			leader.writer.GetArchivedSequence(), len(leader.writer.backfill.segments))
	}
	testutil.RequireError(t, leader.writer.CheckGap(), ErrGap)
}
