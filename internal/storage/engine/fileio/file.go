// Package fileio holds the file primitives that the engine's packages share: paced sequential
// writes, reads that classify damage, checksums and temporary names.
package fileio

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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

// scheduledFile collects writes, and writes them back in steps of writebackBytes. Each step waits for the device, so its
// duration tells the scheduler how busy the device is, and the pause that follows leaves the device to the log.
type scheduledFile struct {
	vfs.File
	scheduler    *iosched.Scheduler
	getClass     func() iosched.Class
	pacer        *iosched.Pacer
	writtenBytes int64
	buffer       []byte
}

// FixClass returns an argument of ScheduleWrites that never changes.
func FixClass(class iosched.Class) func() iosched.Class { return func() iosched.Class { return class } }

// ScheduleWrites returns file with a writeback that scheduler paces as I/O of the current class. pacer, which may be nil, pauses
// the writes, and thereby the computation that produces them. Close discards what was written after the last sync.
func ScheduleWrites(file vfs.File, scheduler *iosched.Scheduler, getClass func() iosched.Class, pacer *iosched.Pacer) vfs.File {
	return &scheduledFile{File: file, scheduler: scheduler, getClass: getClass, pacer: pacer}
}

func (f *scheduledFile) Write(data []byte) (writtenCount int, err error) {
	f.pacer.PauseIfDue()
	for writtenCount < len(data) && err == nil {
		count := min(len(data)-writtenCount, writebackBytes-len(f.buffer))
		f.buffer, writtenCount = append(f.buffer, data[writtenCount:][:count]...), writtenCount+count
		if len(f.buffer) < writebackBytes {
			break
		}
		if err = f.writeBuffer(); err == nil {
			err = f.pacer.Exclude(f.writeBack)
		}
	}
	return writtenCount, err
}

func (f *scheduledFile) writeBuffer() error {
	if len(f.buffer) == 0 {
		return nil
	}
	count, err := f.File.Write(f.buffer)
	// After an error the remainder stays, so that no later sync succeeds without it.
	f.writtenBytes, f.buffer = f.writtenBytes+int64(count), slices.Delete(f.buffer, 0, count)
	return err
}

func (f *scheduledFile) writeBack() error {
	return f.scheduler.Run(context.Background(), f.getClass(), writebackBytes, func() error {
		// SyncTo waits only for the writeback that an earlier call has started.
		isSynced, err := f.SyncTo(f.writtenBytes)
		if err == nil && !isSynced {
			_, err = f.SyncTo(f.writtenBytes)
		}
		return err
	})
}

func (f *scheduledFile) Sync() error { return errors.Join(f.writeBuffer(), f.File.Sync()) }

func (f *scheduledFile) SyncData() error { return errors.Join(f.writeBuffer(), f.File.SyncData()) }

// Writer writes a file sequentially, and leaves it in the page cache. Finish returns the first error.
type Writer struct {
	file     vfs.File
	buffered *bufio.Writer
	// Size counts the bytes passed to Write.
	Size int64
}

// NewWriter takes ownership of file, which Finish or Close closes.
func NewWriter(file vfs.File) *Writer {
	const bufferBytes = 64 << 10
	return &Writer{file: file, buffered: bufio.NewWriterSize(file, bufferBytes)}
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
