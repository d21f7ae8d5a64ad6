package multiraft

import (
	"errors"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	methodMessage = wire.RaftMethodBase + iota
	methodPing
	methodPong
	methodOfferSnapshot
	methodSnapshotChunk
	methodConfirmationQuery
	methodConfirmationAnswer
	methodRelayedConfirmation
	methodFetchEntries
	methodEnd
)

// registerHandlers admits only peers of this node's role, so a storage node
// cannot take part in the groups of key nodes.
func (h *Host) registerHandlers() {
	endpoint := h.config.Endpoint
	role := endpoint.Role()
	endpoint.HandleInline(methodMessage, role, h.handleMessage)
	endpoint.HandleInline(methodConfirmationQuery, role, h.confirmer.handleQueries)
	endpoint.HandleInline(methodConfirmationAnswer, role, h.confirmer.handleAnswers)
	endpoint.HandleInline(methodRelayedConfirmation, role, h.handleRelayedConfirmation)
	endpoint.HandleInline(methodPong, role, func(request transport.Request) { h.handleStamp(request, false) })
	endpoint.HandleInline(methodPing, role, func(request transport.Request) { h.handleStamp(request, true) })
	transport.HandleJSON(endpoint, methodOfferSnapshot, role, h.handleSnapshotOffer)
	endpoint.Handle(methodFetchEntries, role, h.handleEntryQuery)
	endpoint.Handle(methodSnapshotChunk, role, h.handleSnapshotChunk)
}

func (h *Host) removeHandlers() {
	for method := methodMessage; method < methodEnd; method++ {
		h.config.Endpoint.RemoveHandler(method)
	}
	// A restarted replica waits longer for a silent voter than for an absent one.
	endpoint := h.config.Endpoint
	endpoint.HandleInline(methodMessage, endpoint.Role(), func(request transport.Request) {
		m, err := core.DecodeMessage(request.Payload, request.Peer.ID, endpoint.ID())
		reply, _ := m.NewAbsentReply()
		if err == nil && m.Kind == core.KindProbe && m.HasFlag(core.FlagFirstProbe) {
			_ = endpoint.Send(request.Peer.ID, selectLane(&reply), methodMessage, core.AppendMessage(nil, &reply)) // The wait has a timeout.
		}
	})
}

// sendMessage leaves it to flushGroup, which may be nil, to batch the frames for one peer.
func (h *Host) sendMessage(flushGroup *transport.FlushGroup, m *core.Message) {
	node := wire.ReplicaID(m.To).Node()
	if node == h.nodeID {
		return // The recipient is another generation of this node.
	}
	if m.ExpectsAnswer() {
		h.detector.MarkAwaited(node)
	}
	if h.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6 {
		m.Stamp = h.getLink(node).Load().Outgoing
	}
	buffer := bufferPool.Get().(*[]byte)
	*buffer = core.AppendMessage((*buffer)[:0], m)
	h.sendPayload(flushGroup, node, selectLane(m), methodMessage, *buffer)
	bufferPool.Put(buffer)
}

func (h *Host) sendPayload(flushGroup *transport.FlushGroup, node wire.NodeID, lane transport.Lane, method wire.Method, payload []byte) {
	if err := h.config.Endpoint.SendInGroup(flushGroup, node, lane, method, payload); errors.Is(err, wire.ErrUnavailable) {
		h.detector.MarkDisconnected(node)
	}
}

// selectLane keeps the heartbeats, votes and acknowledgments of the key nodes'
// groups from waiting behind entries of several MiB. Partitions use one lane, so
// that their messages share packets.
func selectLane(m *core.Message) transport.Lane {
	if core.IsPartition(m.Group) || m.Kind == core.KindRaft && m.Type == raftpb.MsgApp {
		return transport.LaneDefault
	}
	return transport.LaneControl
}

func (h *Host) handleMessage(request transport.Request) {
	m, err := core.DecodeMessage(request.Payload, request.Peer.ID, h.nodeID)
	if err != nil {
		h.config.Logger.Warn("malformed raft message", "peer", request.Peer.ID.String(), "error", err)
		return
	}
	h.detector.MarkHeard(request.Peer.ID)
	if !h.observeStamp(request.Peer.ID, m.Stamp) {
		h.sendStamp(request.Peer.ID, methodPong)
		h.detector.RecordInstance(request.Peer.ID, m.Stamp.InstanceID)
	}
	if m.IndicatesUse() {
		h.detector.MarkUsed(request.Peer.ID)
	}
	isDelivered, running := h.deliverMessage(request.Peer.ID, &m)
	if isDelivered {
		return
	}
	if reply, isExpected := m.NewAbsentReply(); isExpected {
		reply.SetFlag(core.FlagReplaced, running > wire.ReplicaID(m.To))
		h.sendMessage(nil, &reply)
	}
}

// sendStamp is independent of the cluster version, because earlier releases read only Stamp.InstanceID.
func (h *Host) sendStamp(node wire.NodeID, method wire.Method) {
	// A lost ping is repeated until the peer is heard.
	_ = h.config.Endpoint.Send(node, transport.LaneControl, method, h.getLink(node).Load().Outgoing.Append(nil))
}

// handleStamp serves a ping or a pong.
func (h *Host) handleStamp(request transport.Request, isPing bool) {
	node, decoder := request.Peer.ID, wire.NewDecoder(request.Payload)
	stamp := core.DecodeStamp(decoder)
	if isOutdated := decoder.Err() == nil && !h.observeStamp(node, stamp); isOutdated || isPing {
		h.sendStamp(node, methodPong)
	}
	h.detector.MarkHeard(node)
	h.detector.RecordInstance(node, stamp.InstanceID)
}

func (h *Host) observePeerChange(node wire.NodeID) {
	isReachable := h.detector.IsReachable(node)
	h.config.Logger.Info("raft peer changed", "peer", node.String(), "is_reachable", isReachable)
	h.updateAbsence(node, isReachable, "")
	task := func(r *core.Replica) { r.ObservePeerChange(node) }
	h.visitGroups(func(group *Group) { group.enqueueTask(task) })
}

// bufferPool holds scratch space for encoding messages.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}
