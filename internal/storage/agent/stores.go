package agent

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// storeNameFormat holds a store's sequence number, its ID and its owner. Keeping
// them in the directory's name makes creation atomic, and leaves no file whose
// corruption could hide which store is current.
const storeNameFormat = "store-%08d-%016x-%s"

// disabledFileName marks a store whose replicas must never run again.
const disabledFileName = "disabled"

var errStoreEmpty = errors.New("the store holds no replica")

// store is a directory with one generation of the node's replicas.
type store struct {
	id        placement.StoreID
	directory string
	// isDisabled means that the store has the file disabledFileName.
	isDisabled bool
	// hasRun means that the store's last session started its replicas.
	hasRun bool
	// A retired store is not opened before retryAt, or while its files have failedFingerprint.
	retryAt           time.Time
	retryDelay        time.Duration
	failedFingerprint uint64
}

// storeSet is the content of a data directory.
type storeSet struct {
	root durable.File
	// owner identifies the cluster and the node.
	owner        string
	lastSequence int
	// current is nil if the next session needs a new store.
	current *store
	// retired belongs to superviseRetiredStores during a session. Heartbeats read retiredCount.
	retired      []*store
	retiredCount atomic.Int64
}

func formatStoreOwner(cluster wire.ClusterID, node wire.NodeID) string {
	return fmt.Sprintf("%.8s-%s", cluster, node)
}

func openStoreSet(filesystem vfs.FS, dataDirectory string, cluster wire.ClusterID, node wire.NodeID) (*storeSet, error) {
	if err := durable.CreateDirectory(filesystem, dataDirectory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return nil, err
	}
	set := &storeSet{owner: formatStoreOwner(cluster, node)}
	for _, entry := range entries {
		found := &store{directory: filepath.Join(dataDirectory, entry.Name())}
		var sequence int
		var owner string
		if _, err := fmt.Sscanf(entry.Name(), storeNameFormat, &sequence, &found.id, &owner); err != nil {
			continue
		}
		if owner != set.owner {
			return nil, fmt.Errorf("%s belongs to another cluster or node name (%s, expected %s): %w", found.directory, owner, set.owner, wire.ErrConflict)
		}
		set.retireCurrent()
		set.current, set.lastSequence = found, sequence
		if _, err := os.Stat(filepath.Join(found.directory, disabledFileName)); err == nil {
			found.isDisabled = true
			set.retireCurrent()
		}
	}
	set.root, err = durable.OpenFile(filesystem, dataDirectory, os.O_RDONLY, 0)
	return set, err
}

// getPinnedPath returns the path by which to change a store, whatever is mounted later.
func (s *storeSet) getPinnedPath(of *store) string {
	return filepath.Join(durable.GetPinnedPath(s.root), filepath.Base(of.directory))
}

func (s *storeSet) close() { _ = s.root.Close() }

// ensureCurrent returns the current store, creating it durably if there is none.
// It refuses a data directory that has been unmounted or replaced since the start,
// because the path now leads to another disk.
func (s *storeSet) ensureCurrent() (*store, error) {
	if err := diskprobe.CheckPath(s.root); err != nil {
		return nil, fmt.Errorf("restore the data directory or restart the node: %w", err)
	}
	if s.current != nil {
		if _, err := os.Stat(s.current.directory); errors.Is(err, fs.ErrNotExist) {
			s.retireCurrent() // The directory may return.
		}
	}
	if s.current == nil {
		created := &store{id: placement.StoreID(rand.Uint64() | 1)}
		created.directory = s.formatNextDirectory(created.id)
		if err := os.Mkdir(s.getPinnedPath(created), 0o700); err != nil {
			return nil, err
		}
		s.current = created
		s.lastSequence++
	}
	return s.current, s.root.Sync()
}

func (s *storeSet) formatNextDirectory(id placement.StoreID) string {
	return filepath.Join(s.root.Name(), fmt.Sprintf(storeNameFormat, s.lastSequence+1, id, s.owner))
}

func (s *storeSet) retireCurrent() {
	if s.current != nil {
		s.current, s.retired = nil, append(s.retired, s.current)
		s.retiredCount.Add(1)
	}
}

// retireFailed retires the current store after failure. A rollback, and damage that appeared
// while the replicas ran, may not be detected a second time, so those also disable the store.
func (s *storeSet) retireFailed(failure error) error {
	failed := s.current
	if failed == nil {
		return nil
	}
	s.retireCurrent()
	if errors.Is(failure, wire.ErrStale) || (failed.hasRun && !errors.Is(failure, syscall.EIO)) {
		return s.disableStore(failed)
	}
	s.postponeInspection(failed, failure)
	return nil
}

// disableStore durably prevents that the replicas of retired run again.
func (s *storeSet) disableStore(retired *store) error {
	retired.isDisabled = true
	return writeDisabledFile(s.getPinnedPath(retired))
}

func writeDisabledFile(storeDirectory string) error {
	if err := os.WriteFile(filepath.Join(storeDirectory, disabledFileName), nil, 0o600); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, storeDirectory)
}

func (s *storeSet) forgetRetired(retired *store) {
	s.retired = slices.DeleteFunc(s.retired, func(candidate *store) bool { return candidate == retired })
	s.retiredCount.Store(int64(len(s.retired)))
}

// makeCurrent gives retired the highest sequence number, and retires the current store.
// ensureCurrent makes that durable.
func (s *storeSet) makeCurrent(retired *store) error {
	renamed := store{id: retired.id, directory: s.formatNextDirectory(retired.id), retryDelay: retired.retryDelay}
	if err := os.Rename(s.getPinnedPath(retired), s.getPinnedPath(&renamed)); err != nil {
		return err
	}
	s.retireCurrent()
	s.forgetRetired(retired)
	*retired, s.current = renamed, retired
	s.lastSequence++
	return nil
}

// postponeInspection records that opening retired ended with failure, or without a decision if that is nil.
func (s *storeSet) postponeInspection(retired *store, failure error) {
	if errors.Is(failure, errStoreEmpty) || (errors.Is(failure, wire.ErrCorrupt) && !errors.Is(failure, syscall.EIO)) {
		retired.failedFingerprint = s.computeFingerprint(retired)
		return
	}
	retired.retryDelay = inspectionBackoff.GetNextDelay(retired.retryDelay)
	retired.retryAt = time.Now().Add(retired.retryDelay)
}

// listInspectable returns the retired stores whose opening may have a new result. With
// mustRun it omits the disabled ones.
func (s *storeSet) listInspectable(mustRun bool) []*store {
	return slices.DeleteFunc(slices.Clone(s.retired), func(retired *store) bool {
		fingerprint := s.computeFingerprint(retired)
		return (mustRun && retired.isDisabled) || time.Now().Before(retired.retryAt) || fingerprint == 0 || fingerprint == retired.failedFingerprint
	})
}

func (s *storeSet) computeFingerprints() (fingerprints []uint64) {
	for _, retired := range s.retired {
		fingerprints = append(fingerprints, s.computeFingerprint(retired))
	}
	return fingerprints
}

// watchSegments returns a function that reports whether another file has taken the name of a log segment of retired,
// or a log that lacked a segment or a batch has become complete.
func (s *storeSet) watchSegments(retired *store) (hasReplacedSegment func() bool) {
	files := os.DirFS(s.getPinnedPath(retired))
	paths, _ := fs.Glob(files, "log/*.wal") // The pattern is well-formed.
	segments := map[string]fs.FileInfo{}
	for _, path := range paths {
		segments[path], _ = fs.Stat(files, path) // It is nil after an error.
	}
	isLogIntact := func() bool { return wal.VerifyDirectory(filepath.Join(s.getPinnedPath(retired), "log")) == nil }
	wasLogIntact := isLogIntact()
	return func() bool {
		return (!wasLogIntact && isLogIntact()) || slices.ContainsFunc(paths, func(path string) bool {
			current, err := fs.Stat(files, path)
			return err == nil && !os.SameFile(segments[path], current)
		})
	}
}

// computeFingerprint hashes the names, sizes and modification times of the files that opening
// a store reads, which are two levels below its directory. It returns zero if there are none.
func (s *storeSet) computeFingerprint(of *store) uint64 {
	files := os.DirFS(s.getPinnedPath(of))
	paths, _ := fs.Glob(files, "*/*") // The pattern is well-formed.
	if len(paths) == 0 {
		return 0
	}
	hash := fnv.New64a()
	for _, path := range paths {
		if info, err := fs.Stat(files, path); err == nil {
			_, _ = fmt.Fprintln(hash, path, info.Size(), info.ModTime().UnixNano())
		}
	}
	return hash.Sum64() | 1
}
