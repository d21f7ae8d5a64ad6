package engine

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestErasingATenthFreesSpaceOnAFullDisk(t *testing.T) {
	const userCount, recordCount = 10, 2000
	f := newFixture(t)
	for number := range recordCount {
		f.put(wire.StorageID{byte(number % userCount)}, newKey(number), newPayload(number))
	}
	storedBytes := f.reclaim().LiveBytes
	f.update(func(transaction Transaction, revision uint64) { transaction.Fence(wire.StorageID{3}, revision) })
	if report := f.reclaim(); report.CopiedBytes > 0 {
		t.Errorf("a disk with free space copied %d bytes to free a tenth", report.CopiedBytes)
	}
	if !f.engine.IsReclaimDue(time.Now().Add(time.Hour), time.Second, 0) {
		t.Fatal("no pass is due once the disk is full")
	}
	report, err := f.engine.Reclaim(t.Context(), time.Now(), 0)
	testutil.RequireNoError(t, err)
	if gainedBytes := report.FreedBytes - report.CopiedBytes; gainedBytes < storedBytes/(userCount+1) {
		t.Fatalf("erasing a tenth of %d bytes freed %d", storedBytes, gainedBytes)
	}
	f.expectPayload(wire.StorageID{4}, newKey(4), newPayload(4))
}

// Pebble ends the process if a write of its manifest fails.
func TestFullDiskClosesTheIndexInsteadOfEndingTheProcess(t *testing.T) {
	disk := &testutil.FullManifestFS{FS: vfs.NewMem()}
	failure, fail := context.WithCancelCause(t.Context())
	e, err := Open(Config{Directory: "/", FS: disk, Log: newMemoryLog(), Logger: slog.New(slog.DiscardHandler), OnFailure: fail})
	testutil.RequireNoError(t, err)
	partition := e.OpenPartition(0)
	testutil.RequireNoError(t, partition.Bootstrap(placement.Descriptor{}))
	disk.IsFull.Store(true)
	for index := uint64(1); failure.Err() == nil; index++ {
		testutil.RequireNoError(t, partition.Update(index, func(Transaction) error { return nil }))
		testutil.RequireNoError(t, e.Flush())
	}
	testutil.RequireError(t, context.Cause(failure), syscall.ENOSPC)
	testutil.RequireNoError(t, e.Close())

	_, err = Open(e.config)
	testutil.RequireError(t, err, syscall.ENOSPC)
	disk.IsFull.Store(false)
	testutil.RequireNoError(t, testutil.RequireValue(Open(e.config)).Close())
}
