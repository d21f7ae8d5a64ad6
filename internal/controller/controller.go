// Package controller decides where partitions live.
package controller

import (
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/multiraft"
	"github.com/harbornote/shredstore/internal/placement"
	"github.com/harbornote/shredstore/internal/storageclient"
	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

// Config configures a controller replica.
type Config struct {
	// Host also runs the key service group, whose membership the controller
	// group mirrors.
	Host          *multiraft.Host
	Replica       wire.ReplicaID
	InitialVoters []wire.ReplicaID
	// Directory holds the state file. It must be discarded with the host's log.
	Directory string
	// IsRecovered means that the key service was rebuilt from its archive. The
	// placement is then learned from the storage nodes and never created anew.
	IsRecovered bool
	Endpoint    *transport.Endpoint
	Settings    wire.ClusterSettings
	// Storage reapplies fences during a restore.
	Storage *storageclient.Client
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

var _ placement.Node

// Controller is a running replica of the controller group.
type Controller struct{}

// Start starts a replica. It fails with wire.ErrCorrupt if the state file is
// damaged.
func Start(config Config) (*Controller, error) { return nil, errors.ErrUnsupported }

// Stop ends the replica's goroutines and unregisters its handlers and metrics,
// after which another replica may be started. Closing the host stops the group.
func (c *Controller) Stop() {}
