package archive

import (
	"context"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// manifestInterceptor fails the write of a manifest if beforeManifest does.
type manifestInterceptor struct {
	repository.Repository
	beforeManifest func() error
}

func (r manifestInterceptor) Put(ctx context.Context, name string, content []byte) error {
	if strings.Contains(name, "manifest-") {
		if err := r.beforeManifest(); err != nil {
			return err
		}
	}
	return r.Repository.Put(ctx, name, content)
}

// applyWithVersionUpTo extends a history of at most 6 commands. Each later one raises the cluster version to version.
func (r *testReplica) applyWithVersionUpTo(sequence uint64, version wire.ClusterVersion) {
	for r.applyUpTo(6); r.state.View().Mark.Sequence < sequence; {
		r.applyCommand(&state.RaiseVersion{Version: version})
	}
}

func (r *testReplica) writeInterceptedBase(beforeManifest func() error) error {
	original := r.writer.archive.Repository
	r.writer.archive.Repository = manifestInterceptor{original, beforeManifest}
	defer func() { r.writer.archive.Repository = original }()
	return r.writer.WriteBase(r.t.Context(), r.store, func(int, bool) {})
}

func (r *testReplica) requirePartCount(expected int) {
	r.t.Helper()
	partCount := 0
	for _, stored := range testutil.RequireValue(r.archive.listFiles(r.t.Context())).files {
		if stored.kind == KindBasePart {
			partCount++
		}
	}
	if partCount != expected {
		r.t.Fatalf("the archive has %d base parts, expected %d", partCount, expected)
	}
}

// abandonBase returns a leader at sequence 8, whose archive ends with the part of an unfinished base at 7.
func abandonBase(t *testing.T, version wire.ClusterVersion) *testReplica {
	leader := startArchive(t)
	leader.applyWithVersionUpTo(7, version)
	testutil.RequireError(t, leader.writeInterceptedBase(func() error { return wire.ErrUnavailable }), wire.ErrUnavailable)
	leader.applyWithVersionUpTo(8, version)
	leader.requirePartCount(2)
	return leader
}

func (r *testReplica) reopenAndDeleteParts() {
	testutil.RequireNoError(r.t, r.openWriter())
	testutil.RequireNoError(r.t, r.writer.DeleteAbandonedParts(r.t.Context()))
}

func (r *testReplica) requireRestoredMark() {
	r.t.Helper()
	restored := testutil.RequireValue(restoreArchive(r.t, r.archive))
	if mark, expected := restored.State.View().Mark, r.state.View().Mark; mark != expected || restored.UnusedFile != "" {
		r.t.Fatalf("restored mark = %+v with unused file %q, expected %+v and none", mark, restored.UnusedFile, expected)
	}
}

func TestNextWriterDeletesAnAbandonedBase(t *testing.T) {
	leader := abandonBase(t, wire.ClusterVersion5)
	leader.reopenAndDeleteParts()
	leader.requirePartCount(1)
	leader.writeSegmentUpTo(8)
	leader.requireRestoredMark()
}

func TestUnfinishedBaseStaysWhileItMayBeNeeded(t *testing.T) {
	t.Run("leader of an earlier release", func(t *testing.T) {
		leader := abandonBase(t, wire.ClusterVersion4)
		leader.reopenAndDeleteParts()
		leader.requirePartCount(2)
	})
	t.Run("later leader", func(t *testing.T) {
		leader := abandonBase(t, wire.ClusterVersion5)
		testutil.RequireNoError(t, leader.openWriter())
		leader.writer.source.ConfirmLeadership = func(context.Context) error { return wire.ErrUnavailable }
		testutil.RequireError(t, leader.writer.DeleteAbandonedParts(t.Context()), wire.ErrUnavailable)
		leader.requirePartCount(2)
	})
	t.Run("lost manifest", func(t *testing.T) {
		leader := abandonBase(t, wire.ClusterVersion5)
		leader.applyCommand(&state.RecordArchive{Sequence: 6})
		leader.deleteFileNamed("manifest-")
		leader.reopenAndDeleteParts()
		leader.requirePartCount(2)
	})
}

func TestDeposedLeaderKeepsTheOldBaseIfItsSuccessorMayDeleteTheNewOne(t *testing.T) {
	deposed := startArchive(t)
	deposed.applyWithVersionUpTo(7, wire.ClusterVersion5)
	deposed.writer.source.ConfirmLeadership = func(context.Context) error { return wire.ErrUnavailable }
	successor := newReplica(t, deposed.archive)
	successor.applyWithVersionUpTo(8, wire.ClusterVersion5)
	// The successor lists the archive before the manifest, and deletes after it.
	err := deposed.writeInterceptedBase(successor.openWriter)
	testutil.RequireNoError(t, successor.writer.DeleteAbandonedParts(t.Context()))
	successor.requirePartCount(1)
	successor.writeSegmentUpTo(8)
	successor.requireRestoredMark()
	testutil.RequireError(t, err, wire.ErrUnavailable)
}
