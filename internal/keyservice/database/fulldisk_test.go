package database

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Pebble ends the process if a write of its manifest fails.
func TestFullDiskDoesNotEndTheProcessAtAWriteOfTheManifest(t *testing.T) {
	disk := &testutil.FullManifestFS{FS: vfs.NewMem()}
	config := Config{FS: disk, CachedUserCount: 1, Logger: slog.New(slog.DiscardHandler), OnCorruption: func(err error) { t.Error(err) }}
	opened := testutil.RequireValue(Open(config))
	writeGeneration(t, opened, 1)
	disk.IsFull.Store(true)
	testutil.RequireNoError(t, opened.Flush(t.Context()))
	testutil.RequireNoError(t, opened.Close())

	_, err := Open(config)
	testutil.RequireError(t, err, syscall.ENOSPC)
	disk.IsFull.Store(false)
	testutil.RequireNoError(t, testutil.RequireValue(Open(config)).Close())
}
