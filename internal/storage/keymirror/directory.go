package keymirror

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// temporaryPrefix is that of a repository, whose unfinished files the audit does not count as damaged.
	temporaryPrefix = ".tmp-"
	// A write leaves the smaller of these reserves to the node's partitions.
	maxReserveBytes = 1 << 30
	reserveDivisor  = 10
	// maxWriteDeferral bounds the delay of each part of a base, so that the base ends on a device that stays congested.
	maxWriteDeferral = 3 * time.Second
)

// directory holds files with slash-separated relative names. It is safe for concurrent use.
type directory struct {
	filesystem vfs.FS
	root       string
	// creationMutex keeps a write from relying on a directory whose creation is not yet synced.
	creationMutex sync.Mutex
	// isClean means that the temporary files of earlier processes are deleted.
	isClean bool
}

func (d *directory) getPath(name string) string { return d.filesystem.PathJoin(d.root, name) }

func (d *directory) prepareWrite(parent string, sizeBytes int) error {
	d.creationMutex.Lock()
	defer d.creationMutex.Unlock()
	if err := durable.CreateDirectory(d.filesystem, parent); err != nil {
		return err
	}
	if !d.isClean {
		names, err := d.filesystem.List(d.root)
		for _, name := range names {
			if strings.HasPrefix(name, temporaryPrefix) {
				err = errors.Join(err, d.filesystem.Remove(d.getPath(name)))
			}
		}
		d.isClean = err == nil
	}
	// A filesystem that reports no usage fails the write itself.
	usage, err := d.filesystem.GetDiskUsage(d.root)
	if neededBytes := min(maxReserveBytes, usage.TotalBytes/reserveDivisor) + uint64(sizeBytes); err == nil && usage.AvailBytes < neededBytes {
		return fmt.Errorf("the disk has %d free bytes, expected at least %d: %w", usage.AvailBytes, neededBytes, wire.ErrUnavailable)
	}
	return nil
}

// writeFile returns nil once content has been read back, and has atomically and durably replaced the file.
// If isDeferrable is set, it yields to a slow log on the same device for up to maxWriteDeferral.
func (d *directory) writeFile(name string, content []byte, isDeferrable bool) error {
	temporaryName := temporaryPrefix + rand.Text()
	parent, temporaryPath := d.getPath(path.Dir(name)), d.getPath(temporaryName)
	if err := d.prepareWrite(parent, len(content)); err != nil {
		return err
	}
	file, err := d.filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	scheduler, startedAt := iosched.FindScheduler(d.filesystem, d.root), time.Now()
	var pacer *iosched.Pacer
	if isDeferrable {
		pacer = scheduler.NewDeferringPacer(func() float64 { return time.Since(startedAt).Seconds() / maxWriteDeferral.Seconds() }, 1)
	}
	file = fileio.ScheduleWrites(file, scheduler, fileio.FixClass(iosched.Foreground), pacer)
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = d.checkContent(temporaryName, content)
	}
	if err == nil {
		err = d.filesystem.Rename(temporaryPath, d.getPath(name))
	}
	if err != nil {
		return errors.Join(err, d.filesystem.Remove(temporaryPath))
	}
	return durable.SyncDirectory(d.filesystem, parent)
}

func (d *directory) checkContent(name string, expected []byte) error {
	stored, err := d.readFile(name, uint64(len(expected))+1)
	if err == nil && !bytes.Equal(stored, expected) {
		return fmt.Errorf("a mirror file of %d bytes differs from what was just written: %w", len(expected), wire.ErrCorrupt)
	}
	return err
}

func (d *directory) readFile(name string, maxBytes uint64) ([]byte, error) {
	file, err := d.filesystem.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("mirror file %s is missing: %w", name, wire.ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(uint64(info.Size()), maxBytes))
	_, err = io.ReadFull(file, content)
	return content, err
}

// deleteFile does not sync. A replaced file that returns after a power loss is deleted with the next base.
func (d *directory) deleteFile(name string) error {
	if err := d.filesystem.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// listFiles returns the files below parent whose names start with prefix, in any order.
func (d *directory) listFiles(parent, prefix string) (files []mirrorapi.File, _ error) {
	entries, err := d.filesystem.List(d.getPath(parent))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		name := path.Join(parent, entry)
		switch info, err := d.filesystem.Stat(d.getPath(name)); {
		case errors.Is(err, fs.ErrNotExist) || strings.HasPrefix(entry, temporaryPrefix):
		case err != nil:
			return nil, err
		case info.IsDir():
			nested, err := d.listFiles(name, prefix)
			if err != nil {
				return nil, err
			}
			files = append(files, nested...)
		case strings.HasPrefix(name, prefix):
			files = append(files, mirrorapi.File{Name: name, SizeBytes: info.Size()})
		}
	}
	return files, nil
}
