package controller

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// gatewayDownTimeout exceeds a key lease, without which a gateway acknowledges no write.
const gatewayDownTimeout = 35 * time.Second

// listGateways serves placement.MethodListGateways.
func (l *leader) listGateways(ctx context.Context, _ transport.Peer, _ struct{}) (gateways []placement.Gateway, _ error) {
	if _, err := l.group.ReadIndexAndWait(ctx); err != nil {
		return nil, err
	}
	contacts, now := l.heartbeats.copyHeartbeats(), time.Now()
	listeningDuration := now.Sub(l.heartbeats.getListeningSince(now))
	l.machine.read(func() {
		for id, node := range l.machine.topology.Nodes {
			if node.Role == wire.RoleGateway && !node.IsRemoved {
				silence := min(now.Sub(contacts[id].receivedAt), listeningDuration)
				gateways = append(gateways, placement.Gateway{Node: node.Node, IsDown: silence > gatewayDownTimeout})
			}
		}
	})
	return gateways, nil
}
