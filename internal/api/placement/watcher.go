package placement

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
)

const (
	minFetchInterval = 50 * time.Millisecond
	fetchTimeout     = 30 * time.Second
)

// WatcherConfig configures a Watcher.
type WatcherConfig struct {
	Endpoint *transport.Endpoint
	// Self is admitted whenever the controller has no record of this node.
	Self Node
	// PartitionCount is as in wire.ClusterSettings.
	PartitionCount int
	// InitialVersion is as in wire.ClusterSettings.
	InitialVersion wire.ClusterVersion
	// ObserveClusterVersion, if not nil, receives each result of GetClusterVersion before the map of the same update is visible.
	ObserveClusterVersion func(wire.ClusterVersion)
	// Disk, if not nil, is reported to the controller.
	Disk *diskprobe.Monitor
	// DescribeKeyWiping, if not nil, returns wire.Build.KeyWiping.
	DescribeKeyWiping func() string
	// IsReady, if not nil, reports whether the node passes /readyz.
	IsReady func() bool
	Logger  *slog.Logger
}

// Watcher keeps a node's Map and its endpoint's directory current. The map stays
// usable while the controller is unreachable. It is safe for concurrent use.
type Watcher struct {
	config         WatcherConfig
	client         *Client
	poller         *Poller[*Map]
	clusterVersion atomic.Uint32
	bucketDefaults atomic.Pointer[adminapi.BucketDefaultsState]
	ruleHistory    atomic.Pointer[fetchedRuleHistory]
	clusterClock   clustertime.Follower
	clockOutlier   outlierState
	processID      uint64
	// nodeNames maps a wire.NodeID to the name from which it is derived.
	nodeNames sync.Map
	// needsJoin starts true on a key node, which may have a new address and
	// is not admitted through enrolment.
	needsJoin bool
}

// NewWatcher returns a watcher whose map is empty until Run has fetched one.
func NewWatcher(config WatcherConfig) *Watcher {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	watcher := NewStaticWatcher(config.PartitionCount)
	watcher.config, watcher.client = config, NewClient(config.Endpoint)
	watcher.setClusterVersion(max(config.InitialVersion, wire.ClusterVersion1))
	watcher.processID = rand.Uint64() | 1
	watcher.needsJoin = config.Self.Role == wire.RoleKey
	return watcher
}

// NewStaticWatcher returns a watcher without a controller, for tests. Its map
// changes only through SetAssignments, and Run must not be called.
func NewStaticWatcher(partitionCount int, assignments ...Assignment) *Watcher {
	watcher := &Watcher{poller: NewPoller(&Map{initialPartitionCount: partitionCount})}
	watcher.clusterVersion.Store(uint32(wire.MaxClusterVersion))
	watcher.SetAssignments(assignments...)
	return watcher
}

// SetAssignments adds or replaces assignments in the map of a static watcher.
func (w *Watcher) SetAssignments(assignments ...Assignment) {
	w.poller.Publish(w.GetMap().applyUpdate(&Update{Assignments: assignments}, w.config.Self.Role))
}

// GetSelf returns the description of this node.
func (w *Watcher) GetSelf() Node { return w.config.Self }

// GetNodeName returns the name of a node that an update has listed, and otherwise its ID as text.
func (w *Watcher) GetNodeName(id wire.NodeID) string {
	if name, found := w.nodeNames.Load(id); found {
		return name.(string)
	}
	return id.String()
}

// GetClusterVersion returns a version that the cluster is known to have reached.
// It is current once the watcher has published its first map.
func (w *Watcher) GetClusterVersion() wire.ClusterVersion {
	return wire.ClusterVersion(w.clusterVersion.Load())
}

func (w *Watcher) setClusterVersion(version wire.ClusterVersion) {
	w.clusterVersion.Store(uint32(version))
	if observe := w.config.ObserveClusterVersion; observe != nil {
		observe(version)
	}
}

// GetMap returns the current map with one atomic load. It never returns nil.
func (w *Watcher) GetMap() *Map { return w.poller.GetValue() }

// RequestRefresh has the watcher fetch changes soon. Call it when the map seems
// out of date. It never blocks, and frequent calls are coalesced.
func (w *Watcher) RequestRefresh() { w.poller.RequestRefresh() }

// WaitForMap returns the first map for which isAcceptable is true, such as
// (*Map).IsComplete, and fetches changes frequently until then.
func (w *Watcher) WaitForMap(ctx context.Context, isAcceptable func(*Map) bool) (*Map, error) {
	return w.poller.WaitForValue(ctx, 2*minFetchInterval, isAcceptable)
}

// Run fetches changes until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	w.poller.Run(ctx, w.config.Self.Role, minFetchInterval, w.config.Logger.With("map", "placement"), w.fetchUpdate)
}

func (w *Watcher) fetchUpdate(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	// A complete map can take megabytes. A storage node's share is small, and a
	// second lane would double the controller's connections.
	lane := transport.LaneBulk
	if w.config.Self.Role == wire.RoleStorage {
		lane = transport.LaneControl
	}
	current := w.GetMap()
	request := UpdateRequest{Since: current.Version, Build: wire.GetBuild(), ProcessID: w.processID}
	if w.config.DescribeKeyWiping != nil {
		request.Build.KeyWiping = w.config.DescribeKeyWiping()
	}
	request.IsUnready = w.config.IsReady != nil && !w.config.IsReady()
	monitor := w.config.Endpoint.GetMonitor()
	request.Slowness = cmp.Or(monitor.GetImpairment(), monitor.GetSlowness().String())
	request.BucketDefaultsRevision = w.GetBucketDefaults().Revision
	if w.config.Disk != nil {
		request.Disk = w.config.Disk.GetHealth()
	}
	requestedAt := time.Now()
	if offset, _ := w.GetClockOffset(w.GetClock().Now()); wire.CheckClockOffset(offset) != nil {
		request.ClockOffsetSeconds = int64(offset.Seconds())
	}
	update, err := transport.CallJSON[Update](ctx, w.client, lane, MethodFetchUpdate, request)
	if err != nil {
		return err
	}
	w.setClusterVersion(max(w.GetClusterVersion(), update.ClusterVersion))
	w.clusterClock.SetInterval(clustertime.ChooseReading(update.ClusterInterval, update.ClusterTime), requestedAt)
	w.clockOutlier.recordUpdate(update.IsClockOutlier, requestedAt)
	if update.BucketDefaults != nil {
		w.bucketDefaults.Store(update.BucketDefaults)
	}
	// Whoever has waited for this history relies on the defaults being as new.
	w.ruleHistory.Store(&fetchedRuleHistory{text: update.DefaultRuleHistory, requestedAt: requestedAt})
	if !current.Version.Covers(update.Version) {
		for _, node := range update.Nodes {
			w.nodeNames.Store(node.ID(), node.Name)
			w.config.Endpoint.SetPeer(transport.PeerInfo{ID: node.ID(), Role: node.Role, Address: node.Address})
		}
		for _, id := range update.RemovedNodes {
			w.config.Endpoint.DenyPeer(id)
		}
		w.poller.Publish(current.applyUpdate(&update, w.config.Self.Role))
	}
	if update.IsCallerUnknown || w.needsJoin {
		err = w.client.AdmitNode(ctx, w.config.Self)
		w.needsJoin = err != nil
	}
	return err
}
