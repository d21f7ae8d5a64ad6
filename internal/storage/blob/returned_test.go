package blob

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// hideFile moves a file of the replica away. Files in memory have no inode, so its return looks like a copy onto the existing one.
func (d *testDisk) hideFile(t *testing.T, suffix string) (putBack func()) {
	path := d.getPath(suffix)
	testutil.RequireNoError(t, d.memory.Rename(path, "/hidden"))
	return func() { testutil.RequireNoError(t, d.memory.Rename("/hidden", path)) }
}

func TestVanishedChunksFileIsNotCreatedAgain(t *testing.T) {
	d := newTestDisk(t)
	d.hideFile(t, chunksSuffix)
	if err := d.storeIndex(); err == nil || d.writeChunk(testChunkCount) == nil {
		t.Error("the replica wrote without its chunks file")
	}
	if _, err := d.memory.Stat(d.getPath(chunksSuffix)); err == nil {
		t.Error("a new chunks file exists")
	}
}

func TestIndexOfAnotherChunksFileFreesNothing(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		d := newTestDisk(t)
		putBack := d.hideFile(t, chunksSuffix)
		testutil.RequireNoError(t, d.restart())
		for number := testChunkCount - 1; number >= 0; number-- {
			testutil.RequireNoError(t, d.writeChunk(number))
		}
		testutil.RequireNoError(t, d.storeIndex())
		testutil.RequireNoError(t, d.storeDecisions(blobapi.NewDeletions(blobapi.UploadID{2})))
		putBack()
		if isRunning {
			testutil.RequireError(t, d.reclaimGarbage(), errFileChanged)
		} else {
			testutil.RequireError(t, d.restart(), errFileChanged)
		}
		testutil.RequireNoError(t, d.restart())
		testutil.RequireNoError(t, d.reclaimGarbage())
		for number := range 4 {
			testutil.RequireNoError(t, d.readTestChunk(number))
		}
	}
}

func TestReturnedDeletionsFileIsNotOverwritten(t *testing.T) {
	d := newTestDisk(t)
	testutil.RequireNoError(t, d.storeDecisions(blobapi.NewDeletions(blobapi.UploadID{1})))
	putBack := d.hideFile(t, deletionsSuffix)
	testutil.RequireNoError(t, d.restart())
	putBack()
	testutil.RequireError(t, d.storeDecisions(blobapi.NewDeletions(blobapi.UploadID{2})), wire.ErrUnavailable)
	testutil.RequireError(t, context.Cause(d.disk.ctx), errFileChanged)
	testutil.RequireNoError(t, d.restart())
	testutil.RequireError(t, d.readTestChunk(2), wire.ErrConflict)
}

func TestDiskStaysDownWhileAppendsFail(t *testing.T) {
	d := newTestDisk(t)
	var isRepaired atomic.Bool
	d.disk.filesystem.FS = errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isRepaired.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, chunksSuffix) {
			return syscall.EIO
		}
		return nil
	}))
	testutil.RequireError(t, d.writeChunk(testChunkCount), wire.ErrUnavailable)
	for _, isWorking := range []bool{false, false, true} {
		isRepaired.Store(isWorking)
		d.disk.health.writeFailedAt = time.Now().Add(-writeFailureMemory)
		d.disk.probe()
		if problem := d.disk.health.describeProblem(); (problem == "") != isWorking {
			t.Fatalf("problem = %q while appends work: %t", problem, isWorking)
		}
	}
	testutil.RequireNoError(t, d.writeChunk(testChunkCount))
	testutil.RequireNoError(t, d.restart())
	for number := range testChunkCount + 1 {
		testutil.RequireNoError(t, d.readTestChunk(number))
	}
}

func TestCopiesOfADiskAreNotChosenByARace(t *testing.T) {
	createDisk := func(id blobapi.DiskID, sequence uint64) string {
		directory := t.TempDir()
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, identityFileName), identity{id: id, sequence: sequence, revision: 1}.encode(), 0o600))
		return directory
	}
	source, copied, older, other := createDisk(1, 5), createDisk(1, 5), createDisk(1, 4), createDisk(2, 5)
	if !testutil.RequireValue(CheckForCopies([]string{other, copied}, source)) || testutil.RequireValue(CheckForCopies([]string{other, t.TempDir(), t.TempDir()}, source)) {
		t.Error("expected that the default directory is dropped exactly if a named one holds its disk")
	}
	_, err := CheckForCopies([]string{older}, source)
	testutil.RequireError(t, err, wire.ErrConflict)
	_, err = CheckForCopies([]string{older, copied}, other)
	testutil.RequireError(t, err, wire.ErrConflict)
}
