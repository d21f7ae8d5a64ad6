package transport

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

// MethodProbe carries the probes of peerhealth.Monitor. Release 0.5.0 serves it only between storage nodes.
const MethodProbe = wire.AgentMethodBase

// GetMonitor returns the monitor that holds this process's knowledge of the health of all nodes.
func (e *Endpoint) GetMonitor() *peerhealth.Monitor { return e.monitor }

// GetHealth returns the monitor's entry for node.
func (e *Endpoint) GetHealth(node wire.NodeID) *peerhealth.Peer { return e.monitor.GetPeer(node) }

// WatchKeyNodes has the monitor probe the key nodes in the directory.
func (e *Endpoint) WatchKeyNodes() {
	e.monitor.Watch(wire.RoleKey, func() (nodes []wire.NodeID) {
		for _, peer := range e.ListPeers(wire.RoleKey) {
			nodes = append(nodes, peer.ID)
		}
		return nodes
	})
}

func (e *Endpoint) startMonitor() {
	e.monitor = peerhealth.NewMonitor(peerhealth.MonitorConfig{
		Self:           e.ID(),
		Role:           e.Role(),
		SendProbe:      e.sendProbe,
		StartGoroutine: func(task func(context.Context)) { e.startGoroutine(func() { task(e.ctx) }) },
		Logger:         e.config.Logger,
	})
	e.HandleInline(MethodProbe, wire.AllRoles, func(request Request) {
		request.Reply(e.monitor.AnswerProbe(request.Peer.ID, request.Peer.Role, request.Payload))
	})
}

// sendProbe uses the connection of a gateway's small requests. That needs no further
// connection, and a probe then waits for lost packets as often as those requests do.
func (e *Endpoint) sendProbe(ctx context.Context, node wire.NodeID, payload []byte) ([]byte, error) {
	lane := LaneControl
	if peer, _ := e.GetPeer(node); peer.Role == wire.RoleStorage && e.Role() == wire.RoleGateway {
		lane = LaneDefault
	}
	reply, err := e.Call(ctx, node, lane, MethodProbe, payload)
	if wire.IsRemoteError(err) {
		return nil, nil
	}
	return reply, err
}
