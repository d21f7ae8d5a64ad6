package blob

import (
	"cmp"
	"context"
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
)

// shutdownTimeout bounds the wait for a disk that hangs.
const shutdownTimeout = 5 * time.Second

// Config configures a Store.
type Config struct {
	// Directories holds one absolute path for each disk.
	Directories []string
	// RecordsDirectory is the data directory that holds the node's partitions. It is empty on a node that holds only blobs.
	RecordsDirectory string
	// MountsFile is the absolute path of the file that remembers where the disks are mounted. Tests may leave it empty.
	MountsFile string
	// Address is the one at which the controller has admitted the node. Tests may leave it empty.
	Address    string
	Cluster    wire.ClusterID
	Endpoint   *transport.Endpoint
	Controller transport.Caller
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
	mounts            knownMounts
	background        sync.WaitGroup
	// changedVolumes holds the ID of each volume whose chunks file was removed or replaced while it was loaded.
	changedVolumes sync.Map
	// mutex orders the changes of the directories' disks, so that no two have the same one.
	mutex sync.Mutex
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
// reopened. Run fails only if the controller refuses the node, or Config.MountsFile cannot be read.
func (s *Store) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := s.loadKnownMounts(); err != nil {
		return err
	}
	defer s.registerHandlers()()
	if s.config.RecordsDirectory != "" {
		device, _ := describeDevice(s.config.Filesystem, s.config.RecordsDirectory) // The records report their own disk.
		s.recordsDevice.Store(device.number)
	}
	for _, directory := range s.directories {
		s.background.Go(func() { s.serveDirectory(ctx, directory) })
	}
	err := s.sendHeartbeats(ctx)
	s.config.SetReady(false)
	cancel()
	closed := make(chan struct{})
	go func() {
		s.background.Wait()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(shutdownTimeout):
	}
	return err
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
