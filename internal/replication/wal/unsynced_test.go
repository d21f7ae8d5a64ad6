package wal

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// requireReadable reads each record by itself, and together with all earlier ones of its segment.
func requireReadable(t *testing.T, log *Log, records []storedRecord) {
	t.Helper()
	for _, last := range records {
		for _, start := range []uint32{last.address.Offset, 0} {
			buffer := make([]byte, int(last.address.Offset-start)+len(last.content))
			testutil.RequireNoError(t, log.ReadAt(last.address.Segment, int64(start), buffer))
			for _, record := range records {
				isCovered := record.address.Segment == last.address.Segment && record.address.Offset >= start && record.address.Offset <= last.address.Offset
				if isCovered && string(buffer[record.address.Offset-start:][:len(record.content)]) != record.content {
					t.Fatalf("a read from offset %d does not hold the record at %+v", start, record.address)
				}
			}
		}
	}
}

func TestRecordsAreReadableDuringAndAfterAStalledWrite(t *testing.T) {
	for name, writeErr := range map[string]error{"resumes": nil, "fails": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			var isStalled atomic.Bool
			resumed := make(chan struct{})
			log, _, err := openTestLog(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpFileWriteAt || !isStalled.Load() {
					return nil
				}
				<-resumed
				return writeErr
			})), testDirectory)
			testutil.RequireNoError(t, err)
			records := []storedRecord{appendTestRecord(log, 1)}
			testutil.RequireNoError(t, log.WaitForSync())
			isStalled.Store(true)
			for number := range 20 {
				records = append(records, appendTestRecord(log, 2+number))
			}
			requireReadable(t, log, records)
			if log.GetQueuedBytes() < testSegmentBytes {
				t.Errorf("GetQueuedBytes() = %d, expected at least %d", log.GetQueuedBytes(), testSegmentBytes)
			}
			close(resumed)
			requireReadable(t, log, records)
			if err := log.WaitForSync(); !errors.Is(err, writeErr) {
				t.Errorf("WaitForSync returned %v, expected %v", err, writeErr)
			}
			requireReadable(t, log, append(records, appendTestRecord(log, 100)))
			testutil.RequireNoError(t, log.Close())
			if err := log.WaitForSync(); !errors.Is(err, writeErr) {
				t.Errorf("WaitForSync returned %v after Close, expected %v", err, writeErr)
			}
		})
	}
}
