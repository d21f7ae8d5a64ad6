// Package fileio holds the file primitives that the engine's packages share: paced sequential
// writes, reads that classify damage, checksums and temporary names.
package fileio

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// DirectoryMode is the permission of every directory of the engine.
	DirectoryMode = 0o700
	// writebackBytes bounds a file's dirty pages, whose writeback at once would delay
	// the log's syncs.
	writebackBytes = 512 << 10
)

// scheduledFile writes a file back as it grows. Each step waits for the device, so its duration
// tells the scheduler how busy the device is, and the pause that follows leaves the device to the log.
type scheduledFile struct {
	vfs.File
	scheduler                  *iosched.Scheduler
	class                      iosched.Class
	writtenBytes, startedBytes int64
}

// ScheduleWrites returns file with a writeback that scheduler paces as I/O of class.
func ScheduleWrites(file vfs.File, scheduler *iosched.Scheduler, class iosched.Class) vfs.File {
	return &scheduledFile{File: file, scheduler: scheduler, class: class}
}

func (f *scheduledFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	if err != nil || f.writtenBytes-f.startedBytes < writebackBytes {
		return count, err
	}
	// The last, partial block would be written twice.
	end := f.writtenBytes &^ (directio.BlockBytes - 1)
	err = f.scheduler.Run(context.Background(), f.class, int(end-f.startedBytes), func() error {
		// SyncTo waits only for the writeback that an earlier call has started.
		isSynced, err := f.SyncTo(end)
		if err == nil && !isSynced {
			_, err = f.SyncTo(end)
		}
		return err
	})
	f.startedBytes = end
	return count, err
}

// Writer writes a file sequentially, and leaves it in the page cache. Finish returns the first error.
type Writer struct {
	file     vfs.File
	buffered *bufio.Writer
	// Size counts the bytes passed to Write.
	Size int64
}

// NewWriter takes ownership of file, which Finish or Close closes.
func NewWriter(file vfs.File) *Writer {
	return &Writer{file: file, buffered: bufio.NewWriterSize(file, writebackBytes)}
}

func (w *Writer) Write(data []byte) {
	w.Size += int64(len(data))
	_, _ = w.buffered.Write(data) // Flush returns the error.
}

// Pad writes zeros until suffixBytes more would end the file at an aligned size.
func (w *Writer) Pad(suffixBytes int64) {
	var zeros [directio.BlockBytes]byte
	w.Write(zeros[:-(w.Size+suffixBytes)&(directio.BlockBytes-1)])
}

// Finish pads, syncs and closes the file.
func (w *Writer) Finish() error {
	w.Pad(0)
	err := w.buffered.Flush()
	if err == nil {
		err = w.file.Sync()
	}
	return errors.Join(err, w.Close())
}

// Close abandons the file without flushing or syncing it.
func (w *Writer) Close() error { return w.file.Close() }

// ReadFullAt fills buffer. A short file or an unreadable sector is corruption.
func ReadFullAt(file io.ReaderAt, offset int64, buffer []byte) error {
	readSize, err := file.ReadAt(buffer, offset)
	if readSize == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("the file ends after %d of %d bytes at offset %d: %w", readSize, len(buffer), offset, wire.ErrCorrupt)
	}
	if errors.Is(err, unix.EIO) {
		return fmt.Errorf("read %d of %d bytes at offset %d: %w: %w", readSize, len(buffer), offset, err, wire.ErrCorrupt)
	}
	return err
}
