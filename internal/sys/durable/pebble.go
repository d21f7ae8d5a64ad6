package durable

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerPrefix starts the name of an empty file by which Pebble selects its current
// manifest or format version.
const markerPrefix = "marker."

// NewPebbleFS returns filesystem with a directory sync before each creation and removal
// of a marker. Pebble creates a manifest, creates its marker and removes the previous
// marker before one sync of the directory. If a power loss kept those changes out of
// order, the database would not open, or would open empty (journal/key-path-review.md).
func NewPebbleFS(filesystem vfs.FS) vfs.FS { return orderedMarkerFS{filesystem} }

type orderedMarkerFS struct{ vfs.FS }

func (f orderedMarkerFS) syncBeforeMarker(path string) error {
	if !strings.HasPrefix(f.PathBase(path), markerPrefix) {
		return nil
	}
	return SyncDirectory(f.FS, f.PathDir(path))
}

func (f orderedMarkerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.syncBeforeMarker(path); err != nil {
		return nil, err
	}
	return f.FS.Create(path, category)
}

func (f orderedMarkerFS) Remove(path string) error {
	if err := f.syncBeforeMarker(path); err != nil {
		return err
	}
	return f.FS.Remove(path)
}
