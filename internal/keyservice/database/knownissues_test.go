package database

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKnownIssueFullDiskAtAWriteOfTheManifestEndsTheProcess(t *testing.T) {
	var isFull atomic.Bool
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "MANIFEST") && isFull.CompareAndSwap(true, false) {
			return syscall.ENOSPC
		}
		return nil
	}))
	hasExited := make(chan bool, 2)
	opened := testutil.RequireValue(Open(Config{
		FS: filesystem, CachedUserCount: 1, Logger: slog.New(slog.DiscardHandler), OnCorruption: func(err error) { t.Error(err) },
		Exit: func(int) {
			hasExited <- true
			select {} // Pebble keeps its locks, so the database cannot be closed.
		},
	}))
	writeGeneration(t, opened, 1)
	isFull.Store(true)
	go func() {
		_ = opened.Flush(t.Context()) // An error is no exit.
		hasExited <- false
	}()
	testutil.ExpectKnownIssue(t, "K4", <-hasExited, "expected the flush to fail or be retried without an exit")
}
