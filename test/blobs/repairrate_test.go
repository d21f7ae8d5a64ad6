package blobs

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

func TestRepairStoresManySmallChunksWithOneSync(t *testing.T) {
	t.Parallel()
	const chunkCount, minChunksPerSync, syncDelay = 600, 7, 300 * time.Millisecond
	var repaired *blobtest.Node
	f := newFixture(t, blobtest.Options{Configure: func(node *blobtest.Node, config *blob.Config) {
		if node == repaired {
			config.Filesystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".chunks") {
					time.Sleep(syncDelay)
				}
				return nil
			}))
		}
	}})
	repaired = f.Nodes[0]
	repaired.Stop()
	chunks := f.writeChunks(chunkCount, 1000)
	f.SealVolumes()
	repaired.Start()
	f.waitForCopies(f.Directories(), chunks)
	f.WaitUntilRepaired()
	if syncCount := repaired.GetMetric("syncs_total"); syncCount == 0 || syncCount > chunkCount/minChunksPerSync {
		t.Errorf("the repair of %d chunks took %v syncs, expected at most %d", chunkCount, syncCount, chunkCount/minChunksPerSync)
	}
}

// drainToNewNode writes 45 full chunks to three volumes, and starts to move one replica of each to a new node on filesystem.
func drainToNewNode(t *testing.T, filesystem vfs.FS) (f *fixture, destination *blobtest.Node, chunks []chunk) {
	isDestination := false
	f = newFixture(t, blobtest.Options{Configure: func(_ *blobtest.Node, config *blob.Config) {
		if isDestination {
			config.Filesystem = filesystem
		}
	}})
	chunks = f.writeChunks(45, blobapi.MaxChunkBytes)
	isDestination = true
	destination = f.AddNode()
	f.Nodes[0].Drain()
	return f, destination, chunks
}

func TestMoveFetchesManyChunksDuringOneWrite(t *testing.T) {
	t.Parallel()
	const expectedBytes = 20 * blobapi.MaxChunkBytes
	unblocked := make(chan struct{})
	unblockWrites := sync.OnceFunc(func() { close(unblocked) })
	defer unblockWrites()
	f, destination, chunks := drainToNewNode(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".chunks") {
			<-unblocked
		}
		return nil
	})))
	testutil.WaitUntil(t, blobtest.Timeout, "the destination has fetched 20 chunks", func() bool {
		return destination.GetMetric("copied_bytes_total") >= expectedBytes
	})
	unblockWrites()
	f.waitForCopies(f.Directories()[1:], chunks)
}

// readObservingFS passes the length of each ReadAt to observeRead.
type readObservingFS struct {
	vfs.FS
	observeRead func(sizeBytes int)
}

type readObservingFile struct {
	vfs.File
	observeRead func(sizeBytes int)
}

func (f readObservingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".chunks") {
		return file, err
	}
	return readObservingFile{file, f.observeRead}, nil
}

func (f readObservingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.observeRead(len(buffer))
	return f.File.ReadAt(buffer, offset)
}

func TestMoveVerifiesSeveralChunksWithOneRead(t *testing.T) {
	t.Parallel()
	var hasLargeRead atomic.Bool
	drainToNewNode(t, readObservingFS{vfs.Default, func(sizeBytes int) {
		if sizeBytes > 2*blobapi.MaxChunkBytes {
			hasLargeRead.Store(true)
		}
	}})
	testutil.WaitUntil(t, blobtest.Timeout, "the destination has read over two chunks at once", hasLargeRead.Load)
}
