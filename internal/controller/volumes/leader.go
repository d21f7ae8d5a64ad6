package volumes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// planningPauseFactor makes planning use at most a fifth of a core.
	planningPauseFactor = 4
	minPlanningPause    = 50 * time.Millisecond
	maxPlanningPause    = 2 * time.Second
	// An assessment of minCachedVolumeCount or more volumes is reused for cacheFactor times its duration.
	minCachedVolumeCount = 10_000
	cacheFactor          = 10
	// maxDirectoryBytes is the longest path that Linux accepts.
	maxDirectoryBytes = 4096
	// MaxDisksPerNode bounds the blob directories of one node.
	MaxDisksPerNode = 256
)

// Host is the replicated state machine in which a Leader runs.
type Host interface {
	// GetVolumeState returns the applied state, and a version that covers it and the nodes.
	GetVolumeState() (*State, placement.Version)
	// DescribeCluster returns a copy of everything that the planner reads.
	DescribeCluster() *Cluster
	// ProposeVolumeCommand returns the refusal of command, if any, once it has been applied.
	ProposeVolumeCommand(ctx context.Context, command *Command) error
}

// Leader serves the storage nodes and plans for one term. It is safe for concurrent use.
type Leader struct {
	host Host
	// mutex guards the passes of tracker, and the cached assessment. No heartbeat needs it.
	mutex   sync.Mutex
	tracker *Tracker
	// cached is reused until cachedUntil.
	cached      *Assessment
	cachedUntil time.Time
}

// NewLeader returns a leader that has heard from no node.
func NewLeader(host Host) *Leader {
	return &Leader{host: host, tracker: NewTracker(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))}
}

// BuildUpdate serves blobapi.MethodFetchVolumes.
func (l *Leader) BuildUpdate(since placement.Version) blobapi.Update {
	_, current := l.host.GetVolumeState()
	update := blobapi.Update{Version: current}
	if !since.Covers(current) {
		cluster := l.host.DescribeCluster()
		update = cluster.State.BuildUpdate(since, cluster.Version, cluster.Nodes)
	}
	update.AreDisksFull = l.tracker.areDisksFull.Load()
	return update
}

// RegisterDisk serves blobapi.MethodRegisterDisk. It always goes through the log, so the
// version that it returns covers every generation that the node may have seen before.
func (l *Leader) RegisterDisk(ctx context.Context, node wire.NodeID, request blobapi.DiskRegistration) (placement.Version, error) {
	if request.ID == 0 || request.Session == 0 || max(len(request.Directory), len(request.MountPoint)) > maxDirectoryBytes {
		return placement.Version{}, fmt.Errorf("a disk needs an ID, a session and a directory of at most %d bytes: %w", maxDirectoryBytes, wire.ErrInvalid)
	}
	cluster := l.host.DescribeCluster()
	if request.PreviousNode != 0 {
		if err := cluster.checkTakeover(request); err != nil {
			return placement.Version{}, err
		}
	}
	watermark := l.tracker.GetWatermark(request.ID)
	registrations, err := cluster.State.planRegistration(Registration{DiskRegistration: request, Node: node}, watermark.Sequence)
	for _, registration := range registrations {
		if err = l.host.ProposeVolumeCommand(ctx, &Command{Watermarks: WatermarkList{watermark}, Register: &registration}); err != nil {
			break
		}
	}
	_, version := l.host.GetVolumeState()
	return version, err
}

// ReceiveHeartbeat serves blobapi.MethodHeartbeat.
func (l *Leader) ReceiveHeartbeat(node wire.NodeID, heartbeat *blobapi.Heartbeat) (blobapi.HeartbeatReply, error) {
	if len(heartbeat.Disks) > MaxDisksPerNode {
		return blobapi.HeartbeatReply{}, fmt.Errorf("the node has %d blob directories, expected at most %d: %w", len(heartbeat.Disks), MaxDisksPerNode, wire.ErrDenied)
	}
	state, version := l.host.GetVolumeState()
	reply := l.tracker.ReceiveHeartbeat(state, node, heartbeat, time.Now())
	reply.Version = version
	return reply, nil
}

// AwaitsReport reports whether one of nodes has a registered disk, and has not yet described it to this leader.
func (l *Leader) AwaitsReport(nodes []wire.NodeID) bool {
	unreported := map[wire.NodeID]bool{}
	for _, node := range nodes {
		unreported[node] = !l.tracker.hasReported(node)
	}
	state, _ := l.host.GetVolumeState()
	for _, disk := range state.Disks {
		if unreported[disk.Node] && !disk.IsReplaced {
			return true
		}
	}
	return false
}

// RunPlanner plans once, commits the result and pauses.
func (l *Leader) RunPlanner(ctx context.Context) error {
	l.mutex.Lock()
	startedAt := time.Now()
	command := l.tracker.Plan(l.host.DescribeCluster(), startedAt)
	pause := min(max(planningPauseFactor*time.Since(startedAt), minPlanningPause), maxPlanningPause)
	l.mutex.Unlock()
	if command != nil {
		if err := l.host.ProposeVolumeCommand(ctx, command); err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, pause)
}

// CommitChanges proposes any number of changes.
func (l *Leader) CommitChanges(ctx context.Context, changes []Record) error {
	for batch := range slices.Chunk(changes, maxChangesPerCommand) {
		if err := l.host.ProposeVolumeCommand(ctx, &Command{Changes: batch}); err != nil {
			return err
		}
	}
	return nil
}

// Assess is Tracker.Assess at the current time.
func (l *Leader) Assess(since time.Time) *Assessment { return l.AssessProbed(since, nil) }

// AssessProbed is Assess with probedDisks as Cluster.ProbedDisks.
func (l *Leader) AssessProbed(since time.Time, probedDisks map[wire.NodeID][]blobapi.DiskID) *Assessment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cluster := l.host.DescribeCluster()
	cluster.ProbedDisks = probedDisks
	return l.tracker.Assess(cluster, since, time.Now())
}

// GetRecentAssessment may be a few seconds old in a large cluster, where polling for the status
// would otherwise delay planning. A decision needs Assess.
func (l *Leader) GetRecentAssessment() *Assessment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if startedAt := time.Now(); startedAt.After(l.cachedUntil) {
		cluster := l.host.DescribeCluster()
		cluster.ProbedDisks = map[wire.NodeID][]blobapi.DiskID{}
		for id, node := range cluster.Nodes {
			if node.IsUnreachableFromPeers || node.IsUnreachableFromController {
				cluster.ProbedDisks[id] = nil
			}
		}
		assessment := l.tracker.Assess(cluster, time.Time{}, startedAt)
		duration := time.Since(startedAt)
		if l.cached = assessment; assessment.Counts.Total >= minCachedVolumeCount {
			l.cachedUntil = startedAt.Add(cacheFactor * duration)
		}
	}
	return l.cached
}
