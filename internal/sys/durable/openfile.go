package durable

import (
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// File is a result of OpenFile.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Name() string
	Stat() (fs.FileInfo, error)
	Fd() uintptr
	Sync() error
	// SyncData is fdatasync.
	SyncData() error
}

// FileOpener is a vfs.FS that also intercepts OpenFile.
type FileOpener interface {
	OpenFile(path string, flag int, mode fs.FileMode) (File, error)
}

// OpenFile is os.OpenFile, for callers that need a mode, an inode or a lock, which vfs.FS lacks.
// filesystem may be nil. Otherwise it must keep its files in the operating system's.
func OpenFile(filesystem vfs.FS, path string, flag int, mode fs.FileMode) (File, error) {
	if opener, isOpener := filesystem.(FileOpener); isOpener {
		return opener.OpenFile(path, flag, mode)
	}
	file, err := os.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

type systemFile struct{ *os.File }

func (f systemFile) SyncData() error {
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
