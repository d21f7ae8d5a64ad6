package storageclient

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// gatewayListTimeout bounds the wait for a newer list of the gateways.
	gatewayListTimeout = 2 * time.Second
	// observerTimeout bounds the wait for a gateway's answer.
	observerTimeout = 30 * time.Second
	// downObserverTimeout replaces it for a gateway that is down.
	downObserverTimeout = time.Second
	// silentObserverLifetime is how long a gateway that did not answer within observerTimeout counts as down, so that
	// the replicas of one node do not wait for it one after the other.
	silentObserverLifetime = time.Minute
)

// GatewayLister is placement.Client.
type GatewayLister interface {
	ListGateways(ctx context.Context) ([]placement.Gateway, error)
}

// ObserverQuery asks the gateways and key nodes on behalf of a storage node. It is safe for concurrent use.
type ObserverQuery struct {
	Endpoint   *transport.Endpoint
	Controller GatewayLister
	// silentSince maps the wire.NodeID of a gateway to the time.Time at which the wait for it timed out.
	silentSince sync.Map
	// gateways is nil until the controller has answered.
	gateways atomic.Pointer[[]placement.Gateway]
}

// CollectObservedEntries returns, for each of partitions, the entry of each gateway that answers within 30 s, and of each
// key node that answers within 1 s: a partition can fetch lost fences and holds again.
// It does not wait for a node whose host refuses connections, since a process that has ended knows no entry.
// Its first call waits for the controller's list of the gateways. The result is incomplete if ctx has ended.
func (q *ObserverQuery) CollectObservedEntries(ctx context.Context, partitions []wire.PartitionID) map[wire.PartitionID][]storageapi.CommittedEntry {
	gateways := q.listGateways(ctx)
	ctx, cancel := context.WithTimeout(ctx, observerTimeout)
	defer cancel()
	var request []byte
	for _, partition := range partitions {
		request = storageapi.AppendPartition(request, partition)
	}
	var keyNodes []transport.PeerInfo
	if q.Endpoint.GetClusterVersion() >= wire.ClusterVersion6 {
		keyNodes = q.Endpoint.ListPeers(wire.RoleKey)
	}
	replies := make([][]byte, len(gateways)+len(keyNodes))
	var calls sync.WaitGroup
	for index, keyNode := range keyNodes {
		calls.Go(func() { replies[len(gateways)+index] = q.callObserver(ctx, keyNode.ID, true, request) })
	}
	for index, gateway := range gateways {
		q.Endpoint.SetPeer(transport.PeerInfo{ID: gateway.ID(), Role: wire.RoleGateway, Address: gateway.Address})
		calls.Go(func() { replies[index] = q.callObserver(ctx, gateway.ID(), gateway.IsDown, request) })
	}
	calls.Wait()

	entries := make(map[wire.PartitionID][]storageapi.CommittedEntry)
	for _, reply := range replies {
		decoder := wire.NewDecoder(reply)
		for _, partition := range partitions {
			if entry := storageapi.DecodeCommittedEntry(decoder); entry.Index != 0 && decoder.Err() == nil {
				entries[partition] = append(entries[partition], entry)
			}
		}
	}
	return entries
}

// listGateways falls back to the previous list after gatewayListTimeout. Without one, it retries until ctx ends.
func (q *ObserverQuery) listGateways(ctx context.Context) []placement.Gateway {
	previous := q.gateways.Load()
	if previous != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, gatewayListTimeout)
		defer cancel()
	}
	for attempt := 0; ; attempt++ {
		callContext, cancel := context.WithTimeout(ctx, observerTimeout)
		gateways, err := q.Controller.ListGateways(callContext)
		if cancel(); err == nil {
			q.gateways.Store(&gateways)
			return gateways
		}
		if retryBackoff.Sleep(ctx, attempt) != nil {
			return *cmp.Or(previous, new([]placement.Gateway))
		}
	}
}

// callObserver returns nil if the node does not answer.
func (q *ObserverQuery) callObserver(ctx context.Context, id wire.NodeID, hasShortTimeout bool, request []byte) []byte {
	silentSince, wasSilent := q.silentSince.Load(id)
	isDown := hasShortTimeout || wasSilent && time.Since(silentSince.(time.Time)) < silentObserverLifetime
	if isDown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, downObserverTimeout)
		defer cancel()
	}
	for attempt := 0; ; attempt++ {
		reply, err := q.Endpoint.Call(ctx, id, transport.LaneControl, storageapi.MethodListObservedEntries, request)
		if err == nil || !wire.IsTransient(err) || q.Endpoint.GetHealth(id).IsStopped(time.Now()) {
			return reply
		}
		if retryBackoff.Sleep(ctx, attempt) != nil {
			break
		}
	}
	if !isDown {
		q.silentSince.Store(id, time.Now())
	}
	return nil
}
