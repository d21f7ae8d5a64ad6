// Package agent runs a storage node on the controller's instructions.
package agent

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/placement"
	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

// Config configures a storage node.
type Config struct {
	DataDirectory string
	Endpoint      *transport.Endpoint
	// Placement must be run by the caller.
	Placement *placement.Watcher
	Settings  wire.ClusterSettings
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// SetReady is told whether the node is registered and runs its replicas.
	SetReady func(bool)
}

// Run serves the storage role until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error { return errors.ErrUnsupported }
