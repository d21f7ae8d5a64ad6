package blob

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// mount is an entry of the process's mount table.
type mount struct {
	// id is not reused while a file of the mount is open.
	id, point string
}

var mountPointUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// findMount returns the mount that holds path, which has no symbolic link, or the zero mount
// if the table cannot be read. It does not access the mount, so it does not hang with its disk.
func findMount(path string) (found mount) {
	const idField, pointField = 0, 4
	table, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > pointField {
			point := mountPointUnescaper.Replace(fields[pointField])
			if isWithin(path, point) && len(point) >= len(found.point) {
				found = mount{id: fields[idField], point: point}
			}
		}
	}
	return found
}

// filesystemID tells two filesystems on one device apart. XFS derives fsid from the device, and ext4 dates its root in whole seconds.
type filesystemID struct {
	fsid          unix.Fsid
	rootCreatedAt unix.StatxTimestamp
}

// readFilesystemID hangs with the disk at mountPoint. A field that cannot be read is zero.
func readFilesystemID(mountPoint string) (id filesystemID) {
	var filesystem unix.Statfs_t
	if unix.Statfs(mountPoint, &filesystem) == nil {
		id.fsid = filesystem.Fsid
	}
	var root unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, mountPoint, 0, unix.STATX_BTIME, &root) == nil {
		id.rootCreatedAt = root.Btime
	}
	return id
}

func isWithin(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// resolveLinks resolves the symbolic links in the part of path that exists.
func resolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveLinks(parent), filepath.Base(path))
	}
	return path
}

// knownMount is the mount point below which a directory last held a registered disk.
type knownMount struct {
	Point string         `json:"mount_point"`
	Disk  blobapi.DiskID `json:"disk"`
	// IsShared means that the mount also holds Config.MountsFile, so the file is present only while the mount is.
	IsShared bool `json:"shared,omitempty"`
	// UsedPath is the directory without symbolic links, or empty if it holds no chunk.
	UsedPath string `json:"used_path,omitempty"`
	// MinSequence exceeds the disk's sequence at its arrival on this mount, and so that of the directory that it was copied from.
	MinSequence uint64 `json:"min_sequence,omitempty"`
}

// convertPaths applies convert to each path of mounts, with the form of the data directory that the path may start with.
func convertPaths(mounts map[string]knownMount, mountsFile string, convert func(dataDirectory, path string) string) map[string]knownMount {
	dataDirectory := filepath.Dir(mountsFile)
	converted, resolved := map[string]knownMount{}, resolveLinks(dataDirectory)
	for directory, known := range mounts {
		known.Point, known.UsedPath = convert(resolved, known.Point), convert(resolved, known.UsedPath)
		converted[convert(dataDirectory, directory)] = known
	}
	return converted
}

// toStoredPath is relative within dataDirectory, which may move.
func toStoredPath(dataDirectory, path string) string {
	if relative, err := filepath.Rel(dataDirectory, path); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return path
}

func fromStoredPath(dataDirectory, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dataDirectory, path)
}

// knownMounts is the content of Config.MountsFile. It tells an empty mount point from an empty disk.
type knownMounts struct {
	// writeMutex orders the writes of the file. A reader does not wait for them.
	writeMutex, mutex sync.Mutex
	byDirectory       map[string]knownMount
}

// loadKnownMounts forgets the directories that are no longer configured.
func (s *Store) loadKnownMounts() error {
	encoded, err := os.ReadFile(s.config.MountsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, &s.mounts.byDirectory); err != nil {
		s.config.Logger.Warn("ignoring a damaged list of mount points", "path", s.config.MountsFile, "error", err)
	}
	s.mounts.byDirectory = convertPaths(s.mounts.byDirectory, s.config.MountsFile, fromStoredPath)
	maps.DeleteFunc(s.mounts.byDirectory, func(directory string, _ knownMount) bool { return !slices.Contains(s.config.Directories, directory) })
	return nil
}

// getAll returns a map that the caller must not change.
func (m *knownMounts) getAll() map[string]knownMount {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byDirectory
}

// trackUse stores in Config.MountsFile when the disk gets its first chunk, or loses its last.
func (d *disk) trackUse() {
	isUsed := slices.ContainsFunc(d.listReplicas(), func(r *replica) bool { return !r.isLoaded() || r.state.GetReport().StoredBytes > 0 })
	if d.isUsed.Swap(isUsed) != isUsed && d.registration.Load() != nil {
		d.store.background.Go(d.storeMountPointUntilSuccess)
	}
}

func (d *disk) storeMountPointUntilSuccess() {
	for err := d.storeMountPoint(); err != nil; err = d.storeMountPoint() {
		d.logger.Warn("storing the disk's mount point failed", "error", err)
		if wait.Sleep(d.ctx, time.Minute) != nil {
			return
		}
	}
}

// storeMountPoint adds the disk to Config.MountsFile, unless that is current.
func (d *disk) storeMountPoint() error {
	mounts, path := &d.store.mounts, d.store.config.MountsFile
	mounts.writeMutex.Lock()
	defer mounts.writeMutex.Unlock()
	current := knownMount{Point: d.mountPoint, Disk: d.identity.Load().id, IsShared: d.holdsMountsFile()}
	if known := mounts.getAll()[d.directory]; known.Point == current.Point && known.Disk == current.Disk {
		current.MinSequence = known.MinSequence
	} else {
		current.MinSequence = d.sequenceAtOpen + 1
	}
	if d.isUsed.Load() {
		current.UsedPath = d.resolvedPath
	}
	if path == "" || mounts.getAll()[d.directory] == current {
		return nil
	}
	next := map[string]knownMount{}
	maps.Copy(next, mounts.getAll())
	next[d.directory] = current
	encoded, err := json.Marshal(convertPaths(next, path, toStoredPath))
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, path, encoded)
	}
	if err != nil {
		return err
	}
	mounts.mutex.Lock()
	defer mounts.mutex.Unlock()
	mounts.byDirectory = next
	return nil
}

func (d *disk) holdsMountsFile() bool {
	return isWithin(resolveLinks(d.store.config.MountsFile), d.mountPoint)
}

// checkIsMounted changes nothing. It fails if the directory's filesystem was unmounted, or another one
// was mounted over its chunks, unless its content has been moved to the filesystem that now holds it.
func (d *disk) checkIsMounted() error {
	known, exists := d.store.mounts.getAll()[d.directory]
	refusal := d.checkHidesNoChunks()
	if exists && !known.IsShared && known.Point != d.mountPoint && isWithin(known.Point, d.mountPoint) {
		refusal = fmt.Errorf("%s is not mounted; mount its disk or a new one there: %w", known.Point, wire.ErrConflict)
	}
	if refusal == nil {
		return nil
	}
	if found, err := d.readIdentity(); err != nil || found.id == known.Disk && found.sequence >= known.MinSequence {
		return err
	}
	return refusal
}

// checkHidesNoChunks fails if the disk was mounted over the used directory. If both took uploads, the node could
// not tell a wrong mount that has been removed from a right one that is missing.
func (d *disk) checkHidesNoChunks() error {
	known := d.store.mounts.getAll()[d.directory]
	if known.UsedPath == "" || known.Point == d.mountPoint || !isWithin(d.mountPoint, known.Point) || !isWithin(known.UsedPath, d.mountPoint) || d.holdsMountsFile() {
		return nil
	}
	return fmt.Errorf("the mount at %s hides a blob directory with chunks; unmount it, or give the new disk another --blob-dir: %w", d.mountPoint, wire.ErrConflict)
}
