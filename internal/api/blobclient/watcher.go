package blobclient

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	minFetchInterval = 20 * time.Millisecond
	fetchTimeout     = 30 * time.Second
	// refreshInterval is the time between the fetches of WaitForMap.
	refreshInterval = 100 * time.Millisecond
)

// Watcher keeps a node's map of volumes current. The map stays usable while the
// controller is unreachable. It is safe for concurrent use.
type Watcher struct {
	endpoint   *transport.Endpoint
	controller transport.Caller
	logger     *slog.Logger
	poller     *placement.Poller[fetchedMap]
	// areDisksFull is from the latest blobapi.Update.
	areDisksFull atomic.Bool
}

type fetchedMap struct {
	*blobapi.Map
	// fetchedAt is the start of the last fetch that returned or confirmed the map.
	fetchedAt time.Time
}

// NewWatcher returns a watcher whose map is empty until Run has fetched one.
func NewWatcher(endpoint *transport.Endpoint, controller transport.Caller, logger *slog.Logger) *Watcher {
	return &Watcher{
		endpoint: endpoint, controller: controller, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)),
		poller: placement.NewPoller(fetchedMap{Map: new(blobapi.Map)}),
	}
}

// GetMap returns the current map with one atomic load.
func (w *Watcher) GetMap() *blobapi.Map { return w.poller.GetValue().Map }

// RequestRefresh has the watcher fetch changes soon. It never blocks.
func (w *Watcher) RequestRefresh() { w.poller.RequestRefresh() }

// WaitForMap returns the first map for which isAcceptable is true, and fetches changes
// frequently until then. After timeout it returns the current map and wire.ErrUnavailable.
func (w *Watcher) WaitForMap(ctx context.Context, timeout time.Duration, isAcceptable func(*blobapi.Map) bool) (*blobapi.Map, error) {
	return w.waitForFetch(ctx, timeout, func(fetched fetchedMap) bool { return isAcceptable(fetched.Map) })
}

func (w *Watcher) waitForFetch(ctx context.Context, timeout time.Duration, isAcceptable func(fetchedMap) bool) (*blobapi.Map, error) {
	if current := w.poller.GetValue(); isAcceptable(current) {
		return current.Map, nil // The common case allocates no timer.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current, err := w.poller.WaitForValue(ctx, refreshInterval, isAcceptable)
	if err != nil {
		return w.GetMap(), fmt.Errorf("a newer map of volumes is %w: %w", wire.ErrUnavailable, err)
	}
	return current.Map, nil
}

// RefreshMap waits at most timeout for a fetch that starts after the call.
func (w *Watcher) RefreshMap(ctx context.Context, timeout time.Duration) error {
	calledAt := time.Now()
	_, err := w.waitForFetch(ctx, timeout, func(fetched fetchedMap) bool { return fetched.fetchedAt.After(calledAt) })
	return err
}

// Run fetches changes until ctx ends. The cluster must be at wire.ClusterVersion2.
func (w *Watcher) Run(ctx context.Context) {
	w.poller.Run(ctx, w.endpoint.Role(), minFetchInterval, w.logger.With("map", "volumes"), w.fetchUpdates)
}

// fetchUpdates publishes a map only after its last page, because an earlier page
// lacks the volumes that changed most recently.
func (w *Watcher) fetchUpdates(ctx context.Context) error {
	previous := w.poller.GetValue()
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
	w.poller.Publish(fetchedMap{Map: next, fetchedAt: startedAt})
	return nil
}
