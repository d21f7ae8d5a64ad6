// Package blob keeps the replicas of volumes on a storage node's disks, serves their chunks,
// and repairs, scrubs and frees them. Each disk fails, hangs or fills alone. See docs/blobs.md.
package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	minReopenDelay = 100 * time.Millisecond
	maxReopenDelay = 5 * time.Second
	// shutdownTimeout bounds the wait for a disk that hangs.
	shutdownTimeout = 5 * time.Second
)

// Config configures a Store.
type Config struct {
	// Directories holds one absolute path for each disk.
	Directories []string
	// RecordsDirectory is the data directory that holds the node's partitions. It is empty on a node that holds only blobs.
	RecordsDirectory string
	Cluster          wire.ClusterID
	Endpoint         *transport.Endpoint
	Controller       transport.Caller
	// Volumes must be run by the caller.
	Volumes *blobclient.Watcher
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// SetReady is told when the controller has heard of every disk that works, and their volumes are loaded.
	SetReady func(bool)

	// Tests may set the remaining fields. Each directory of another Filesystem counts as a device of its own.
	Filesystem    vfs.FS
	ScrubInterval time.Duration
}

// getReportedName names a directory inside RecordsDirectory relative to that, so that it
// keeps its name when the data directory moves.
func (c *Config) getReportedName(directory string) string {
	records, err := filepath.Abs(c.RecordsDirectory)
	if relative, isInside := strings.CutPrefix(directory, records+string(filepath.Separator)); isInside && err == nil && c.RecordsDirectory != "" {
		return relative
	}
	return directory
}

// Store is the blob disks of one node.
type Store struct {
	config            Config
	metrics           *metrics
	directories       []*directoryState
	recordsDevice     atomic.Uint64
	heartbeatRequests chan struct{}
	// mutex keeps two directories from being opened as one disk.
	mutex sync.Mutex
}

// directoryState is a configured directory, whose disk may come and go.
type directoryState struct {
	// name is what the controller is told of path.
	path, name string
	// disk is nil unless the directory is open. failure then says why.
	disk    atomic.Pointer[disk]
	failure atomic.Pointer[error]
}

// NewStore returns a store that has not touched its disks yet.
func NewStore(config Config) *Store {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ScrubInterval = cmp.Or(config.ScrubInterval, defaultScrubInterval)
	if config.Filesystem == nil {
		config.Filesystem = vfs.Default
	}
	if config.SetReady == nil {
		config.SetReady = func(bool) {}
	}
	if config.Metrics == nil {
		config.Metrics = prometheus.NewRegistry()
	}
	s := &Store{config: config, heartbeatRequests: make(chan struct{}, 1)}
	for _, path := range config.Directories {
		s.directories = append(s.directories, &directoryState{path: path, name: config.getReportedName(path)})
	}
	s.metrics = newMetrics(s)
	return s
}

// Run serves the disks until ctx ends, and then returns nil. A disk that fails is reported and
// reopened. Run fails only if the controller refuses the node.
func (s *Store) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.registerHandlers()()
	if s.config.RecordsDirectory != "" {
		device, _ := describeDevice(s.config.Filesystem, s.config.RecordsDirectory) // The records report their own disk.
		s.recordsDevice.Store(device.number)
	}
	var directories sync.WaitGroup
	for _, directory := range s.directories {
		directories.Go(func() { s.serveDirectory(ctx, directory) })
	}
	err := s.sendHeartbeats(ctx)
	s.config.SetReady(false)
	cancel()
	closed := make(chan struct{})
	go func() {
		directories.Wait()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(shutdownTimeout):
	}
	return err
}

func (s *Store) serveDirectory(ctx context.Context, directory *directoryState) {
	filesystem, wasOpened := s.config.Filesystem, false
	for delay := minReopenDelay; ctx.Err() == nil; delay = min(2*delay, maxReopenDelay) {
		var d *disk
		var err error
		// A parent that has vanished, such as the data directory, must be able to come back.
		if wasOpened {
			_, err = filesystem.Stat(filesystem.PathDir(directory.path))
		}
		if err == nil {
			d, err = s.openDisk(ctx, directory.path)
		}
		if wasOpened = wasOpened || err == nil; err == nil {
			if err = s.publishDisk(directory, d); err == nil {
				err = d.serve()
			}
			directory.disk.Store(nil)
		}
		if previous := directory.failure.Swap(&err); ctx.Err() == nil && (previous == nil || (*previous).Error() != err.Error()) {
			s.config.Logger.Error("a blob directory is out of service", "directory", directory.path, "error", err)
		}
		if d != nil {
			d.close()
		}
		if errors.Is(err, errDiskReplaced) {
			delay = minReopenDelay
		}
		_ = wait.Sleep(ctx, delay)
	}
}

func (s *Store) publishDisk(directory *directoryState, opened *disk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.listDisks() {
		if other.identity.Load().id == opened.identity.Load().id {
			return fmt.Errorf("the directory is the same as %s, or a copy of it: %w", other.directory, wire.ErrConflict)
		}
	}
	directory.disk.Store(opened)
	return nil
}

// listDisks returns the disks that are open.
func (s *Store) listDisks() []*disk {
	disks := make([]*disk, 0, len(s.directories))
	for _, directory := range s.directories {
		if d := directory.disk.Load(); d != nil {
			disks = append(disks, d)
		}
	}
	return disks
}
