package blobtest

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// controller runs the controller's volume logic without Raft.
type controller struct {
	leader atomic.Pointer[volumes.Leader]

	mutex    sync.Mutex
	cluster  volumes.Cluster
	logIndex uint64
}

// reset discards the volumes and disks, as a disaster recovery does.
func (c *controller) reset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cluster.MayLackDisks = c.cluster.State != nil
	c.cluster.State, c.cluster.Version.HistoryID, c.cluster.ListeningSince = new(volumes.State), rand.Uint64()|1, time.Now()
	c.leader.Store(volumes.NewLeader(c))
}

func (c *controller) serve(endpoint *transport.Endpoint) {
	transport.HandleJSON(endpoint, blobapi.MethodFetchVolumes, wire.AllRoles, func(_ context.Context, _ transport.Peer, since placement.Version) (blobapi.Update, error) {
		update := c.leader.Load().BuildUpdate(since)
		update.Nodes = nil // The test network maintains the addresses.
		return update, nil
	})
	transport.HandleJSON(endpoint, blobapi.MethodRegisterDisk, wire.RoleStorage,
		func(ctx context.Context, peer transport.Peer, request blobapi.DiskRegistration) (placement.Version, error) {
			return c.leader.Load().RegisterDisk(ctx, peer.ID, request)
		})
	transport.HandleJSON(endpoint, blobapi.MethodHeartbeat, wire.RoleStorage,
		func(_ context.Context, peer transport.Peer, heartbeat blobapi.Heartbeat) (blobapi.HeartbeatReply, error) {
			return c.leader.Load().ReceiveHeartbeat(peer.ID, &heartbeat)
		})
}

func (c *controller) changeNode(id wire.NodeID, modify func(*volumes.Node)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.logIndex++
	node := c.cluster.Nodes[id]
	modify(&node)
	node.ModifiedIndex, c.cluster.Version.Index = c.logIndex, c.logIndex
	c.cluster.Nodes[id] = node
}

// GetVolumeState implements volumes.Host.
func (c *controller) GetVolumeState() (*volumes.State, placement.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cluster.State, c.cluster.Version
}

// DescribeCluster implements volumes.Host.
func (c *controller) DescribeCluster() *volumes.Cluster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cluster := c.cluster
	cluster.Nodes = maps.Clone(cluster.Nodes)
	return &cluster
}

// ProposeVolumeCommand implements volumes.Host.
func (c *controller) ProposeVolumeCommand(_ context.Context, command *volumes.Command) (refusal error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.logIndex++
	c.cluster.State, refusal = c.cluster.State.Apply(c.logIndex, command)
	c.cluster.Version.Index = max(c.cluster.Version.Index, c.cluster.State.Index)
	return refusal
}
