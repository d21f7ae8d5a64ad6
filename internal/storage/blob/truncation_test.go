package blob

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestTruncatedFileTakesNoChunks(t *testing.T) {
	for name, recordSyncedChunks := range map[string]func(*replica){
		"identity": func(r *replica) { r.disk.probe() },
		"index":    func(r *replica) { testutil.RequireNoError(t, r.storeIndex()); r.disk.probe() },
	} {
		memory := newMemoryDisk(vfs.NewCrashableMem())
		r := openMember(t, memory)
		testutil.RequireNoError(t, uploadTestChunk(t, r, 0))
		keptBytes, _ := r.state.GetProgress()
		testutil.RequireNoError(t, uploadTestChunk(t, r, 1))
		recordSyncedChunks(r)
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		original := testutil.RequireValue(crashed.Open(r.getPath(chunksSuffix)))
		content := testutil.RequireValue(io.ReadAll(original))
		truncated := testutil.RequireValue(crashed.Create(r.getPath(chunksSuffix), vfs.WriteCategoryUnspecified))
		testutil.RequireNoError(t, errors.Join(original.Close(), writeAndSync(truncated, content[:keptBytes], 0), truncated.Close()))
		r = openMember(t, newMemoryDisk(crashed))
		if err := uploadTestChunk(t, r, 2); !errors.Is(err, wire.ErrUnavailable) {
			t.Errorf("%s: upload error = %v, expected wire.ErrUnavailable", name, err)
		}
		if report := r.getReport(testDiskID); !report.HasLostChunkFile || !report.HasChunkFile {
			t.Errorf("%s: report = %+v, expected HasLostChunkFile and HasChunkFile", name, report)
		}
	}
}
