package engine

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/directio"
)

const (
	directoryMode = 0o700
	// directBufferBytes lets a chunk of a little over 1 MiB take one write.
	directBufferBytes = 1<<20 + 64<<10
)

var directBufferPool = sync.Pool{New: func() any {
	return (*[directBufferBytes]byte)(directio.AllocateBuffer(directBufferBytes)[:directBufferBytes])
}}

// directWriter writes a file sequentially, bypassing the page cache where the
// filesystem allows it. That saves CPU, and leaves no dirty pages whose writeback
// would delay the log's syncs. The first error is kept until finish.
type directWriter struct {
	file         vfs.File
	buffer       *[directBufferBytes]byte
	bufferedSize int
	// size counts the bytes passed to write.
	size int64
	err  error
}

func newDirectWriter(file vfs.File) *directWriter {
	directio.Enable(file)
	return &directWriter{file: file, buffer: directBufferPool.Get().(*[directBufferBytes]byte)}
}

func (w *directWriter) write(data []byte) {
	w.size += int64(len(data))
	for len(data) > 0 {
		copiedSize := copy(w.buffer[w.bufferedSize:], data)
		data = data[copiedSize:]
		if w.bufferedSize += copiedSize; w.bufferedSize == directBufferBytes {
			w.flush()
		}
	}
}

// pad writes zeros until suffixBytes more would end the file at an aligned size.
func (w *directWriter) pad(suffixBytes int64) {
	var zeros [directio.BlockBytes]byte
	w.write(zeros[:-(w.size+suffixBytes)&(directio.BlockBytes-1)])
}

func (w *directWriter) flush() {
	if w.err == nil && w.bufferedSize > 0 {
		_, w.err = w.file.Write(w.buffer[:w.bufferedSize])
	}
	w.bufferedSize = 0
}

// finish pads, syncs and closes the file.
func (w *directWriter) finish() error {
	w.pad(0)
	if w.flush(); w.err == nil {
		w.err = w.file.Sync()
	}
	return errors.Join(w.err, w.close())
}

func (w *directWriter) close() error {
	w.releaseBuffer()
	return w.file.Close()
}

// releaseBuffer ends the writes. Only finish or close may follow.
func (w *directWriter) releaseBuffer() {
	if w.buffer != nil {
		directBufferPool.Put(w.buffer)
		w.buffer = nil
	}
}

// readFullAt fills buffer. A short file or an unreadable sector is corruption.
func readFullAt(file io.ReaderAt, offset int64, buffer []byte) error {
	readSize, err := file.ReadAt(buffer, offset)
	if readSize == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, unix.EIO) {
		return fmt.Errorf("read %d of %d bytes at offset %d: %s: %w", readSize, len(buffer), offset, err.Error(), wire.ErrCorrupt)
	}
	return err
}
