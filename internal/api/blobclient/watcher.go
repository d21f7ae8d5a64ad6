package blobclient

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	pollInterval = time.Second
	// storagePollInterval is long because heartbeat replies announce changes.
	storagePollInterval = time.Minute
	minFetchInterval    = 20 * time.Millisecond
	fetchTimeout        = 30 * time.Second
	// refreshInterval is the time between the fetches of WaitForMap.
	refreshInterval = 100 * time.Millisecond
)

// Watcher keeps a node's map of volumes current. The map stays usable while the
// controller is unreachable. It is safe for concurrent use.
type Watcher struct {
	endpoint        *transport.Endpoint
	controller      transport.Caller
	logger          *slog.Logger
	current         atomic.Pointer[publishedMap]
	refreshRequests chan struct{}
	// areDisksFull is from the latest blobapi.Update.
	areDisksFull atomic.Bool
}

type publishedMap struct {
	*blobapi.Map
	// fetchedAt is the start of the last fetch that returned or confirmed the map.
	fetchedAt time.Time
	// replaced is closed by the next such fetch.
	replaced chan struct{}
}

// NewWatcher returns a watcher whose map is empty until Run has fetched one.
func NewWatcher(endpoint *transport.Endpoint, controller transport.Caller, logger *slog.Logger) *Watcher {
	w := &Watcher{endpoint: endpoint, controller: controller, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), refreshRequests: make(chan struct{}, 1)}
	w.current.Store(&publishedMap{Map: new(blobapi.Map), replaced: make(chan struct{})})
	return w
}

// GetMap returns the current map with one atomic load.
func (w *Watcher) GetMap() *blobapi.Map { return w.current.Load().Map }

// RequestRefresh has the watcher fetch changes soon. It never blocks.
func (w *Watcher) RequestRefresh() {
	select {
	case w.refreshRequests <- struct{}{}:
	default:
	}
}

// WaitForMap returns the first map for which isAcceptable is true, and fetches changes
// frequently until then. After timeout it returns the current map and wire.ErrUnavailable.
func (w *Watcher) WaitForMap(ctx context.Context, timeout time.Duration, isAcceptable func(*blobapi.Map) bool) (*blobapi.Map, error) {
	current := w.current.Load()
	if isAcceptable(current.Map) {
		return current.Map, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; !isAcceptable(current.Map); current = w.current.Load() {
		w.RequestRefresh()
		select {
		case <-current.replaced:
		case <-time.After(refreshInterval):
		case <-ctx.Done():
			return current.Map, fmt.Errorf("a newer map of volumes is %w: %w", wire.ErrUnavailable, ctx.Err())
		}
	}
	return current.Map, nil
}

// RefreshMap waits at most timeout for a fetch that starts after the call.
func (w *Watcher) RefreshMap(ctx context.Context, timeout time.Duration) error {
	calledAt := time.Now()
	_, err := w.WaitForMap(ctx, timeout, func(*blobapi.Map) bool { return w.current.Load().fetchedAt.After(calledAt) })
	return err
}

// Run fetches changes until ctx ends. The cluster must be at wire.ClusterVersion2.
func (w *Watcher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		interval := pollInterval
		if err := w.fetchUpdates(ctx); err != nil {
			w.logger.Debug("fetching the map of volumes failed", "error", err)
		} else if w.endpoint.Role() == wire.RoleStorage {
			interval = storagePollInterval
		}
		_ = wait.Sleep(ctx, minFetchInterval)
		select {
		case <-w.refreshRequests:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

// fetchUpdates publishes a map only after its last page, because an earlier page
// lacks the volumes that changed most recently.
func (w *Watcher) fetchUpdates(ctx context.Context) error {
	previous := w.current.Load()
	next, startedAt := previous.Map, time.Now()
	for hasMore := true; hasMore; {
		callContext, cancel := context.WithTimeout(ctx, fetchTimeout)
		update, err := transport.CallJSON[blobapi.Update](callContext, w.controller, transport.LaneControl, blobapi.MethodFetchVolumes, next.Version)
		cancel()
		if err != nil {
			return err
		}
		w.areDisksFull.Store(update.AreDisksFull)
		if next.Version.Covers(update.Version) {
			// A deposed leader may answer with an older state, which cannot complete a map.
			next = previous.Map
			break
		}
		for _, node := range update.Nodes {
			w.endpoint.SetPeer(transport.PeerInfo{ID: node.ID(), Role: node.Role, Address: node.Address})
		}
		next, hasMore = next.ApplyUpdate(&update), update.HasMore
	}
	w.current.Store(&publishedMap{Map: next, fetchedAt: startedAt, replaced: make(chan struct{})})
	close(previous.replaced)
	return nil
}
