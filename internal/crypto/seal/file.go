package seal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/receipt"
)

// FileName is the name of a file store in its directory.
const FileName = "seal-store"

// blockBytes is the distance between slots, so that a torn write affects one slot.
const blockBytes = 4096

// FileBytes is the size of a file store.
const FileBytes = SlotCount * blockBytes

// fileDevice overwrites slots in place. Renaming or truncating the file would
// leave the old blocks on the disk.
type fileDevice struct {
	durable.File
	// opener opened File, and opens its replacement.
	opener vfs.FS
	// fileSystem is that of the file's directory when it was opened.
	fileSystem fileSystem
}

func (d fileDevice) ReadSlot(index int, data []byte) error {
	if _, err := d.ReadAt(data, int64(index)*blockBytes); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (d fileDevice) WriteSlot(index int, data []byte) error {
	if _, err := d.WriteAt(data, int64(index)*blockBytes); err != nil {
		return err
	}
	// The blocks exist already, and a full sync would commit the filesystem's journal.
	return d.SyncData()
}

// OpenFile locks and opens the file store in directory, creating an empty one if
// needed. It refuses a directory inside any of copiedDirectories, which are the
// data directory and the backup repository; empty elements are ignored.
func OpenFile(directory string, copiedDirectories ...string) (*Store, error) {
	return OpenFileIn(vfs.Default, directory, copiedDirectories...)
}

// OpenFileIn is OpenFile through filesystem, which is as in durable.OpenFile.
func OpenFileIn(filesystem vfs.FS, directory string, copiedDirectories ...string) (*Store, error) {
	if err := CheckDirectory(directory, copiedDirectories...); err != nil {
		return nil, err
	}
	device, err := openFileDevice(filesystem, directory)
	if err != nil {
		return nil, err
	}
	return loadStore(&Store{device: device, storeType: receipt.StoreFile, collectGarbage: keymem.Collect})
}

func openFileDevice(filesystem vfs.FS, directory string) (device fileDevice, err error) {
	device.opener = filesystem
	if device.File, err = createFile(filesystem, directory, FileName); err != nil {
		return device, err
	}
	if err := lockOrClose(device.File); err != nil {
		return device, err
	}
	device.fileSystem, err = describeFileSystem(directory)
	// The sync also covers a key that a crashed process wrote but did not sync.
	err = errors.Join(err, preallocateSlots(device.File), device.Sync(), durable.DropCachedPages(device.File), durable.SyncDirectory(filesystem, directory))
	if err != nil {
		return device, errors.Join(err, device.Close())
	}
	return device, nil
}

// OpenFileReadOnly opens the file store in directory without locking or
// modifying it.
func OpenFileReadOnly(directory string) (*Store, error) {
	return OpenFileCopy(filepath.Join(directory, FileName))
}

// OpenFileCopy is OpenFileReadOnly for the path of a store's file.
func OpenFileCopy(path string) (*Store, error) {
	file, err := durable.OpenFile(vfs.Default, path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	return loadStore(&Store{device: fileDevice{File: file}, storeType: receipt.StoreFile, collectGarbage: keymem.Collect, isReadOnly: true})
}

func preallocateSlots(file durable.File) error {
	info, err := file.Stat()
	if err == nil && info.Size() < FileBytes {
		_, err = file.WriteAt(make([]byte, FileBytes-info.Size()), info.Size())
	}
	return err
}

// createFile opens a file for writing and keeps any existing content.
func createFile(filesystem vfs.FS, directory, name string) (durable.File, error) {
	if err := durable.CreateDirectory(filesystem, filepath.Clean(directory)); err != nil {
		return nil, err
	}
	return durable.OpenFile(filesystem, filepath.Join(directory, name), os.O_RDWR|os.O_CREATE, 0o600)
}

func lockOrClose(file durable.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
}
