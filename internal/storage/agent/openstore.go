package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/returned"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/cpus"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
)

// Heartbeats follow each other quickly after a change of placement, so that its
// next step starts soon, and then slow down.
const (
	minHeartbeatInterval = 50 * time.Millisecond
	maxHeartbeatInterval = time.Second
)

// openStore is the state of one session, which lasts from the opening of a store to its closing.
type openStore struct {
	*agent
	id         uint64
	server     *partition.Server
	replicas   *replicaSet
	returned   *returned.Store
	disk       *diskprobe.Monitor
	background sync.WaitGroup
	// minVersion reflects the registration and every report. The reply to a heartbeat
	// may be older, if it comes from a deposed controller leader.
	minVersion placement.Version
	// isReplaced means that no group counts on a replica of a retired store.
	isReplaced atomic.Bool
	// stateQueries is from the last reply to a heartbeat.
	stateQueries map[uint64][]wire.PartitionID
	// stopped describes the replicas with data that do not run.
	stopped atomic.Pointer[placement.ReplicaReport]
	// salvaged and salvageDelay belong to the goroutine that has set isSalvaging.
	isSalvaging  atomic.Bool
	salvaged     []placement.ReturnedReplica
	salvageDelay time.Duration
	// end stops the session with a cause.
	end context.CancelCauseFunc
}

func (a *agent) openServer(opened *store, metrics prometheus.Registerer) (*partition.Server, error) {
	return partition.Open(partition.Config{
		Directory: a.stores.getPinnedPath(opened), Endpoint: a.Endpoint, Client: a.storage, Logger: a.Logger, Metrics: metrics,
		Observers:             &storageclient.ObserverQuery{Endpoint: a.Endpoint, Controller: a.controller},
		UserStates:            a.UserStates,
		InitialPartitionCount: a.Settings.PartitionCount, SegmentBytes: a.SegmentBytes, FS: a.FS, Exit: a.Exit,
	})
}

// runSession returns why the current store had to be closed.
func (a *agent) runSession(ctx context.Context) error {
	current, err := a.stores.ensureCurrent()
	if err != nil {
		return err
	}
	current.hasRun = false
	metrics := newScopedRegisterer(a.Metrics)
	defer metrics.unregisterAll()
	server, err := a.openServer(current, metrics)
	if err != nil {
		return err
	}
	s := &openStore{agent: a, id: rand.Uint64() | 1, server: server, replicas: newReplicaSet(server, a.Endpoint.ID())}
	defer s.close()
	sessionContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.end = cancel
	if s.disk, err = diskprobe.Start(sessionContext, a.FS, current.directory, cancel); err != nil {
		return err
	}
	// A mount while the store was being opened would make the probe measure another disk.
	if err := diskprobe.CheckPath(a.stores.root); err != nil {
		return err
	}
	go func() {
		select {
		case <-server.Failed():
			cancel(nil)
		case <-sessionContext.Done():
		}
	}()
	s.replicas.health = startNodeHealth(a.Endpoint, server, s.disk)
	defer s.replicas.health.stop()
	metrics.MustRegister(newLatencyGauge(a.Endpoint.GetMonitor()))
	err = s.serve(sessionContext, current)
	if ctx.Err() != nil || errors.Is(context.Cause(sessionContext), errInspectionDue) {
		s.replicas.resignLeadership()
	}
	return cmp.Or(server.Err(), context.Cause(sessionContext), err)
}

func (s *openStore) close() {
	s.SetReady(false)
	if err := s.server.Close(); err != nil {
		s.Logger.Warn("closing the store failed", "error", err)
	}
	s.background.Wait()
}

// registerStore has the controller compare current with its watermark.
func (s *openStore) registerStore(ctx context.Context, current *store) (placement.Version, error) {
	manager, err := s.newInactiveReplicaManager(s.server)
	if err != nil {
		return placement.Version{}, err
	}
	s.returned = manager.returned
	s.replicas.releaseReplicas = func(ids []wire.PartitionID) ([]wire.PartitionID, error) { return manager.releaseReplicas(ctx, ids) }
	s.replicas.keepDivergedReplica = manager.keepDivergedReplica
	registered, err := s.controller.RegisterStore(ctx, placement.Registration{
		Node: s.Placement.GetSelf(), Store: current.id, Session: s.id,
		Position: s.server.Host().GetPositionAtOpen(), Replicas: s.server.ListReplicas(), Incarnations: s.server.ListIncarnations(),
	})
	if errors.Is(err, wire.ErrStale) {
		return registered, fmt.Errorf("%w: %w", errStoreRefused, err)
	}
	return registered, classifyControllerError(err)
}

// serve starts no replica until the controller has compared the store with its
// watermark, and afterwards acts only on a map that a heartbeat has just confirmed.
func (s *openStore) serve(ctx context.Context, opened *store) error {
	s.publishStoppedReplicas()
	transport.HandleJSON(s.Endpoint, placement.MethodListStoppedReplicas, wire.RoleKey, s.listStoppedReplicas)
	defer s.Endpoint.RemoveHandler(placement.MethodListStoppedReplicas)
	registered, err := s.registerStore(ctx, opened)
	if err != nil {
		return err
	}
	s.background.Go(func() {
		if err := s.superviseRetiredStores(ctx); err != nil {
			s.end(err)
		}
	})
	worker := backup.StartWorker(backup.WorkerConfig{
		Endpoint: s.Endpoint, Repositories: s.Repositories, Exporter: s.server, Returned: s.returned, Storage: s.storage, Logger: s.Logger,
	})
	defer worker.Stop()
	transport.HandleJSON(s.Endpoint, placement.MethodDiscardReplicas, wire.RoleKey, s.discardReturned)
	defer s.Endpoint.RemoveHandler(placement.MethodDiscardReplicas)
	transport.HandleJSON(s.Endpoint, placement.MethodChooseSplitKey, wire.RoleKey, s.chooseSplitKey)
	defer s.Endpoint.RemoveHandler(placement.MethodChooseSplitKey)
	transport.HandleJSON(s.Endpoint, placement.MethodProbeReplicas, wire.RoleKey, s.probeReplicas)
	defer s.Endpoint.RemoveHandler(placement.MethodProbeReplicas)
	defer s.Endpoint.RemoveHandler(placement.MethodDescribeReplicas)
	// Until its replicas run, a node must not answer that it has none.
	registerHandler := sync.OnceFunc(func() {
		transport.HandleJSON(s.Endpoint, placement.MethodDescribeReplicas, wire.RoleKey, s.describeReplicas)
	})
	s.minVersion = registered
	interval := minHeartbeatInterval
	for required := registered; ; interval = min(interval*3/2, maxHeartbeatInterval) {
		if err := s.reportSplits(ctx); err != nil {
			return err
		}
		if current := s.waitForMap(ctx, required); current != nil {
			if current.Version != s.replicas.version {
				interval = minHeartbeatInterval
			}
			if err := s.replicas.reconcile(current); err != nil {
				return err
			}
			if s.replicas.undecidedCount > 0 || len(s.stopped.Load().Replicas) > 0 {
				s.publishStoppedReplicas()
			}
			opened.hasRun = true
			registerHandler()
			s.SetReady(s.disk.GetHealth().Problem == "")
		}
		select {
		case <-time.After(interval):
		case <-s.server.Splits():
		case <-ctx.Done():
			return ctx.Err()
		}
		if required, err = s.sendHeartbeat(ctx); err == nil && len(s.stateQueries) > 0 {
			required, err = s.sendHeartbeat(ctx) // The queries would time out during the next pass.
		}
		if err != nil {
			return err
		}
	}
}

// waitForMap returns nil if no map that covers required arrives in time, which
// it never will if the controller's state has been rebuilt meanwhile.
func (s *openStore) waitForMap(ctx context.Context, required placement.Version) *placement.Map {
	ctx, cancel := context.WithTimeout(ctx, maxHeartbeatInterval)
	defer cancel()
	current, _ := s.Placement.WaitForMap(ctx, func(candidate *placement.Map) bool {
		return candidate.Version.Covers(required) && candidate.Version.Covers(s.minVersion)
	})
	return current
}

// sendHeartbeat returns the version that the node's map must cover.
func (s *openStore) sendHeartbeat(ctx context.Context) (placement.Version, error) {
	heartbeat, usage := s.replicas.buildReport(ctx), s.server.GetUsage()
	heartbeat.Session, heartbeat.Position = s.id, s.server.Host().GetPosition()
	heartbeat.Usage, heartbeat.CPUCount = s.server.TakeUsage(time.Now()), cpus.GetCount()
	heartbeat.DiskBytes, heartbeat.FreeBytes = usage.DiskTotalBytes, usage.DiskFreeBytes
	heartbeat.Disk, heartbeat.Returned = s.disk.GetHealth(), s.returned.ListReplicas()
	heartbeat.KeptCopyCount = int(s.stores.retiredCount.Load()) + s.replicas.undecidedCount + len(s.replicas.diverged)
	heartbeat.StaleReplicas = s.replicas.staleTimers.recordSample(s.listStaleReplicas(), time.Now())
	const spaceAmplification = 2
	heartbeat.ReplicaBytes = spaceAmplification * usage.LiveBytes / uint64(max(len(s.replicas.replicas), 1))
	heartbeat.StateAnswers = s.answerStateQueries(ctx)
	reply, err := s.controller.SendHeartbeat(ctx, heartbeat)
	if err != nil {
		return placement.Version{}, classifyControllerError(err)
	}
	// A virtual machine can be rolled back together with its running processes.
	if heartbeat.Position.IsBehind(reply.Watermark) {
		return placement.Version{}, fmt.Errorf("the running log at %+v is behind its watermark at %+v: %w", heartbeat.Position, reply.Watermark, wire.ErrStale)
	}
	s.salvageFromReturnedReplicas(ctx, &heartbeat)
	s.stateQueries = reply.StateQueries
	s.isReplaced.Store(reply.IsRejoined || (isDiskLow(usage) && s.replicas.areAdmitted(s.Placement.GetMap())))
	return reply.Placement, nil
}

// isDiskLow reports whether a retired store may keep the current one from catching up.
func isDiskLow(usage partition.Usage) bool {
	const minFreeBytes, minFreeDivisor = 1 << 30, 10
	return usage.DiskTotalBytes > 0 && usage.DiskFreeBytes < max(minFreeBytes, usage.DiskTotalBytes/minFreeDivisor)
}
