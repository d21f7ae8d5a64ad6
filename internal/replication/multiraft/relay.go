package multiraft

import (
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// A client that is far from the leader and near a follower can save the round trip of a confirmation:
//
//  1. After its reads have begun, it draws a random token, and sends it both to the follower and with the reads.
//  2. The follower tells its leader the token and its term.
//  3. The leader counts that like an answer to its own query. The token proves that the follower was in that
//     term after the reads began, so no clock is involved.
//
// The leader still sends its own query, so a lost relay costs only time. See journal/waits-between-machines.md.

// relaySlotCount bounds the tokens that a host remembers. A token replaces any earlier one in its slot.
const relaySlotCount = 4096

// relayKey identifies a token within its group and term.
type relayKey struct {
	token, term uint64
	group       wire.GroupID
}

// relaySlot holds whichever of a read and its relayed confirmation has arrived first.
type relaySlot struct {
	key   relayKey
	read  *relayedRead
	voter wire.ReplicaID
}

// relayTable matches reads with relayed confirmations.
type relayTable struct {
	mutex sync.Mutex
	slots map[uint64]relaySlot
}

// relayedRead passes on the first of the relayed confirmation and the outcome of the leader's own round.
type relayedRead struct {
	ParallelRead
	group     *Group
	key       relayKey
	isSettled atomic.Bool
}

// ObserveConfirmation receives the outcome of the leader's own round.
func (r *relayedRead) ObserveConfirmation(isConfirmed bool) {
	r.group.host.relays.removeRead(r)
	r.settle(isConfirmed)
}

func (r *relayedRead) settle(isConfirmed bool) (isFirst bool) {
	if r.isSettled.Swap(true) {
		return false
	}
	r.ParallelRead.ObserveConfirmation(isConfirmed)
	return true
}

// addPart takes a slot with either read or voter, and confirms the read once both are known.
func (t *relayTable) addPart(part relaySlot) {
	t.mutex.Lock()
	if t.slots == nil {
		t.slots = map[uint64]relaySlot{}
	}
	index := part.key.token % relaySlotCount
	if earlier := t.slots[index]; earlier.key == part.key && part.read == nil {
		part.read = earlier.read
	} else if earlier.key == part.key {
		part.voter = earlier.voter
	}
	t.slots[index] = part
	t.mutex.Unlock()
	if part.read == nil || part.voter == 0 {
		return
	}
	state := part.read.group.getTermState()
	isConfirmed := state.Term == part.key.term && state.IsServing() && state.IsConfirmedBy([]wire.ReplicaID{part.voter})
	if isConfirmed && part.read.settle(true) {
		part.read.group.host.metrics.relayedReads.Inc()
	}
}

func (t *relayTable) removeRead(read *relayedRead) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := read.key.token % relaySlotCount; t.slots[index].read == read {
		delete(t.slots, index)
	}
}

// RelayConfirmation tells the replica's leader that it still follows it after a client has drawn token.
// It needs wire.ClusterVersion5.
func (g *Group) RelayConfirmation(token uint64) {
	state := g.getTermState()
	leader := state.GetLeaderNode()
	if leader == 0 || leader == g.host.nodeID {
		return
	}
	payload := wire.AppendUint64(make([]byte, 0, 32), token)
	for _, field := range [...]uint64{state.Term, uint64(g.id), uint64(g.replicaID.Generation())} {
		payload = wire.AppendUvarint(payload, field)
	}
	g.host.sendPayload(g.host.rounds.getReplyGroup(), leader, transport.LaneDefault, methodRelayedConfirmation, payload)
}

func (h *Host) handleRelayedConfirmation(request transport.Request) {
	decoder := wire.NewDecoder(request.Payload)
	key := relayKey{token: decoder.Uint64(), term: decoder.Uvarint(), group: wire.GroupID(decoder.Uvarint())}
	if generation := decoder.Uvarint(); decoder.Finish() == nil && generation <= wire.MaxGeneration {
		h.relays.addPart(relaySlot{key: key, voter: wire.NewReplicaID(request.Peer.ID, uint32(generation))})
	}
}
