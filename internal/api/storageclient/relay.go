package storageclient

import (
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// relayTokenBytes precede the header of each batch of reads, and are sent only with MethodGetWithToken.
	relayTokenBytes = 8
	// A relay costs two more messages. It is sent if the leader's round trip exceeds
	// twice that of a follower by minRelayGain, which means that they are in different sites.
	minRelayGain = 8 * time.Millisecond
)

// findNearFollower returns zero unless a follower is much nearer than leader.
func (r *route) findNearFollower(leader wire.NodeID, now time.Time) wire.NodeID {
	endpoint := r.client.endpoint
	maxRoundTrip := (endpoint.GetHealth(leader).GetRoundTripTime(now) - minRelayGain) / 2
	if maxRoundTrip <= 0 || endpoint.Role() != wire.RoleGateway || r.client.placement.GetClusterVersion() < wire.ClusterVersion5 {
		return 0
	}
	for _, node := range r.listNodes() {
		if roundTrip := endpoint.GetHealth(node).GetRoundTripTime(now); roundTrip > 0 && roundTrip <= maxRoundTrip {
			return node
		}
	}
	return 0
}

// requestRelay has a near follower confirm a distant leader while call is on its way. It changes call, a batch of reads
// in payload, to MethodGetWithToken. The token must be new, because it proves that the confirmation follows the reads' start.
func (r *route) requestRelay(group *transport.FlushGroup, call *leaderCall, payload []byte) {
	follower := r.findNearFollower(call.node, call.startedAt)
	if follower == 0 {
		return
	}
	header := wire.AppendUint64(storageapi.AppendPartition(payload[:0], r.partition), rand.Uint64())
	call.method, call.payload = storageapi.MethodGetWithToken, payload
	// The leader's own query makes up for a lost message.
	_ = r.client.endpoint.SendInGroup(group, follower, transport.LaneDefault, storageapi.MethodRelayConfirmation, header)
}
