package archive

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// faultyRepository fails failureCount reads of unreadableName, and truncates the files whose names contain truncatedName.
type faultyRepository struct {
	repository.Repository
	unreadableName string
	failureCount   int
	truncatedName  string
}

func (r *faultyRepository) Put(ctx context.Context, name string, content []byte) error {
	if r.truncatedName != "" && strings.Contains(name, r.truncatedName) {
		content = content[:len(content)-1]
	}
	return r.Repository.Put(ctx, name, content)
}

func (r *faultyRepository) Get(ctx context.Context, name string) ([]byte, error) {
	if name == r.unreadableName && r.failureCount > 0 {
		r.failureCount--
		return nil, syscall.EIO
	}
	return r.Repository.Get(ctx, name)
}

func (r *faultyRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if _, err := r.Get(ctx, name); err != nil {
		return nil, err
	}
	return r.Repository.GetRange(ctx, name, offset, length)
}

func (r *testReplica) scrubArchive() {
	testutil.RequireNoError(r.t, r.writer.VerifyListing(r.t.Context()))
	for range listNames(r.t, r.archive, "keys/") {
		_, err := r.writer.ScrubNextFile(r.t.Context())
		testutil.RequireNoError(r.t, err)
	}
}

// requireRepairByNextWriter checks that a new writer relies on the archive only after a base at sequence.
func (r *testReplica) requireRepairByNextWriter(sequence int) {
	r.t.Helper()
	testutil.RequireNoError(r.t, r.openWriter())
	if r.requireArchivedSequence(0); !r.writer.NeedsBase() {
		r.t.Fatal("NeedsBase = false for a damaged archive")
	}
	r.writeBase()
	r.requireArchivedSequence(uint64(sequence))
	testutil.RequireNoError(r.t, r.openWriter())
	r.requireArchivedSequence(uint64(sequence))
	requireRestoredSequence(r.t, r.archive, sequence)
}

func TestSegmentThatFailedItsReadBackIsNotReliedOn(t *testing.T) {
	leader, faulty := startArchive(t), &faultyRepository{truncatedName: "segment"}
	faulty.Repository = leader.mountRepository(faulty)
	leader.buffer.Trim(6)
	leader.applyUpTo(8)
	_, _, err := leader.writer.WriteSegments(t.Context())
	requireErrorClass(t, err, wire.ErrCorrupt)
	leader.requireRepairByNextWriter(8)

	// A base at an unchanged sequence overwrites the parts of the current one.
	faulty.truncatedName = testutil.RequireValue(leader.archive.listFiles(t.Context())).files[0].getName(leader.archive.Cluster)
	requireErrorClass(t, leader.writer.WriteBase(t.Context(), leader.store, func(int, bool) {}), wire.ErrCorrupt)
	faulty.truncatedName = ""
	leader.requireRepairByNextWriter(8)
}

// undeletableRepository fails every Delete.
type undeletableRepository struct{ repository.Repository }

func (undeletableRepository) Delete(context.Context, string) error { return syscall.EACCES }

func TestRepairedArchiveIsReliedOnIfDeletionsFail(t *testing.T) {
	leader, undeletable := startArchive(t), &undeletableRepository{}
	undeletable.Repository = leader.mountRepository(undeletable)
	leader.buffer.Trim(6)
	// The first pass damages a segment, and the second a part of the base that replaced it.
	for range 2 {
		found := testutil.RequireValue(leader.archive.listFiles(t.Context()))
		files := found.listChainFiles()
		testutil.RequireNoError(t, undeletable.Put(t.Context(), files[len(files)-1].getName(leader.archive.Cluster), []byte("corrupt")))
		leader.scrubArchive()
		testutil.RequireNoError(t, leader.openWriter())
		leader.requireArchivedSequence(0)
		leader.writeBase()
		testutil.RequireNoError(t, leader.openWriter())
		leader.requireArchivedSequence(6)
		requireRestoredSequence(t, leader.archive, 6)
	}
}

func TestUnreadableFileIsReplaced(t *testing.T) {
	const chainFileCount = 4
	for index := range chainFileCount {
		leader := startArchive(t)
		found := testutil.RequireValue(leader.archive.listFiles(t.Context()))
		faulty := &faultyRepository{unreadableName: found.listChainFiles()[index].getName(leader.archive.Cluster), failureCount: 1}
		faulty.Repository = leader.mountRepository(faulty)
		leader.buffer.Trim(6)
		leader.scrubArchive()
		leader.requireArchivedSequence(6) // One failed read is no damage.
		faulty.failureCount = 1000
		leader.scrubArchive()
		leader.requireRepairByNextWriter(6)
	}
}

func TestThrottledReadIsNoDamage(t *testing.T) {
	throttled := minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
	err := startArchive(t).archive.classifyRead(t.Context(), func(context.Context) error { return errors.Join(throttled, context.DeadlineExceeded) })
	if class := repository.ClassifyError(err); class != repository.ClassUnavailable {
		t.Fatalf("error %v has class %d, expected ClassUnavailable", err, class)
	}
}
