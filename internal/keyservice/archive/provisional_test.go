package archive

import (
	"errors"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const outageSequence = 2

// startMirrorInOutage returns a leader with a mirror that has no base, and whose repository ends at outageSequence.
func startMirrorInOutage(t *testing.T) *testReplica {
	r := newReplica(t, newArchive(t))
	r.buffer.limitBytes = 1 << 10
	r.writer = testutil.RequireValue(r.archive.OpenWriter(t.Context(), Source{
		State: r.state, Buffer: &r.buffer, IsMirror: true, GetRepositorySequence: func() uint64 { return outageSequence },
	}))
	r.writeSegmentUpTo(outageSequence)
	return r
}

func (r *testReplica) requireExtent(end, latest uint64) {
	r.t.Helper()
	extent, err := r.archive.FindExtent(r.t.Context())
	if (err != nil && !errors.Is(err, wire.ErrNotFound)) || extent.End.Sequence != end || extent.Latest.Sequence != latest {
		r.t.Fatalf("extent = %+v with error %v, expected the end %d and files up to %d", extent, err, end, latest)
	}
}

// deleteFileNamed deletes the first file whose name contains part.
func (r *testReplica) deleteFileNamed(part string) {
	for _, stored := range testutil.RequireValue(r.archive.Repository.List(r.t.Context(), getClusterPrefix(r.archive.Cluster))) {
		if strings.Contains(stored.Name, part) {
			testutil.RequireNoError(r.t, r.archive.Repository.Delete(r.t.Context(), stored.Name))
			return
		}
	}
	r.t.Fatalf("no file name contains %q", part)
}

func TestSegmentsThatAwaitTheFirstBaseAreNoGap(t *testing.T) {
	r := startMirrorInOutage(t)
	for sequence := range uint64(100) { // Several times the buffer's capacity.
		r.writeSegmentUpTo(sequence)
	}
	r.requireExtent(0, outageSequence)
}

func TestSegmentsAfterAnOverflowOfTheBufferAreNoGap(t *testing.T) {
	r := startMirrorInOutage(t)
	r.writeBase()
	r.writeSegmentUpTo(4)
	r.writeSegmentUpTo(100)
	r.writeSegmentUpTo(101)
	r.requireExtent(4, 4)
	if restored := requireRestoredSequence(t, r.archive, 4); restored.UnusedFile != "" {
		t.Errorf("unused file = %q, expected none", restored.UnusedFile)
	}
	r.writeBase()
	r.requireExtent(101, 101)
}

func TestProvisionalSegmentsCountOnceTheirBaseIsComplete(t *testing.T) {
	r := startMirrorInOutage(t)
	r.writeSegmentUpTo(3)
	// The base is of sequence 3, and segments follow while it is written.
	snapshot := newReplica(t, r.archive)
	snapshot.applyUpTo(3)
	r.writeSegmentUpTo(5)
	r.writeSegmentUpTo(7)
	testutil.RequireNoError(t, r.writer.WriteBase(t.Context(), snapshot.store, func(int, bool) {}))
	if sequence := r.writer.GetArchivedSequence(); sequence != 7 {
		t.Fatalf("archived sequence = %d, expected 7", sequence)
	}
	requireRestoredSequence(t, r.archive, 7)
	r.deleteFileNamed("segment-00000000000000000003")
	r.requireExtent(3, 7)
	r.deleteFileNamed("base-")
	r.requireExtent(0, 7)
}
