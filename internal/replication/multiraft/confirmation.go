package multiraft

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// confirmationTimeoutTicks is the age at which a round fails its remaining reads. They then
// use ReadIndex, which repeats lost messages and lets a deposed leader step down.
const confirmationTimeoutTicks = 5

// groupConfirmation is the part of a round that concerns one group.
type groupConfirmation struct {
	state core.TermState
	// reads is nil once they have been answered.
	reads            []pendingRead
	confirmingVoters []wire.ReplicaID
	voterBuffer      [2]wire.ReplicaID
	unansweredCount  int
}

// confirmationQuery asks one voter whether it follows this node in the group's term.
type confirmationQuery struct {
	*groupConfirmation
	group wire.GroupID
	voter wire.ReplicaID
}

// confirmationRound confirms the leadership of many groups with one message to each peer.
type confirmationRound struct {
	// queries holds the unanswered queries for each peer.
	queries  map[wire.NodeID][]confirmationQuery
	ageTicks int
}

// confirmer runs a host's confirmation rounds, of which any number may be in flight.
type confirmer struct {
	host *Host

	mutex sync.Mutex
	// lastRoundID starts at a random value, so no answer to an earlier process matches a round.
	lastRoundID uint64
	rounds      map[uint64]*confirmationRound
	isClosed    bool
}

func newConfirmer(host *Host) *confirmer {
	return &confirmer{host: host, lastRoundID: rand.Uint64(), rounds: map[uint64]*confirmationRound{}}
}

// readOutcomes collects answers, which are delivered without a lock.
type readOutcomes struct{ settled []settledReads }

// settledReads are the reads of one group. Those that began in confirmedTerm are confirmed, which is none if that is zero.
type settledReads struct {
	reads         []pendingRead
	confirmedTerm uint64
}

// settleGroup takes the reads of group if their outcome is certain.
func (o *readOutcomes) settleGroup(group *groupConfirmation) {
	isConfirmed := group.state.IsConfirmedBy(group.confirmingVoters)
	if group.reads == nil || !isConfirmed && group.unansweredCount > 0 {
		return
	}
	settled := settledReads{reads: group.reads}
	if isConfirmed {
		settled.confirmedTerm = group.state.Term
	}
	o.settled, group.reads = append(o.settled, settled), nil
}

// recordAnswers takes one byte for each query, which is 1 for a confirmation. Missing ones count as 0.
func (o *readOutcomes) recordAnswers(queries []confirmationQuery, answers []byte) {
	for index, query := range queries {
		query.unansweredCount--
		if index < len(answers) && answers[index] == 1 && query.reads != nil {
			query.confirmingVoters = append(query.confirmingVoters, query.voter)
		}
		o.settleGroup(query.groupConfirmation)
	}
}

func (o *readOutcomes) deliverOutcomes() {
	for _, settled := range o.settled {
		for _, read := range settled.reads {
			read.ObserveConfirmation(read.term == settled.confirmedTerm)
		}
	}
}

// startRound requires that all of reads have begun. It takes over the slice. flushGroup may be nil.
func (c *confirmer) startRound(flushGroup *transport.FlushGroup, reads []pendingRead) {
	if len(reads) == 0 {
		return
	}
	slices.SortFunc(reads, func(a, b pendingRead) int { return cmp.Compare(a.group.id, b.group.id) })
	var outcomes readOutcomes
	defer outcomes.deliverOutcomes()
	round := &confirmationRound{queries: map[wire.NodeID][]confirmationQuery{}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(reads) > 0 {
		group, count := reads[0].group, 1
		for count < len(reads) && reads[count].group == group {
			count++
		}
		confirmation := &groupConfirmation{state: group.getTermState(), reads: reads[:count]}
		confirmation.confirmingVoters, reads = confirmation.voterBuffer[:0], reads[count:]
		for _, voter := range confirmation.state.Voters {
			if node := voter.Node(); node != c.host.nodeID && c.host.detector.IsReachable(node) && !c.isClosed {
				round.queries[node] = append(round.queries[node], confirmationQuery{confirmation, group.id, voter})
				confirmation.unansweredCount++
			}
		}
		outcomes.settleGroup(confirmation)
	}
	if len(round.queries) == 0 {
		return
	}
	c.lastRoundID++
	c.rounds[c.lastRoundID] = round
	c.host.clock.requestFastTicks()
	for node, queries := range round.queries {
		c.sendQueries(flushGroup, node, c.lastRoundID, queries)
	}
}

func (c *confirmer) sendQueries(flushGroup *transport.FlushGroup, node wire.NodeID, roundID uint64, queries []confirmationQuery) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = wire.AppendUint64((*buffer)[:0], roundID)
	for _, query := range queries {
		for _, field := range [...]uint64{uint64(query.group), uint64(query.voter.Generation()), query.state.Term} {
			*buffer = wire.AppendUvarint(*buffer, field)
		}
	}
	c.host.detector.MarkAwaited(node)
	c.host.sendPayload(flushGroup, node, transport.LaneDefault, methodConfirmationQuery, *buffer)
}

// handleQueries answers on the connection's goroutine.
func (c *confirmer) handleQueries(request transport.Request) {
	host, leader := c.host, request.Peer.ID
	host.detector.MarkHeard(leader)
	host.detector.MarkUsed(leader)
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	decoder := wire.NewDecoder(request.Payload)
	*buffer = wire.AppendUint64((*buffer)[:0], decoder.Uint64())
	for decoder.Err() == nil && decoder.Remaining() > 0 {
		group, generation, term := host.GetGroup(wire.GroupID(decoder.Uvarint())), decoder.Uvarint(), decoder.Uvarint()
		isRunning := group != nil && uint64(group.replicaID.Generation()) == generation
		*buffer = wire.AppendBool(*buffer, isRunning && group.getTermState().ConfirmsLeader(leader, term))
	}
	if decoder.Err() == nil {
		// A deferred answer leaves with the next appends, and so before the acknowledgment of the leader's round.
		host.sendPayload(host.rounds.getConfirmationGroup(), leader, transport.LaneDefault, methodConfirmationAnswer, *buffer)
	}
}

func (c *confirmer) handleAnswers(request transport.Request) {
	c.host.detector.MarkHeard(request.Peer.ID)
	outcomes := c.settleAnswers(request.Peer.ID, wire.NewDecoder(request.Payload))
	outcomes.deliverOutcomes()
	if len(outcomes.settled) > 0 {
		c.host.rounds.flushConfirmedReads()
	}
}

func (c *confirmer) settleAnswers(peer wire.NodeID, decoder *wire.Decoder) (outcomes readOutcomes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	roundID := decoder.Uint64()
	round := c.rounds[roundID]
	if round == nil || decoder.Err() != nil {
		return outcomes
	}
	outcomes.recordAnswers(round.queries[peer], decoder.Next(decoder.Remaining()))
	delete(round.queries, peer)
	if len(round.queries) == 0 {
		delete(c.rounds, roundID)
	}
	return outcomes
}

// expireRounds ages the rounds by tickCount, and reports whether any remains.
func (c *confirmer) expireRounds(tickCount int) bool {
	var outcomes readOutcomes
	defer outcomes.deliverOutcomes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, round := range c.rounds {
		if round.ageTicks += tickCount; round.ageTicks >= confirmationTimeoutTicks {
			for _, queries := range round.queries {
				outcomes.recordAnswers(queries, nil)
			}
			delete(c.rounds, id)
		}
	}
	return len(c.rounds) > 0
}

// close fails the reads of all current and future rounds.
func (c *confirmer) close() {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.expireRounds(confirmationTimeoutTicks)
}
