package engine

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
	directoryMode = 0o700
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

func scheduleWrites(file vfs.File, scheduler *iosched.Scheduler, class iosched.Class) vfs.File {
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

// fileWriter writes a file sequentially, and leaves it in the page cache. The first
// error is kept until finish.
type fileWriter struct {
	file     vfs.File
	buffered *bufio.Writer
	// size counts the bytes passed to write.
	size int64
}

func newFileWriter(file vfs.File) *fileWriter {
	return &fileWriter{file: file, buffered: bufio.NewWriterSize(file, writebackBytes)}
}

func (w *fileWriter) write(data []byte) {
	w.size += int64(len(data))
	_, _ = w.buffered.Write(data) // Flush returns the error.
}

// pad writes zeros until suffixBytes more would end the file at an aligned size.
func (w *fileWriter) pad(suffixBytes int64) {
	var zeros [directio.BlockBytes]byte
	w.write(zeros[:-(w.size+suffixBytes)&(directio.BlockBytes-1)])
}

// finish pads, syncs and closes the file.
func (w *fileWriter) finish() error {
	w.pad(0)
	err := w.buffered.Flush()
	if err == nil {
		err = w.file.Sync()
	}
	return errors.Join(err, w.close())
}

func (w *fileWriter) close() error { return w.file.Close() }

// readFullAt fills buffer. A short file or an unreadable sector is corruption.
func readFullAt(file io.ReaderAt, offset int64, buffer []byte) error {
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
