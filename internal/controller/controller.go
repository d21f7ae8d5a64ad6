package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

const tickInterval = 50 * time.Millisecond

// Config configures a controller replica.
type Config struct {
	// Host also runs the key service group, whose membership the controller
	// group mirrors.
	Host          *multiraft.Host
	Replica       wire.ReplicaID
	InitialVoters []wire.ReplicaID
	// PlanMembership returns the next target according to the key service's members, or none. It is
	// required if Host runs the key service group.
	PlanMembership func(currentVoters, lagging []wire.ReplicaID) (voters, learners []wire.ReplicaID)
	// Directory holds the state file. It must be discarded with the host's log.
	Directory string
	// IsRecovered means that the key service was rebuilt from its archive. The
	// placement is then learned from the storage nodes and never created anew.
	IsRecovered bool
	// IsDevelopment means that `shredstore dev` runs the cluster, whose key nodes always share a host.
	IsDevelopment bool
	// KeyIncarnation grows with each such rebuild.
	KeyIncarnation uint64
	Endpoint       *transport.Endpoint
	Settings       wire.ClusterSettings
	// Storage reapplies fences during a restore.
	Storage backup.Fencer
	// SweepVolume is storageclient.Client.SweepVolume.
	SweepVolume func(ctx context.Context, volume blobapi.VolumeID, gracePeriod time.Duration) (reportedCount int, _ error)
	// ListReferencedVolumes is storageclient.Client.ListReferencedVolumes.
	ListReferencedVolumes func(ctx context.Context, first wire.StorageID) (volumes []blobapi.VolumeID, next wire.StorageID, _ error)
	// ListVolumesWithMissingChunks is storageclient.Client.ListVolumesWithMissingChunks.
	ListVolumesWithMissingChunks func(ctx context.Context, candidates []blobapi.VolumeID) ([]blobapi.VolumeID, error)
	Logger                       *slog.Logger
	Metrics                      prometheus.Registerer
}

// Controller is a running replica of the controller group.
type Controller struct {
	clock   *clock.Clock
	config  Config
	machine *machine
	group   *multiraft.Group
	keys    *keyclient.Client
	// clusterClock follows keyapi.Status.ClusterInterval.
	clusterClock clustertime.Follower
	// leader is nil unless this replica leads the group.
	leader     atomic.Pointer[leader]
	methods    []wire.Method
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start starts a replica. It fails with wire.ErrCorrupt if the state file is
// damaged.
func Start(config Config) (*Controller, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Metrics == nil {
		config.Metrics = prometheus.NewRegistry()
	}
	c := &Controller{config: config, clock: config.Endpoint.GetClock(), keys: keyclient.New(config.Endpoint)}
	var err error
	if c.machine, err = openMachine(config.Directory, config.Settings.PartitionCount); err != nil {
		return nil, fmt.Errorf("open controller state in %s: %w", config.Directory, err)
	}
	c.group, err = config.Host.StartGroup(multiraft.GroupConfig{
		ID: wire.ControllerGroup, Replica: config.Replica, InitialVoters: config.InitialVoters,
		StateMachine: keyGatedMachine{machine: c.machine, keyGroup: config.Host.GetGroup(wire.KeyServiceGroup)},
	})
	if err != nil {
		return nil, fmt.Errorf("start controller group: %w", err)
	}
	if err := config.Metrics.Register(metricsCollector{c}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	c.goroutines.Go(func() { c.machine.runFlusher(ctx, config.Logger) })
	c.goroutines.Go(func() { c.followLeadership(ctx) })
	c.goroutines.Go(func() { c.moveKeyLeaderToPreferredZone(ctx) })
	c.goroutines.Go(func() { c.followClusterTime(ctx) })
	c.registerHandlers()
	c.registerBackupHandlers()
	return c, nil
}

// Stop ends the replica's goroutines and unregisters its handlers and metrics,
// after which another replica may be started. Closing the host stops the group.
func (c *Controller) Stop() {
	for _, method := range c.methods {
		c.config.Endpoint.RemoveHandler(method)
	}
	c.config.Metrics.Unregister(metricsCollector{c})
	c.cancel()
	c.goroutines.Wait()
}

// followLeadership runs a new leader in each term that this replica leads.
func (c *Controller) followLeadership(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case term := <-c.machine.ledTerms:
			stop := context.AfterFunc(ctx, term.end)
			newLeader(c).run(term)
			stop()
		}
	}
}
