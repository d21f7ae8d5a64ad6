package multiraft

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
)

// getLink returns the slot of the host's link to node.
func (h *Host) getLink(node wire.NodeID) *atomic.Pointer[core.Link] {
	slot, exists := h.links.Load(node)
	if !exists {
		created := new(atomic.Pointer[core.Link])
		created.Store(new(core.NewLink(h.instanceID, rand.Uint32())))
		slot, _ = h.links.LoadOrStore(node, created)
	}
	return slot.(*atomic.Pointer[core.Link])
}

// observeStamp reports whether stamp is current. If not, the caller must send node a pong, which has the host's stamp.
func (h *Host) observeStamp(node wire.NodeID, stamp core.Stamp) (isCurrent bool) {
	for slot := h.getLink(node); ; {
		previous := slot.Load()
		if link := previous.ObserveStamp(stamp); link == *previous || slot.CompareAndSwap(previous, new(link)) {
			return link.IsCurrent(stamp)
		}
	}
}

// IsCurrent runs on the group's worker, so no message of an earlier start follows an answer to a later one.
func (e groupEnvironment) IsCurrent(node wire.NodeID, stamp core.Stamp) bool {
	return stamp.InstanceID == 0 || e.host.getLink(node).Load().IsCurrent(stamp)
}
