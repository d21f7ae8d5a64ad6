package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	logDirectoryName        = "log"
	controllerDirectoryName = "controller"
	retainedSegmentCount    = 8
	maxLogSegmentBytes      = 64 << 20
	finalFlushTimeout       = 2 * time.Second
)

// replica is a key node's running member of the Raft group.
type replica struct {
	*node
	machine *machine
	group   *multiraft.Group
	// controllerGroup equals group if the node runs no controller.
	controllerGroup *multiraft.Group
	logic           *driver.Replica
	archiveProbe    archiveProbe
}

// runReplica runs the replica that the record names, and returns why it stopped.
func (o *storeOwner) runReplica(ctx context.Context) error {
	n := o.node
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	record := n.record.Get()
	directory := filepath.Join(n.DataDirectory, record.Directory)
	opened, err := database.Open(database.Config{
		ParentDirectory: directory, CachedUserCount: n.CachedUserCount, Logger: n.Logger, OnCorruption: fail, OnFull: fail, FS: n.FS, Exit: n.Exit,
	})
	if err != nil {
		return err
	}
	defer opened.Close()
	r := n.newReplica(opened)
	if n.archive != nil {
		r.machine.archiveEnd.findEnd = func(view *state.View, sequence *atomicMaximum) { o.findArchiveEnd(ctx, view, sequence) }
	}
	if err := r.machine.loadState(ctx); err != nil {
		return err
	}
	defer r.flushBeforeClose()
	n.publishTrust(ctx, r.machine.getView())
	host, err := multiraft.Open(multiraft.Config{
		Directory: filepath.Join(directory, logDirectoryName), Endpoint: n.Endpoint, Logger: n.Logger, Metrics: n.Metrics, FS: n.FS,
		MaxRetainedBytes: n.RetainedLogBytes, SegmentBytes: min(n.RetainedLogBytes/retainedSegmentCount, maxLogSegmentBytes),
	})
	if err != nil {
		return err
	}
	defer host.Close()
	if err := r.checkOrigin(host.DescribeStoredGroup(wire.KeyServiceGroup)); err != nil {
		return err
	}
	detector := &rollbackDetector{node: n, host: host, compared: map[wire.NodeID]bool{}}
	if err := detector.waitForPeerAgreement(ctx); err != nil {
		return err
	}
	stopController, err := r.startGroups(host, directory)
	if err != nil {
		return err
	}
	defer stopController()
	r.controllerGroup = cmp.Or(host.GetGroup(wire.ControllerGroup), r.group)
	watchHost := func(ctx context.Context) error { return leaveGroupsWhenDone(ctx, host) }
	runMember := func(ctx context.Context) error { return o.runMember(ctx, r) }
	r.serve(ctx, fail, watchHost, r.machine.runFlushes, r.machine.runScrubs, r.machine.runCacheLoading,
		r.logic.FollowLeadership, r.followTrust, runMember, detector.reportPositions, r.runArchiveProbes, r.monitorIsolation)
	return context.Cause(ctx)
}

// leaveGroupsWhenDone returns once host has failed or ctx has ended. It does not wait for the replica's
// other loops, because a hung mount can block them, and the followers would keep a leader without a term.
func leaveGroupsWhenDone(ctx context.Context, host *multiraft.Host) error {
	select {
	case <-ctx.Done():
		return errors.Join(host.StopGroup(wire.KeyServiceGroup), host.StopGroup(wire.ControllerGroup))
	case <-host.Failed():
		return host.Err()
	}
}

func (n *node) newReplica(opened *database.Database) *replica {
	r := &replica{
		node:    n,
		machine: &machine{cluster: n.Settings.ClusterID, logger: n.Logger, database: opened, flushRequests: make(chan struct{}, 1)},
	}
	r.logic = &driver.Replica{
		Environment: n.getEnvironment(), Group: raftGroup{r},
		ControlChanged: &r.machine.controlChanged.Signal, RequestsChanged: &r.machine.requestsChanged.Signal,
		PartitionCount: n.Settings.PartitionCount, RoundInterval: n.RoundInterval,
		GetClusterVersion: r.followClusterVersion, PrepareTerm: r.prepareTerm,
	}
	r.archiveProbe.requests = make(chan struct{}, 1)
	r.machine.observeLeadership = r.logic.ObserveLeadership
	if n.archive != nil {
		r.machine.unarchived = &archive.Buffer{}
	}
	if n.archive != nil && !n.omitsMirrors {
		r.machine.unmirrored = archive.NewMirrorBuffer()
	}
	return r
}

// checkOrigin fails with wire.ErrCorrupt if the database of a recovered replica lacks the archived
// state. That state has applied index 0, so the log alone would accept an empty database in its place.
func (r *replica) checkOrigin(stored multiraft.StoredGroup) error {
	bootstrap, sequence := r.record.Get().Bootstrap, r.machine.getView().Mark.Sequence
	if bootstrap == nil || stored.IsRestoring || sequence >= bootstrap.Origin.Mark.Sequence {
		return nil
	}
	return fmt.Errorf("the key database ends at command %d, but the recovery restored it up to command %d: %w",
		sequence, bootstrap.Origin.Mark.Sequence, wire.ErrCorrupt)
}

func (r *replica) startGroups(host *multiraft.Host, directory string) (stopController func(), err error) {
	record := r.record.Get()
	isVoter := func(id wire.GroupID) bool {
		group := host.GetGroup(id)
		return group != nil && slices.Contains(group.GetStatus().Membership.Voters, record.Replica)
	}
	r.machine.isReadyToVote = func() bool {
		if r.StartController == nil {
			return true
		}
		// A removal needs a ready majority, which may include a voter that the controller's group has removed.
		return isVoter(wire.ControllerGroup) || isVoter(wire.KeyServiceGroup)
	}
	r.group, err = host.StartGroup(multiraft.GroupConfig{
		ID: wire.KeyServiceGroup, Replica: record.Replica, InitialVoters: record.ListInitialVoters(), StateMachine: r.machine,
	})
	if err != nil || r.StartController == nil {
		return func() {}, err
	}
	return r.StartController(ControllerConfig{
		Host:           host,
		Replica:        record.Replica,
		InitialVoters:  record.ListInitialVoters(),
		Directory:      filepath.Join(directory, controllerDirectoryName),
		IsRecovered:    record.Incarnation > 1,
		Incarnation:    record.Incarnation,
		PlanMembership: r.planMembership,
	})
}

func (r *replica) planMembership(currentVoters, lagging []wire.ReplicaID) (voters, learners []wire.ReplicaID) {
	view := r.machine.getView()
	if view.Incarnation != r.record.Get().Incarnation {
		return nil, nil
	}
	return membership.PlanMembership(view, currentVoters, lagging)
}

// serve offers the replica to RPC handlers until one of loops returns, which ends
// ctx through fail, and then waits for the others.
func (r *replica) serve(ctx context.Context, fail context.CancelCauseFunc, loops ...func(context.Context) error) {
	r.current.Store(r)
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { fail(loop(ctx)) })
	}
	running.Wait()
	r.current.Store(nil)
	r.SetReady(false)
}

// flushBeforeClose only shortens the next start, which replays the log otherwise.
func (r *replica) flushBeforeClose() {
	ctx, cancel := context.WithTimeout(context.Background(), finalFlushTimeout)
	defer cancel()
	r.reportProblem(ctx, "flush key database", r.machine.flushState(ctx))
}
