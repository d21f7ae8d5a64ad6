package engine

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// outputCountingFS counts the files that are created with compactionCategory.
type outputCountingFS struct {
	vfs.FS
	outputCount atomic.Int64
}

func (f *outputCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		f.outputCount.Add(1)
	}
	return f.FS.Create(path, category)
}

func TestIndexCompactionWaitsForTheScheduler(t *testing.T) {
	disk := &outputCountingFS{FS: vfs.NewMem()}
	f := openFixture(t, disk, newMemoryLog())
	result := make(chan error, 1)
	testutil.RequireNoError(t, f.engine.config.Scheduler.Run(t.Context(), iosched.Foreground, math.MaxInt32, func() error {
		for version := range 2 {
			f.put(crashUser, newKey(0), newPayload(version))
			// An ingestion caches the first and the last block, so the table needs more than two.
			for number := 1; number < 5000; number++ {
				f.put(crashUser, newKey(number), []byte("note"))
			}
			testutil.RequireNoError(t, f.engine.Flush()) // A table below writebackBytes does not wait.
		}
		go func() { result <- f.engine.database.Compact(t.Context(), []byte{0}, []byte{byte(sectionEnd)}, false) }()
		time.Sleep(200 * time.Millisecond)
		if len(result) > 0 {
			t.Error("the compaction finished while the device was saturated")
		}
		return nil
	}))
	if err := <-result; err != nil || disk.outputCount.Load() == 0 {
		t.Errorf("error = %v, expected a compaction whose output has the category %q", err, compactionCategory)
	}
	f.expectPayload(crashUser, newKey(0), newPayload(1))
}
