package partition

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/legacy"
	"github.com/harbornote/shredstore/internal/storage/partition/maintenance"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	logDirectory     = "log"
	maxFlushInterval = 5 * time.Second
)

// Config configures a Server. Only Directory and Endpoint are required.
type Config struct {
	Directory string
	Endpoint  *transport.Endpoint
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// InitialPartitionCount is the number of partitions that the cluster was created with.
	InitialPartitionCount int
	// Client reaches the volumes, and the partitions of this node. Without one that has
	// volumes, the server keeps blobs in chunk files.
	Client *storageclient.Client
	// Observers, unless nil, asks the gateways and key nodes which entries they have seen committed.
	Observers ObserverQuery
	// UserStates, unless nil, lists the fences and holds that a partition may lack.
	UserStates UserStateSource
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// Exit is as in engine.Config.
	Exit func(status int)
	// SegmentBytes is the size of a log segment: 64 MiB by default.
	SegmentBytes int64
	// RetainedLogBytes bounds the log kept for lagging replicas. The default is a
	// sixteenth of the free disk space, between 256 MiB and 4 GiB.
	RetainedLogBytes int64
	// IndexCacheBytes sizes the caches, as in engine.Config: 128 MiB by default.
	IndexCacheBytes int64
	// ReservedDiskBytes is the free space below which new data is refused, so that
	// deletions, fences and reclamation still have room: 256 MiB by default.
	ReservedDiskBytes int64
	// UploadTimeout ends an upload without activity: 15 minutes by default.
	UploadTimeout time.Duration
	// DownloadLease defaults to storageapi.DownloadLease, which clients assume.
	DownloadLease time.Duration
	// ReclaimInterval is the least time between reclamation passes unless the data
	// is growing fast: 15 seconds by default.
	ReclaimInterval time.Duration
	// ScrubInterval is the mean time between scrubs: 24 hours by default.
	ScrubInterval time.Duration

	// flushInterval, unless zero, replaces the default of engine.Config.FlushInterval in tests.
	flushInterval time.Duration
}

func (c *Config) setDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, min(max(c.measureFreeDisk()/16, 256<<20), 4<<30))
	c.ReservedDiskBytes = cmp.Or(c.ReservedDiskBytes, 256<<20)
	c.UploadTimeout = cmp.Or(c.UploadTimeout, 15*time.Minute)
	c.DownloadLease = cmp.Or(c.DownloadLease, storageapi.DownloadLease)
	c.ReclaimInterval = cmp.Or(c.ReclaimInterval, 15*time.Second)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, 24*time.Hour)
}

func (c *Config) usesVolumes() bool { return c.Client != nil && c.Client.GetVolumes() != nil }

// measureFreeDisk treats a filesystem that reports no usage as unlimited.
func (c *Config) measureFreeDisk() int64 {
	for path := c.Directory; ; path = filepath.Dir(path) {
		usage, err := c.FS.GetDiskUsage(path)
		if err == nil {
			return int64(usage.AvailBytes)
		}
		if !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return math.MaxInt64
		}
	}
}

// Server runs the replicas of one storage node. It is safe for concurrent use.
type Server struct {
	config    Config
	host      *multiraft.Host
	engine    *engine.Engine
	scheduler *iosched.Scheduler
	scrubber  *maintenance.Scrubber
	metrics   *metrics
	limits    callLimits
	defaults  legacy.DefaultsFetcher

	// ctx ends at Close. failure ends, with a cause, when the server has failed.
	ctx        context.Context
	cancel     context.CancelFunc
	failure    context.Context
	fail       context.CancelCauseFunc
	background sync.WaitGroup
	calls      sync.WaitGroup

	splitEvents        chan struct{}
	comparisonRequests chan struct{}
	observerQueue      observerQueue
	freeDiskBytes      atomic.Int64
	diskState          atomic.Uint32 // a peerhealth.DiskState
	diskStateChangedAt atomic.Pointer[time.Time]
	liveBytes          atomic.Int64
	recordCount        atomic.Int64
	reclaimPassCount   atomic.Uint64
	// leaderWorkAt belongs to runLeaderWork.
	leaderWorkAt time.Time

	// lifecycleMutex orders the starting and removal of replicas, and Close.
	lifecycleMutex sync.Mutex
	isMaintaining  bool
	// pendingChildren maps the child of a split to its ReplicaConfig, from before it is stored until its first start.
	pendingChildren sync.Map

	mutex    sync.RWMutex
	replicas map[wire.PartitionID]*replica
}

// Open opens or creates a node's data and serves its RPCs. It starts no replica,
// and deletes no data before StartReplica or StartMaintenance. It fails with
// wire.ErrCorrupt if the log or the index is damaged.
func Open(config Config) (*Server, error) {
	config.setDefaults()
	s := &Server{
		config: config, limits: newCallLimits(), comparisonRequests: make(chan struct{}, 1),
		splitEvents: make(chan struct{}, 1), replicas: make(map[wire.PartitionID]*replica),
	}
	s.failure, s.fail = context.WithCancelCause(context.Background())
	var err error
	s.host, err = multiraft.Open(multiraft.Config{
		Directory: filepath.Join(config.Directory, logDirectory), FS: config.FS,
		Endpoint: config.Endpoint, Logger: config.Logger, Metrics: config.Metrics,
		StoresValues: true, SegmentBytes: config.SegmentBytes, MaxRetainedBytes: config.RetainedLogBytes,
	})
	if err != nil {
		return nil, err
	}
	s.scheduler = iosched.FindScheduler(config.FS, config.Directory)
	s.engine, err = engine.Open(engine.Config{
		Directory: config.Directory, FS: config.FS, Log: s.host.Log(), Logger: config.Logger, OnFailure: s.fail, Exit: config.Exit,
		Clock:                 config.Endpoint.GetClock(),
		InitialPartitionCount: config.InitialPartitionCount, IndexCacheBytes: config.IndexCacheBytes, MinReclaimBytes: 2 * config.SegmentBytes,
		FlushInterval: cmp.Or(config.flushInterval, min(maxFlushInterval, config.ReclaimInterval)), Scheduler: s.scheduler,
		OnDamagedSegment: s.host.ReportDamagedSegment,
	})
	if err != nil {
		return nil, errors.Join(err, s.host.Close())
	}
	if err := s.checkIndex(); err != nil {
		return nil, errors.Join(err, s.host.Close(), s.engine.Close())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.metrics = newMetrics(s)
	s.scrubber = s.newScrubber()
	s.recordFreeDisk(config.measureFreeDisk())
	s.background.Go(s.watchHost)
	s.registerHandlers()
	return s, nil
}

func (s *Server) watchHost() {
	select {
	case <-s.host.Failed():
		s.fail(s.host.Err())
	case <-s.ctx.Done():
	}
}

// Close stops the replicas and releases the directory. Call it once.
func (s *Server) Close() error {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	s.cancel()
	s.removeHandlers()
	s.mutex.Lock()
	clear(s.replicas)
	s.mutex.Unlock()
	s.background.Wait()
	hostErr := s.host.Close()
	s.calls.Wait()
	return errors.Join(hostErr, s.engine.Close())
}

// Host returns the Raft host, for its log position, membership and leadership.
func (s *Server) Host() *multiraft.Host { return s.host }

// Failed is closed when the host or the engine has failed. The server must then
// be closed.
func (s *Server) Failed() <-chan struct{} { return s.failure.Done() }

// Err returns nil or why the server failed. After wire.ErrCorrupt or
// multiraft.ErrRolledBack the node must rejoin with an empty directory.
func (s *Server) Err() error { return context.Cause(s.failure) }

// Usage describes a node's disk.
type Usage struct {
	DiskTotalBytes, DiskFreeBytes uint64
	// LiveBytes and RecordCount are as of the last reclamation pass.
	LiveBytes, RecordCount uint64
}

// GetUsage returns the node's disk usage. Unknown figures are zero.
func (s *Server) GetUsage() Usage {
	disk, _ := s.config.FS.GetDiskUsage(s.config.Directory)
	return Usage{
		DiskTotalBytes: disk.TotalBytes, DiskFreeBytes: disk.AvailBytes,
		LiveBytes: uint64(s.liveBytes.Load()), RecordCount: uint64(s.recordCount.Load()),
	}
}
