package storageclient

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// observerTimeout bounds CollectObservedEntries.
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

// ObserverQuery asks the gateways on behalf of a storage node. It is safe for concurrent use.
type ObserverQuery struct {
	Endpoint   *transport.Endpoint
	Controller GatewayLister
	// silentSince maps the wire.NodeID of a gateway to the time.Time at which the wait for it timed out.
	silentSince sync.Map
}

// CollectObservedEntries returns, for each of partitions, the entry of each gateway that answers within 30 s.
// It does not wait for a gateway whose host refuses connections, since a process that has ended knows no entry.
func (q *ObserverQuery) CollectObservedEntries(ctx context.Context, partitions []wire.PartitionID) map[wire.PartitionID][]storageapi.CommittedEntry {
	ctx, cancel := context.WithTimeout(ctx, observerTimeout)
	defer cancel()
	gateways, err := q.Controller.ListGateways(ctx)
	for attempt := 0; err != nil && retryBackoff.Sleep(ctx, attempt) == nil; attempt++ {
		gateways, err = q.Controller.ListGateways(ctx)
	}
	var request []byte
	for _, partition := range partitions {
		request = storageapi.AppendPartition(request, partition)
	}
	replies := make([][]byte, len(gateways))
	var calls sync.WaitGroup
	for index, gateway := range gateways {
		calls.Go(func() { replies[index] = q.callGateway(ctx, gateway, request) })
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

// callGateway returns nil if gateway does not answer.
func (q *ObserverQuery) callGateway(ctx context.Context, gateway placement.Gateway, request []byte) []byte {
	id := gateway.ID()
	silentSince, wasSilent := q.silentSince.Load(id)
	isDown := gateway.IsDown || wasSilent && time.Since(silentSince.(time.Time)) < silentObserverLifetime
	if isDown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, downObserverTimeout)
		defer cancel()
	}
	q.Endpoint.SetPeer(transport.PeerInfo{ID: id, Role: wire.RoleGateway, Address: gateway.Address})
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
