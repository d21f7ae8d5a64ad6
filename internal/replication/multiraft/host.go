package multiraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

var errHostStopped = fmt.Errorf("the raft host has stopped: %w", wire.ErrUnavailable)

// Host runs a node's replicas. It is safe for concurrent use.
type Host struct {
	config Config
	nodeID wire.NodeID
	// instanceID lets peers notice that the host was opened again.
	instanceID uint64
	// links maps each wire.NodeID to the result of getLink.
	links    sync.Map
	openedAt time.Time
	log      *wal.Log
	workers  *workerPool
	detector *peerhealth.Detector
	// handovers belongs to the clock's goroutine.
	handovers        map[wire.GroupID]handover
	backoffs         handoverBackoffs
	confirmer        *confirmer
	relays           relayTable
	pacer            *catchUpPacer
	rounds           roundScheduler
	metrics          *hostMetrics
	clock            hostClock
	sinceLeaderCheck time.Duration
	// appendedEntryCount and syncedBytes count since the last tick.
	appendedEntryCount, syncedBytes atomic.Uint64
	retentionRequests               chan struct{}
	snapshotSlots                   chan struct{}
	// lastSuspectSegment is the segment that was active when damage was last found, or zero.
	lastSuspectSegment atomic.Uint32
	// hasStartedGroup means that a group has run since Open.
	hasStartedGroup atomic.Bool
	// hasGap means that Open has skipped synced batches.
	hasGap bool
	// absentAtOpen is GroupConfig.AbsentNodes.
	absentAtOpen []wire.NodeID
	// background counts the goroutines of repairLog and trackAbsence.
	background sync.WaitGroup

	// failure is cancelled with the cause that Err returns.
	failure context.Context
	fail    context.CancelCauseFunc
	// cancel, like a failure, ends ctx, which makes run stop everything and close stopped.
	ctx       context.Context
	cancel    context.CancelFunc
	stopped   chan struct{}
	closeOnce sync.Once

	mutex      sync.RWMutex
	logs       raftlog.Set
	groups     map[wire.GroupID]*Group
	isStopping bool
	// repairing holds the logs for which repairLog runs.
	repairing map[*raftlog.Log]bool
	absences  map[wire.NodeID]*absence
}

// Open replays the log and increments its boot count. It starts no group. It
// fails with wire.ErrCorrupt if the log is damaged, unless StartGroup can repair it.
func Open(config Config) (*Host, error) {
	h := newHost(config.withDefaults())
	logConfig := wal.Config{
		FS:                  h.config.FS,
		Directory:           config.Directory,
		SegmentBytes:        h.config.SegmentBytes,
		Replay:              h.logs.ReplayRecord,
		ObserveDamagedBatch: h.logs.ObserveDamagedBatch,
		ObserveSync:         h.observeSync,
		ObserveFailure:      h.fail,
	}
	if config.StoresValues {
		logConfig.ObserveGap = func() {
			h.hasGap = true
			h.logs.ObserveGap()
		}
	}
	log, err := wal.Open(logConfig)
	if err != nil {
		return nil, err
	}
	h.log = log
	for _, stored := range h.logs {
		stored.ToleratesGaps = config.StoresValues
	}
	if h.hasGap {
		h.config.Logger.Warn("the log has unreadable batches; each replica fetches its missing entries from its peers before it starts")
		h.logs.JoinFragments()
	}
	var markers map[wire.NodeID]string
	if err = h.logs.FinishReplay(log); err == nil {
		markers, err = h.loadAbsenceMarkers()
	}
	if err == nil && config.Metrics != nil {
		err = config.Metrics.Register(h.metrics)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", config.Directory, err), log.Close())
	}
	h.ctx, h.cancel = context.WithCancel(h.failure)
	for node, name := range markers {
		h.absentAtOpen = append(h.absentAtOpen, node)
		h.updateAbsence(node, false, name)
	}
	h.registerHandlers()
	go h.run(h.ctx)
	return h, nil
}

func newHost(config Config) *Host {
	h := &Host{
		config:            config,
		nodeID:            config.Endpoint.ID(),
		instanceID:        rand.Uint64() | 1,
		openedAt:          time.Now(),
		workers:           newWorkerPool(),
		pacer:             newCatchUpPacer(),
		clock:             hostClock{requests: make(chan struct{}, 1)},
		sinceLeaderCheck:  rand.N(core.LeaderCheckInterval),
		retentionRequests: make(chan struct{}, 1),
		snapshotSlots:     make(chan struct{}, maxOutgoingSnapshotCount),
		stopped:           make(chan struct{}),
		logs:              raftlog.Set{},
		handovers:         map[wire.GroupID]handover{},
		groups:            map[wire.GroupID]*Group{},
		repairing:         map[*raftlog.Log]bool{},
		absences:          map[wire.NodeID]*absence{},
	}
	h.failure, h.fail = context.WithCancelCause(context.Background())
	h.detector = &peerhealth.Detector{
		GetPeer:           config.Endpoint.GetHealth,
		SendPing:          func(node wire.NodeID) { h.sendStamp(node, methodPing) },
		ObserveChange:     h.observePeerChange,
		ObserveActivity:   h.clock.requestFastTicks,
		ObserveLateAnswer: h.clock.congestion.RecordLateAnswer,
		IsDisconnected:    func(node wire.NodeID) bool { return config.Endpoint.IsDisconnected(node, transport.LaneControl) },
	}
	h.confirmer, h.rounds.host = newConfirmer(h), h
	h.metrics = newHostMetrics(h)
	return h
}

func (h *Host) run(ctx context.Context) {
	defer close(h.stopped)
	var retention sync.WaitGroup
	retention.Go(func() { h.runRetention(ctx) })
	retention.Go(func() { h.runLogVerification(ctx) })
	h.clock.run(ctx, h.tick)
	if err := h.Err(); err != nil {
		h.config.Logger.Error("raft host failed", "error", err)
	}

	h.removeHandlers()
	h.confirmer.close()
	h.mutex.Lock()
	h.isStopping = true
	groups := slices.Collect(maps.Values(h.groups))
	h.mutex.Unlock()
	for _, group := range groups {
		group.startStopping()
	}
	for _, group := range groups {
		group.waitUntilStopped()
	}
	h.workers.close()
	retention.Wait()
	h.background.Wait()
}

// Close stops every group and closes the log. No state machine is called after
// it returns.
func (h *Host) Close() (err error) {
	h.closeOnce.Do(func() {
		h.waitForSuspectSegments()
		h.cancel()
		<-h.stopped
		if h.config.Metrics != nil {
			h.config.Metrics.Unregister(h.metrics)
		}
		err = h.log.Close()
	})
	return err
}

// Log returns the shared log.
func (h *Host) Log() *wal.Log { return h.log }

// GetPosition returns the durable position to report as a watermark.
func (h *Host) GetPosition() wal.Position { return h.log.GetPosition() }

// GetPositionAtOpen returns the position that Open found on disk, which is zero
// for an empty directory. If it IsBehind a position reported before this boot,
// the disk was rolled back and no group may be started from it.
func (h *Host) GetPositionAtOpen() wal.Position { return h.log.GetPositionAtOpen() }

// Failed is closed when the host stops for the reason that Err returns. It must
// still be closed.
func (h *Host) Failed() <-chan struct{} { return h.failure.Done() }

// Err returns nil or why the host failed: ErrRolledBack or wire.ErrCorrupt,
// which need a new generation, or an I/O or Apply error, after which the same
// directory may be opened again.
func (h *Host) Err() error { return context.Cause(h.failure) }

// ListStoredGroups returns the replica ID of each group that the log holds,
// started or not. Each must be started or removed, or it retains the log.
func (h *Host) ListStoredGroups() map[wire.GroupID]wire.ReplicaID {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	replicas := map[wire.GroupID]wire.ReplicaID{}
	for id, log := range h.logs {
		if group := h.groups[id]; group != nil {
			replicas[id] = group.replicaID
		} else if !log.IsRemoved {
			replicas[id] = log.Replica
		}
	}
	return replicas
}

// StartGroup starts a replica without waiting for a sync. It fails with
// wire.ErrConflict if the group is running or stored under another replica ID,
// with ErrRepairPending while it lacks entries, and with wire.ErrCorrupt if the state machine's durable index is outside the log.
// The state machine may be called before StartGroup returns.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	if config.Replica.Node() != h.nodeID {
		return nil, fmt.Errorf("replica %s does not belong to node %s: %w", config.Replica, h.nodeID, wire.ErrInvalid)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStopping {
		return nil, errHostStopped
	}
	if h.groups[config.ID] != nil {
		return nil, fmt.Errorf("group %d is already running: %w", config.ID, wire.ErrConflict)
	}
	group := &Group{host: h, id: config.ID, replicaID: config.Replica, machine: config.StateMachine, stopped: make(chan struct{}), majorityLost: make(chan struct{}, 1)}
	// The group counts as scheduled until it has a replica, so no worker runs it.
	group.isScheduled = true
	log, err := h.logs.PrepareLog(config.ID, config.Replica, config.InitialVoters, config.Origin, h.log, group.wake)
	if err != nil {
		return nil, err
	}
	log.ToleratesGaps = h.config.StoresValues
	if err := h.prepareDamagedLog(log, config); err != nil {
		return nil, err
	}
	config.AbsentNodes = h.absentAtOpen
	logger := h.config.Logger.With("group", config.ID)
	if group.replica, err = core.NewReplica(config, log, groupEnvironment{group}, logger); err != nil {
		return nil, err
	}
	group.ctx, group.cancel = context.WithCancel(context.Background())
	group.replica.PublishStatus()
	h.groups[config.ID] = group
	h.hasStartedGroup.Store(true)
	h.workers.schedule(group)
	return group, nil
}

// GetGroup returns a started group, or nil.
func (h *Host) GetGroup(id wire.GroupID) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[id]
}

// RemoveGroup stops a replica, if it runs, and durably discards its log. Call
// it once the replica is no longer a member, and delete the state machine's
// data afterwards. The same replica ID may join the group again later.
func (h *Host) RemoveGroup(id wire.GroupID) error {
	group := h.GetGroup(id)
	if group != nil {
		group.startStopping()
		group.waitUntilStopped()
	}
	if err := h.removeLog(id, group); err != nil {
		return err
	}
	return h.log.Sync()
}

func (h *Host) removeLog(id wire.GroupID, stopped *Group) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStopping {
		return errHostStopped
	}
	if current := h.groups[id]; current != nil && current != stopped {
		return fmt.Errorf("group %d was started during its removal: %w", id, wire.ErrConflict)
	}
	delete(h.groups, id)
	if log := h.logs[id]; log != nil && !log.IsRemoved {
		log.Remove()
	}
	return nil
}

// visitGroups requires that visit does not block.
func (h *Host) visitGroups(visit func(*Group)) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, group := range h.groups {
		visit(group)
	}
}
