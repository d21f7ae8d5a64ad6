package blobs

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

func (f *fixture) sealAndWaitForIndexes() {
	f.SealVolumes()
	f.waitUntil("every volume has an index", func() bool {
		return len(listFiles(f.Directories(), "*.index")) == len(listFiles(f.Directories(), "*.chunks"))
	})
}

func TestDamagedIndexCopiesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(60, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	f.deleteChunks(chunks[:20])
	f.waitForCopies(f.Directories(), chunks[20:])
	f.sealAndWaitForIndexes()
	indexes := listFiles(f.Directories(), "*.index")
	f.restartAll(func() {
		for number, path := range indexes {
			content := testutil.RequireValue(os.ReadFile(path))
			content[number*97%len(content)] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	})
	f.WaitUntilRepaired()
	f.requireReadable(chunks[20:])
	f.requireCopiedChunks(0)
	if rebuiltCount := f.sumMetric("rebuilt_indexes_total"); int(rebuiltCount) != len(indexes) {
		t.Errorf("%v indexes were rebuilt, expected %d", rebuiltCount, len(indexes))
	}
}

func TestDamagedCopiesAreNeverReturnedAndAreRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{Configure: func(_ *blobtest.Node, config *blob.Config) { config.ScrubInterval = time.Second }})
	chunks := f.writeChunks(12, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	// Each chunk keeps one intact copy, on a different node each time. Half of them are never read.
	for number, c := range chunks[1:] {
		for index, directory := range f.Directories() {
			if index != number%blobapi.ReplicaCount && !blobtest.DamageChunk(t, directory, c.volume, c.ChunkID) {
				t.Fatalf("%s lacks chunk %s", directory, c.ChunkID)
			}
		}
	}
	f.requireReadable(chunks[:6])
	f.waitForCopies(f.Directories(), chunks)
	f.WaitUntilRepaired()

	f.DamageChunk(chunks[0].volume, chunks[0].ChunkID)
	_, err := f.readChunk(chunks[0])
	testutil.RequireError(t, err, wire.ErrCorrupt)
	f.waitUntil("the damage is reported", func() bool { return f.Assess().Counts.DamagedChunks == blobapi.ReplicaCount })
	f.requireReadable(chunks[1:])
	f.deleteChunks(chunks[:1])
	f.WaitUntilRepaired()
}

func TestDeletedAndTruncatedFilesAreRepairedWithoutAnyRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(30, testChunkBytes)
	f.deleteChunks(chunks[:6])
	f.waitForCopies(f.Directories(), chunks[6:])
	f.sealAndWaitForIndexes()
	for number, path := range listFiles(f.Nodes[0].Directories, "*.chunks") {
		if number%2 == 0 {
			testutil.RequireNoError(t, os.Remove(path))
		} else {
			testutil.RequireNoError(t, os.Truncate(path, testChunkBytes*3/2))
		}
	}
	f.waitForCopies(f.Directories(), chunks[6:])
	f.restartAll(func() {
		for _, path := range listFiles(f.Nodes[1].Directories, "[0-9]*") {
			testutil.RequireNoError(t, os.Remove(path))
		}
	})
	f.waitForCopies(f.Directories(), chunks[6:])
	f.WaitUntilRepaired()
	f.requireReadable(chunks[6:])
}

func TestScrubResumesAfterARestart(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkBytes = 16, 256 << 10
	var isScrubDue atomic.Bool
	f := newFixture(t, blobtest.Options{NodeCount: 1, Configure: func(_ *blobtest.Node, config *blob.Config) {
		if isScrubDue.Load() {
			config.ScrubInterval = time.Second
		}
	}})
	node := f.Nodes[0]
	f.waitUntil("the empty disk is scrubbed", func() bool { return node.GetMetric("scrubs_total") == 1 })
	chunks := f.writeChunks(chunkCount, chunkBytes)
	f.restartAll(func() { isScrubDue.Store(true) })
	f.waitUntil("half of the disk is scrubbed", func() bool { return node.GetMetric("scrubbed_bytes_total") > chunkCount*chunkBytes/2 })
	f.restartAll(func() { isScrubDue.Store(false) })
	f.waitUntil("the pass ends", func() bool { return node.GetMetric("scrubs_total") == 1 })
	if scrubbedBytes := node.GetMetric("scrubbed_bytes_total"); scrubbedBytes > chunkCount*chunkBytes/2+chunkBytes {
		t.Errorf("the scrub read %v bytes after the restart, expected at most the second half of %d", scrubbedBytes, chunkCount*chunkBytes)
	}
	f.requireReadable(chunks)
}
