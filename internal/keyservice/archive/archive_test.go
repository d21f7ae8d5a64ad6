package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// testReplica applies a history in which each command registers one lease.
type testReplica struct {
	t       *testing.T
	archive Archive
	store   kvtest.Store
	state   *state.State
	buffer  Buffer
	writer  *Writer
	// node distinguishes histories.
	node wire.NodeID
}

// mountPoint is a repository that a test can swap.
type mountPoint struct{ repository.Repository }

func newArchive(t *testing.T) Archive {
	opened, err := repository.OpenCluster(t.TempDir(), wire.ClusterID{})
	testutil.RequireNoError(t, err)
	return Archive{Repository: &mountPoint{opened}}
}

func newReplica(t *testing.T, archive Archive) *testReplica {
	r := &testReplica{t: t, archive: archive, store: kvtest.NewStore(t)}
	// Only a genesis, which needs seal stores, would start the first incarnation otherwise.
	testutil.RequireNoError(t, r.store.Write([]keytree.Write{
		{Key: []byte{0xf0}, Value: []byte(`{"incarnation":1}`)},
		{Key: []byte{0xf1}, Value: make([]byte, binary.Size(state.Progress{}))},
	}))
	var err error
	r.state, err = state.Open(state.Config{Store: r.store})
	testutil.RequireNoError(t, err)
	return r
}

func (r *testReplica) applyUpTo(sequence uint64) {
	for next := r.state.View().Mark.Sequence + 1; next <= sequence; next++ {
		r.applyCommand(&state.RegisterLease{Holder: state.LeaseHolder{Node: r.node, Session: fmt.Sprint(next)}})
	}
}

func (r *testReplica) applyCommand(command state.Command) {
	data := state.Encode(command)
	result, err := r.state.Apply(r.state.View().Mark.Sequence+1, data)
	testutil.RequireNoError(r.t, errors.Join(err, result.Rejection))
	r.buffer.Append(data, r.state.View().Mark)
}

func (r *testReplica) openWriter() (err error) {
	r.writer, err = r.archive.OpenWriter(r.t.Context(), Source{State: r.state, Buffer: &r.buffer})
	return err
}

func (r *testReplica) writeSegmentUpTo(sequence uint64) {
	r.applyUpTo(sequence)
	_, _, err := r.writer.WriteSegments(r.t.Context())
	testutil.RequireNoError(r.t, err)
}

func (r *testReplica) writeBase() {
	testutil.RequireNoError(r.t, r.writer.WriteBase(r.t.Context(), r.store, func(int, bool) {}))
}

// startArchive returns a leader that has archived a base at 2 and segments to 4 and 6.
func startArchive(t *testing.T) *testReplica {
	leader := newReplica(t, newArchive(t))
	testutil.RequireNoError(t, leader.openWriter())
	leader.writeSegmentUpTo(2)
	leader.writeBase()
	leader.writeSegmentUpTo(4)
	leader.writeSegmentUpTo(6)
	return leader
}

func restoreArchive(t *testing.T, archive Archive) (Restored, error) {
	return archive.Restore(t.Context(), state.Config{Store: kvtest.NewStore(t)}, RestoreOptions{AllowsGap: true})
}

func requireRestoredSequence(t *testing.T, archive Archive, expected int) Restored {
	t.Helper()
	restored, err := restoreArchive(t, archive)
	testutil.RequireNoError(t, err)
	if view := restored.State.View(); view.Mark.Sequence != uint64(expected) || len(view.Leases) != expected || view.AppliedIndex != 0 {
		t.Fatalf("restored %+v with %d leases, expected sequence %d", view.Progress, len(view.Leases), expected)
	}
	return restored
}

func TestDeposedLeaderDoesNotDamageTheArchive(t *testing.T) {
	deposed := startArchive(t)
	leader := newReplica(t, deposed.archive)
	leader.applyUpTo(8)
	testutil.RequireNoError(t, leader.openWriter())
	leader.writeSegmentUpTo(9)
	deposed.writeSegmentUpTo(7)
	deposed.writeBase()
	if leader.writeSegmentUpTo(10); leader.writer.NeedsBase() {
		t.Fatal("the new leader did not continue the segments")
	}
	requireRestoredSequence(t, leader.archive, 10)
	leader.writeBase()
	if err := deposed.writer.WriteBase(t.Context(), deposed.store, func(int, bool) {}); !errors.Is(err, wire.ErrNotFound) {
		t.Fatalf("error = %v, expected that the deposed leader misses its last file", err)
	}
	requireRestoredSequence(t, leader.archive, 10)
}

func TestCommandsAfterAGapCountOnlyWithANewBase(t *testing.T) {
	leader := startArchive(t)
	leader.applyUpTo(8)
	leader.buffer.Trim(8)
	leader.writeSegmentUpTo(10)
	if sequence := leader.writer.GetArchivedSequence(); sequence != 6 || !leader.writer.NeedsBase() {
		t.Fatalf("archived sequence = %d, expected 6 and the need for a base", sequence)
	}
	if requireRestoredSequence(t, leader.archive, 6).UnusedFile == "" {
		t.Fatal("the restore did not report the gap")
	}
	testutil.RequireError(t, leader.writer.CheckGap(), ErrGap)
	successor := newReplica(t, leader.archive)
	successor.applyUpTo(10)
	testutil.RequireNoError(t, successor.openWriter())
	testutil.RequireError(t, successor.writer.CheckGap(), ErrGap)
	leader.writeBase()
	testutil.RequireNoError(t, leader.writer.CheckGap())
	leader.writeSegmentUpTo(11)
	requireRestoredSequence(t, leader.archive, 11)
	if files, _ := leader.archive.Repository.List(t.Context(), "keys/"); len(files) != 3 || leader.writer.GetArchivedSequence() != 11 {
		t.Fatalf("files = %v, expected a base part, a manifest and a segment up to 11", files)
	}
}

func TestAnotherHistoryIsNotArchived(t *testing.T) {
	archive := startArchive(t).archive
	older, diverged := newReplica(t, archive), newReplica(t, archive)
	diverged.node = 1
	older.applyUpTo(5)
	diverged.applyUpTo(9)
	for _, other := range []*testReplica{older, diverged} {
		if err := other.openWriter(); !errors.Is(err, wire.ErrConflict) {
			t.Errorf("error = %v, expected %v", err, wire.ErrConflict)
		}
	}
}

func TestDamagedFileIsNamedAndMissingFileIsNoticed(t *testing.T) {
	leader := startArchive(t)
	stored := leader.archive.Repository
	files, err := stored.List(t.Context(), "keys/")
	testutil.RequireNoError(t, err)
	for _, file := range files {
		content, err := stored.Get(t.Context(), file.Name)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, stored.Put(t.Context(), file.Name, content[:len(content)-1]))
		if _, err := restoreArchive(t, leader.archive); !errors.Is(err, wire.ErrCorrupt) || !strings.Contains(err.Error(), file.Name) {
			t.Errorf("error = %v, expected corruption of %s", err, file.Name)
		}
		testutil.RequireNoError(t, stored.Delete(t.Context(), file.Name))
		if err := leader.writer.VerifyListing(t.Context()); !errors.Is(err, wire.ErrNotFound) {
			t.Errorf("error without %s = %v, expected %v", file.Name, err, wire.ErrNotFound)
		}
		testutil.RequireNoError(t, stored.Put(t.Context(), file.Name, content))
	}
	testutil.RequireNoError(t, leader.writer.VerifyListing(t.Context()))
}
