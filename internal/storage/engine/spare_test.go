package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestChunkFileIsNotReusedDuringARead(t *testing.T) {
	chunks := newFixture(t).partition.Chunks
	deleted, added := storageapi.ChunkID{Index: 1}, storageapi.ChunkID{Index: 2}
	testutil.RequireNoError(t, chunks.Put(deleted, []byte("old")))
	chunks.garbage = map[uint64][]chunkName{0: {getChunkName(deleted)}}
	// The deletion and the next Put run between the reads of the header and the data.
	chunks.fs = errorfs.Wrap(chunks.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || operation.Offset == 0 {
			return nil
		}
		if _, err := chunks.deleteGarbage(time.Now()); err != nil {
			return err
		}
		return chunks.Put(added, []byte("new"))
	}))
	if chunk, err := chunks.AppendRange(nil, deleted.SelectAll()); err != nil || string(chunk) != "old" {
		t.Fatalf("chunk = %q, error = %v, expected %q", chunk, err, "old")
	}
	if chunks.Has(deleted) || !chunks.Has(added) {
		t.Fatal("the deletion and the Put did not run during the read")
	}
}
