package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// omitDisksUnreachableFromGateways removes from o.probedDisks the disks of each node that a ready gateway, which is not
// in stopping, cannot reach. It must precede o.assessVolumes. It describes one such link, or returns "".
func (l *leader) omitDisksUnreachableFromGateways(ctx context.Context, o *observation, stopping []wire.NodeID) (description string) {
	ctx, cancel := context.WithTimeout(ctx, 2*placement.DialTimeout)
	defer cancel()
	var blobNodes []wire.NodeID
	for id, disks := range o.probedDisks {
		if len(disks) > 0 {
			blobNodes = append(blobNodes, id)
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for id, gateway := range o.Records.Nodes {
		if gateway.Role != wire.RoleGateway || !o.isStayingUp(id, stopping) || o.heartbeats[id].IsUnready {
			continue
		}
		l.config.Endpoint.SetPeer(transport.PeerInfo{ID: id, Role: gateway.Role, Address: gateway.Address})
		calls.Go(func() {
			// A gateway that does not answer names no node.
			unreachable, _ := transport.CallJSON[[]wire.NodeID](ctx, l.config.Endpoint.To(id), transport.LaneControl, blobapi.MethodListUnreachableNodes, blobNodes)
			mutex.Lock()
			defer mutex.Unlock()
			for _, node := range unreachable {
				if slices.Contains(blobNodes, node) && !slices.Contains(stopping, node) {
					o.probedDisks[node], description = nil, fmt.Sprintf("gateway %q cannot reach node %q", gateway.Name, o.Records.Nodes[node].Name)
				}
			}
		})
	}
	calls.Wait()
	return description
}
