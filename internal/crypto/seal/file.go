package seal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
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
type fileDevice struct{ *os.File }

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
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(d.Fd())))
}

// OpenFile locks and opens the file store in directory, creating an empty one if
// needed. It refuses a directory inside any of copiedDirectories, which are the
// data directory and the backup repository; empty elements are ignored.
func OpenFile(directory string, copiedDirectories ...string) (*Store, error) {
	if err := CheckDirectory(directory, copiedDirectories...); err != nil {
		return nil, err
	}
	file, err := createFile(directory, FileName)
	if err != nil {
		return nil, err
	}
	if err := lockOrClose(file); err != nil {
		return nil, err
	}
	// The sync also covers a key that a crashed process wrote but did not sync.
	if err := errors.Join(preallocateSlots(file), file.Sync(), dropCachedPages(file), durable.SyncDirectory(vfs.Default, directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return loadStore(&Store{device: fileDevice{file}, storeType: receipt.StoreFile, collectGarbage: keymem.Collect})
}

// OpenFileReadOnly opens the file store in directory without locking or
// modifying it.
func OpenFileReadOnly(directory string) (*Store, error) {
	return OpenFileCopy(filepath.Join(directory, FileName))
}

// OpenFileCopy is OpenFileReadOnly for the path of a store's file.
func OpenFileCopy(path string) (*Store, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return loadStore(&Store{device: fileDevice{file}, storeType: receipt.StoreFile, collectGarbage: keymem.Collect, isReadOnly: true})
}

func preallocateSlots(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size < FileBytes {
		_, err = file.Write(make([]byte, FileBytes-size))
	}
	return err
}

// dropCachedPages makes later reads come from the disk. After a failed sync, the
// page cache keeps a key that the disk lacks, and no later sync writes it.
func dropCachedPages(file *os.File) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// createFile opens a file for writing and keeps any existing content.
func createFile(directory, name string) (*os.File, error) {
	if err := durable.CreateDirectory(vfs.Default, filepath.Clean(directory)); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE, 0o600)
}

func lockOrClose(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
}

// CheckDirectory fails with wire.ErrInvalid if directory is, after resolving
// symbolic links, inside any non-empty element of copiedDirectories.
func CheckDirectory(directory string, copiedDirectories ...string) error {
	resolved, err := resolvePath(directory)
	if err != nil {
		return err
	}
	for _, copied := range copiedDirectories {
		ancestor, err := resolvePath(copied)
		if err != nil {
			return err
		}
		if relative, err := filepath.Rel(ancestor, resolved); copied != "" && err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("seal directory %s is inside %s, a copy of which would undo erasures: %w",
				directory, copied, wire.ErrInvalid)
		}
	}
	return nil
}

// resolvePath resolves the symbolic links in the existing prefix of path.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = resolvePath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}
