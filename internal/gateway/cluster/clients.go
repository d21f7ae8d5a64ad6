// Package cluster holds what a gateway knows about its cluster, apart from any one user: the clients of the other
// roles, the cluster's version and time, the bucket defaults, and the identity of an admin request.
package cluster

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"

	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// Clients are a gateway's connections to the other roles. They must not be copied after their first use.
type Clients struct {
	Endpoint   *transport.Endpoint
	Placement  *placement.Watcher
	Controller *placement.Client
	Storage    *storageclient.Client
	KeyService TimedKeyService
	// KeyCache holds the user keys that the key service has leased to this gateway.
	KeyCache *keycache.Cache
	Settings wire.ClusterSettings
	Clock    *clock.Clock
	Logger   *slog.Logger

	defaults atomic.Pointer[ParsedDefaults]
}

// GetClusterVersion returns the latest cluster version that the gateway knows of.
func (c *Clients) GetClusterVersion() wire.ClusterVersion {
	return max(c.Placement.GetClusterVersion(), c.Settings.InitialVersion)
}

// AdminTimeout is how long an admin request waits for a quorum before its 503.
const AdminTimeout = 15 * time.Second

// SelectControllerCaller returns the caller for a controller RPC. Only a change carries the identity of its admin
// request, because the controller need not store the outcome of a read.
func (c *Clients) SelectControllerCaller(isChange bool) transport.Caller {
	if isChange {
		return transport.ForwardRequestIdentity(c.Controller)
	}
	return c.Controller
}
