// Package agent runs a storage node on the controller's instructions: it checks
// the disk against its watermark, rejoins after the disk was lost, sends heartbeats,
// and starts, moves and removes replicas.
package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var restartBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 10 * time.Second}

// Config configures a storage node.
type Config struct {
	DataDirectory string
	Endpoint      *transport.Endpoint
	// Placement must be run by the caller.
	Placement    *placement.Watcher
	Volumes      *blobclient.Client
	Settings     wire.ClusterSettings
	Repositories *backup.Repositories
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
	// UserStates is as in partition.Config.
	UserStates partition.UserStateSource
	// SegmentBytes is as in partition.Config.
	SegmentBytes int64
	// SetReady is told whether the node is registered and runs its replicas.
	SetReady func(bool)
	// FS is the operating system's filesystem, which is the default, or a wrapper of it.
	FS vfs.FS
	// Exit is as in engine.Config.
	Exit func(status int)
}

// refusalError is an answer of the controller that only an operator can resolve.
type refusalError struct{ error }

type agent struct {
	Config
	controller *placement.Client
	storage    *storageclient.Client
	stores     *storeSet
	// refusedFingerprints holds the fingerprint that each store had after errStoreRefused.
	refusedFingerprints map[placement.StoreID]uint64
}

// Run serves the storage role until ctx ends, and then returns nil. After an I/O
// error it reopens the store. If the store is corrupt or went back in time, it
// continues with an empty one, and keeps the old one until the controller has shown
// that it is redundant. It fails if the node was removed, or if the node's name
// or data directory belongs to another node.
func Run(ctx context.Context, config Config) error {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.FS = cmp.Or(config.FS, vfs.Default)
	if config.SetReady == nil {
		config.SetReady = func(bool) {}
	}
	stores, err := openStoreSet(config.FS, config.DataDirectory, config.Settings.ClusterID, config.Endpoint.ID())
	if err != nil {
		return err
	}
	defer stores.close()
	a := &agent{
		Config: config, stores: stores, refusedFingerprints: map[placement.StoreID]uint64{},
		controller: placement.NewClient(config.Endpoint), storage: storageclient.New(config.Endpoint, config.Placement),
	}
	a.storage.SetVolumes(config.Volumes)
	return a.runSessions(ctx)
}

func (a *agent) runSessions(ctx context.Context) error {
	var readErrors readErrorTimer
	for attemptIndex := 0; ; attemptIndex++ {
		startedAt := time.Now()
		err := a.runSession(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if refusal, isRefused := errors.AsType[refusalError](err); isRefused {
			return refusal.error
		}
		switch {
		case errors.Is(err, errInspectionDue):
			a.inspectRetiredStores(ctx)
			attemptIndex = 0
		case a.shouldRetire(ctx, err, readErrors.measureDuration(err, time.Now())):
			a.Logger.Warn("the store is corrupt or went back in time; rejoining with an empty one", "error", errors.Join(err, a.retireStore(err)))
			readErrors = readErrorTimer{}
		default:
			a.Logger.Error("the store stopped; reopening it", "error", err)
		}
		if errors.Is(err, syscall.ENOSPC) {
			a.deleteReleasedStores(ctx)
		}
		if time.Since(startedAt) > restartBackoff.MaxDelay {
			attemptIndex = 0
		}
		if restartBackoff.Sleep(ctx, attemptIndex) != nil {
			return nil
		}
	}
}

// classifyControllerError marks the answers that a retry cannot change.
func classifyControllerError(err error) error {
	if errors.Is(err, wire.ErrDenied) || errors.Is(err, wire.ErrConflict) {
		return refusalError{err}
	}
	return err
}
