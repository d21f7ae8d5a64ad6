package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func requireErrorClass(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func listNames(t *testing.T, archive Archive, substring string) (names []string) {
	files, err := archive.Repository.List(t.Context(), "")
	testutil.RequireNoError(t, err)
	for _, stored := range files {
		if strings.Contains(stored.Name, substring) {
			names = append(names, stored.Name)
		}
	}
	return names
}

func copyRepository(t *testing.T, archive Archive) repository.Repository {
	copied := newArchive(t).Repository
	for _, name := range listNames(t, archive, "") {
		content, err := archive.Repository.Get(t.Context(), name)
		testutil.RequireNoError(t, errors.Join(err, copied.Put(t.Context(), name, content)))
	}
	return copied
}

// mountRepository returns the repository that was mounted before.
func (r *testReplica) mountRepository(mounted repository.Repository) (previous repository.Repository) {
	point := r.archive.Repository.(*mountPoint)
	previous, point.Repository = point.Repository, mounted
	return previous
}

func (r *testReplica) requireArchivedSequence(expected uint64) {
	r.t.Helper()
	if actual := r.writer.GetArchivedSequence(); actual != expected {
		r.t.Fatalf("archived sequence = %d, expected %d", actual, expected)
	}
}

func TestEmptyMountPointIsUsedOnlyAfterConfirmation(t *testing.T) {
	leader := startArchive(t)
	leader.applyCommand(&state.RecordArchive{Sequence: 6})
	leader.mountRepository(newArchive(t).Repository)
	_, _, err := leader.writer.WriteSegments(t.Context())
	requireErrorClass(t, err, repository.ErrNotMounted)
	requireErrorClass(t, leader.writer.CheckTail(t.Context()), repository.ErrNotMounted)
	requireErrorClass(t, leader.openWriter(), repository.ErrNotMounted)

	testutil.RequireNoError(t, leader.archive.Confirm(t.Context()))
	testutil.RequireNoError(t, leader.openWriter())
	leader.requireArchivedSequence(0)
	leader.writeBase()
	leader.requireArchivedSequence(7)
	if names := listNames(t, leader.archive, "confirmed"); len(names) > 0 {
		t.Fatalf("%v remain after the confirmation", names)
	}
}

func TestRolledBackRepositoryIsUpdatedButNotReliedOn(t *testing.T) {
	leader := startArchive(t)
	oldCopy := copyRepository(t, leader.archive)
	leader.writeSegmentUpTo(8)
	leader.buffer.Trim(8)
	current := leader.mountRepository(oldCopy)
	requireErrorClass(t, leader.writer.CheckTail(t.Context()), wire.ErrNotFound)
	leader.applyUpTo(9)
	_, _, err := leader.writer.WriteSegments(t.Context())
	requireErrorClass(t, err, wire.ErrNotFound)

	oldNames := listNames(t, leader.archive, "")
	for range 2 { // The second writer finds an archive that is not behind.
		testutil.RequireNoError(t, leader.openWriter())
		leader.writeSegmentUpTo(10)
		leader.writeBase()
		leader.requireArchivedSequence(0)
		requireErrorClass(t, leader.writer.CheckHealth(), ErrUnconfirmed)
	}
	names := listNames(t, leader.archive, "")
	if !requireRestoredSequence(t, leader.archive, 10).IsUnconfirmed ||
		slices.ContainsFunc(oldNames, func(name string) bool { return !slices.Contains(names, name) }) {
		t.Fatalf("files = %v, expected an unconfirmed archive that still has %v", names, oldNames)
	}

	leader.mountRepository(current)
	requireErrorClass(t, leader.writer.CheckTail(t.Context()), wire.ErrNotFound)
	testutil.RequireNoError(t, leader.openWriter())
	leader.writeSegmentUpTo(11)
	leader.requireArchivedSequence(11)
	requireRestoredSequence(t, leader.archive, 11)
}

func TestDivergenceIsFoundWithoutTheBuffer(t *testing.T) {
	leader := startArchive(t)
	restarted, rolledBack := newReplica(t, leader.archive), newReplica(t, leader.archive)
	for _, replica := range []*testReplica{leader, restarted, rolledBack} {
		replica.applyUpTo(6)
		replica.applyCommand(&state.RecordArchive{Sequence: 6})
	}
	leader.writeSegmentUpTo(9)
	rolledBack.node = 1
	for _, replica := range []*testReplica{restarted, rolledBack} {
		replica.applyUpTo(12)
		replica.buffer.Reset(replica.state.View().Mark)
	}
	requireErrorClass(t, rolledBack.openWriter(), ErrDiverged)
	testutil.RequireNoError(t, restarted.openWriter())
	restarted.applyCommand(&state.RecordArchive{Sequence: 9})
	for sequence, expected := range map[uint64]bool{8: false, 9: true, 13: true} {
		if _, found, err := restarted.state.GetMark(sequence); err != nil || found != expected {
			t.Errorf("mark %d: found = %t, %v, expected %t", sequence, found, err, expected)
		}
	}
}

func TestFilesAfterAGapAreRefusedAndNeverDeleted(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		archive := startArchive(t).archive
		if hasGap {
			testutil.RequireNoError(t, archive.Repository.Delete(t.Context(), listNames(t, archive, "segment")[0]))
			_, err := archive.Restore(t.Context(), state.Config{Store: kvtest.NewStore(t)}, RestoreOptions{})
			requireErrorClass(t, err, ErrGap)
		}
		oldNames := listNames(t, archive, "/000001/")
		recovered := &testReplica{t: t, archive: archive, store: kvtest.NewStore(t)}
		restored, err := archive.Restore(t.Context(), state.Config{Store: recovered.store}, RestoreOptions{AllowsGap: true})
		testutil.RequireNoError(t, err)
		recovered.state = restored.State
		recovered.buffer.Reset(restored.State.View().Mark)
		recovered.applyCommand(&state.StartIncarnation{Incarnation: 2})
		testutil.RequireNoError(t, recovered.openWriter())
		recovered.writeSegmentUpTo(20)
		recovered.writeBase()
		recovered.requireArchivedSequence(20)
		if names := listNames(t, archive, "/000001/"); slices.Equal(names, oldNames) != hasGap || (len(names) > 0) != hasGap {
			t.Errorf("with gap = %t, the first incarnation has %v, and had %v", hasGap, names, oldNames)
		}
	}
}

func TestScrubReplacesADamagedFile(t *testing.T) {
	leader := startArchive(t)
	testutil.RequireNoError(t, leader.archive.Repository.Put(t.Context(), listNames(t, leader.archive, "segment")[0], []byte("damaged")))
	testutil.RequireNoError(t, leader.writer.VerifyListing(t.Context()))
	for range listNames(t, leader.archive, "keys/") {
		_, err := leader.writer.ScrubNextFile(t.Context())
		testutil.RequireNoError(t, err)
	}
	if leader.requireArchivedSequence(0); !leader.writer.NeedsBase() {
		t.Fatal("the damaged archive needs no base")
	}
	leader.writeBase()
	leader.requireArchivedSequence(6)
	requireRestoredSequence(t, leader.archive, 6)
}

// remoteRepository lists in descending order, and answers no Get until maxFetchCount are pending.
type remoteRepository struct {
	repository.Repository
	getCount    atomic.Int64
	firstWindow sync.WaitGroup
}

func (r *remoteRepository) List(ctx context.Context, prefix string) ([]repository.File, error) {
	files, err := r.Repository.List(ctx, prefix)
	slices.Reverse(files)
	return files, err
}

func (r *remoteRepository) Get(ctx context.Context, name string) ([]byte, error) {
	if r.getCount.Add(1) <= maxFetchCount {
		r.firstWindow.Done()
		r.firstWindow.Wait()
	}
	return r.Repository.Get(ctx, name)
}

func TestRestoreFetchesConcurrentlyFromAnUnorderedListing(t *testing.T) {
	const lastSequence = 2 * maxFetchCount
	leader := startArchive(t)
	for sequence := uint64(7); sequence <= lastSequence; sequence++ {
		leader.writeSegmentUpTo(sequence)
	}
	remote := &remoteRepository{Repository: leader.archive.Repository}
	remote.firstWindow.Add(maxFetchCount)
	requireRestoredSequence(t, Archive{Repository: remote}, lastSequence)
}

func TestRecoveryFromAnOutdatedCopyIsRefusedByTheCurrentArchive(t *testing.T) {
	recovered := newReplica(t, startArchive(t).archive)
	recovered.applyUpTo(4)
	recovered.applyCommand(&state.StartIncarnation{Incarnation: 2})
	recovered.applyUpTo(10)
	requireErrorClass(t, recovered.openWriter(), ErrDiverged)
	requireRestoredSequence(t, recovered.archive, 6)
}
