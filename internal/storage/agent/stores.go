package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// storeNameFormat holds a store's sequence number, its ID and its owner. Keeping
// them in the directory's name makes creation atomic, and leaves no file whose
// corruption could hide which store is current.
const storeNameFormat = "store-%08d-%016x-%s"

// store is a directory with one generation of the node's replicas.
type store struct {
	id        placement.StoreID
	directory string
}

// storeSet is the content of a data directory.
type storeSet struct {
	root *os.File
	// owner identifies the cluster and the node.
	owner        string
	lastSequence int
	// current is nil if the next session needs a new store.
	current *store
	retired []*store
}

func openStoreSet(dataDirectory string, cluster wire.ClusterID, node wire.NodeID) (*storeSet, error) {
	if err := durable.CreateDirectory(vfs.Default, dataDirectory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return nil, err
	}
	set := &storeSet{owner: fmt.Sprintf("%.8s-%s", cluster, node)}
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
	}
	set.root, err = os.Open(dataDirectory)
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
			s.retireCurrent()
		}
	}
	if s.current == nil {
		created := &store{id: placement.StoreID(rand.Uint64() | 1)}
		created.directory = filepath.Join(s.root.Name(), fmt.Sprintf(storeNameFormat, s.lastSequence+1, created.id, s.owner))
		if err := os.Mkdir(s.getPinnedPath(created), 0o700); err != nil {
			return nil, err
		}
		s.current = created
		s.lastSequence++
	}
	return s.current, s.root.Sync()
}

func (s *storeSet) retireCurrent() {
	if s.current != nil {
		s.current, s.retired = nil, append(s.retired, s.current)
	}
}

// takeRetired returns the retired stores and forgets them.
func (s *storeSet) takeRetired() []*store {
	retired := s.retired
	s.retired = nil
	return retired
}

// HasChunkFiles reports whether the current store in dataDirectory holds a chunk file. It changes nothing.
func HasChunkFiles(dataDirectory string) bool {
	files := os.DirFS(dataDirectory)
	stores, _ := fs.Glob(files, "store-*") // The patterns are well-formed.
	if len(stores) == 0 {
		return false
	}
	paths, _ := fs.Glob(files, stores[len(stores)-1]+"/chunks/*/*.chunk")
	return len(paths) > 0
}
