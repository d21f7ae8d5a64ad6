package agent

import (
	"slices"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
)

// nodeHealth tells the process's peerhealth.Monitor about an open store: its disk, and the nodes that share its partitions.
type nodeHealth struct {
	endpoint *transport.Endpoint
	peers    atomic.Pointer[[]wire.NodeID]
}

func startNodeHealth(endpoint *transport.Endpoint, server *partition.Server, disk *diskprobe.Monitor) *nodeHealth {
	h := &nodeHealth{endpoint: endpoint}
	h.setPeers(nil)
	endpoint.GetMonitor().SetDiskReporter(func() peerhealth.DiskState {
		if disk.GetHealth().Problem != "" {
			return max(server.GetDiskState(), peerhealth.DiskUnusable)
		}
		return server.GetDiskState()
	})
	endpoint.GetMonitor().Watch(wire.RoleStorage, h.listPeers)
	return h
}

func (h *nodeHealth) stop() {
	h.endpoint.GetMonitor().SetDiskReporter(nil)
	h.setPeers(nil)
}

// setPeers takes ownership of nodes, which may repeat and may include this node.
func (h *nodeHealth) setPeers(nodes []wire.NodeID) {
	slices.Sort(nodes)
	h.peers.Store(new(slices.DeleteFunc(slices.Compact(nodes), func(node wire.NodeID) bool { return node == h.endpoint.ID() })))
}

func (h *nodeHealth) listPeers() []wire.NodeID { return *h.peers.Load() }
