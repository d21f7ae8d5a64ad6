package core

import (
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine/machinetest"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// simulation runs one group of real replicas on virtual time. All choices come
// from its seed.
type simulation struct {
	t      *testing.T
	seed   uint64
	group  wire.GroupID
	random *rand.Rand
	now    time.Duration
	// events is ordered by descending time.
	events []simulatedEvent
	nodes  []*simulatedNode
	// trace digests every message that was sent.
	trace        hash.Hash32
	messageCount int
	bootCount    uint64

	hasFaults      bool
	allowsRollback bool
	hasDiskFaults  bool
	hasObservers   bool
	syncDelay      time.Duration
	lossPercent    int
	isCut          map[[2]wire.NodeID]bool
	// dropsMessage, unless nil, selects further messages to lose.
	dropsMessage         func(*Message) bool
	retainedSegmentCount wal.SegmentID
	target               raftlog.Membership

	// These fields are what the checks know about the group.
	history           []machinetest.AppliedEntry
	membership        raftlog.Membership
	leaders           map[uint64]wire.ReplicaID
	refusedCommands   map[string]bool
	proposalCount     int
	acknowledgedIndex uint64
	// divergedNode, unless nil, is expected to have another history.
	divergedNode *simulatedNode
}

type simulatedEvent struct {
	time time.Duration
	run  func()
}

// newSimulation starts a group on the first voterCount of nodeCount nodes.
func newSimulation(t *testing.T, seed uint64, voterCount, nodeCount int, options ...func(*simulation)) *simulation {
	s := &simulation{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), trace: crc32.NewIEEE(),
		isCut: map[[2]wire.NodeID]bool{}, leaders: map[uint64]wire.ReplicaID{}, refusedCommands: map[string]bool{},
	}
	s.group = []wire.GroupID{wire.KeyServiceGroup, wire.PartitionID(0).Group(), wire.PartitionID(1).Group()}[s.random.IntN(3)]
	for _, applyOption := range options {
		applyOption(s)
	}
	for index := range nodeCount {
		node := &simulatedNode{simulation: s, id: wire.NewReplicaID(wire.NodeID(index+1), 0)}
		node.replaceDisk()
		node.boot()
		s.nodes = append(s.nodes, node)
		if index < voterCount {
			s.target.Voters = append(s.target.Voters, node.id)
		}
		s.scheduleEvery(TickInterval, func() {
			if node.isResponsive() {
				node.tick()
			}
		})
	}
	for _, node := range s.nodes[:voterCount] {
		node.startReplica(s.target.Voters)
		node.syncStore()
	}
	return s
}

func (s *simulation) fail(format string, values ...any) {
	s.t.Helper()
	for _, node := range s.nodes {
		if r := node.replica; r != nil {
			s.t.Logf("%s: %+v last=%v state=%+v membership=%v recovery=%+v election=%+v",
				r.id, r.raftStatus, r.log.GetLastPosition(), r.log.State, r.membership, r.recovery, r.election)
		}
	}
	s.t.Fatalf("seed %d at %s with target %v: %s", s.seed, s.now, s.target, fmt.Sprintf(format, values...))
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.t.Helper()
		s.fail("%v", err)
	}
}

func (s *simulation) getNode(id wire.ReplicaID) *simulatedNode { return s.nodes[id.Node()-1] }

func (s *simulation) drawNode() *simulatedNode { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *simulation) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// drawDelay returns the latency of a message or a disk operation.
func (s *simulation) drawDelay() time.Duration {
	if s.hasFaults && s.drawPercent(10) {
		return s.drawDuration(5 * time.Millisecond << s.random.IntN(10))
	}
	return s.drawDuration(3 * time.Millisecond)
}

func (s *simulation) scheduleAfter(delay time.Duration, run func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time <= s.now+delay })
	s.events = slices.Insert(s.events, index, simulatedEvent{s.now + delay, run})
}

func (s *simulation) scheduleEvery(interval time.Duration, run func()) {
	var repeat func()
	repeat = func() {
		run()
		s.scheduleAfter(interval, repeat)
	}
	s.scheduleAfter(s.drawDuration(interval), repeat)
}

func (s *simulation) runFor(duration time.Duration) {
	endTime := s.now + duration
	for last := len(s.events) - 1; s.events[last].time <= endTime; last = len(s.events) - 1 {
		event := s.events[last]
		s.now, s.events = event.time, s.events[:last]
		event.run()
	}
	s.now = endTime
}

func (s *simulation) runUntil(description string, timeout time.Duration, isSatisfied func() bool) {
	s.t.Helper()
	for deadline := s.now + timeout; !isSatisfied(); s.runFor(10 * time.Millisecond) {
		if s.now > deadline {
			s.fail("timeout of %s waiting until %s", timeout, description)
		}
	}
}

// checkStatus asserts that a term has one leader and that an index has one entry.
func (s *simulation) checkStatus(node *simulatedNode, status Status) {
	if status.Leader == status.Replica.Node() {
		if other, exists := s.leaders[status.Term]; exists && other.Node() != status.Leader {
			s.fail("term %d has leaders %s and %s", status.Term, other, status.Replica)
		}
		s.leaders[status.Term] = status.Replica
	}
	if status.Membership.Index > s.membership.Index {
		s.membership = status.Membership
	}
	if node == s.divergedNode {
		return
	}
	const comparedCount = 20 // checkConvergence compares the rest.
	applied := node.machine.GetHistory()
	s.history = append(s.history, applied[min(len(s.history), len(applied)):]...)
	if start := max(len(applied)-comparedCount, 0); !slices.Equal(applied[start:], s.history[start:len(applied)]) {
		s.fail("replica %s applied %v, expected %v", node.id, applied[start:], s.history[start:len(applied)])
	}
}

// sendRequests sends a write and a read to node, and checks their answers.
func (s *simulation) sendRequests(node *simulatedNode) {
	s.proposalCount++
	command, minReadIndex := fmt.Sprint("command", s.proposalCount), s.acknowledgedIndex
	proposal := Proposal{Data: []byte(command), Done: func(result any, err error) {
		if err != nil {
			s.refusedCommands[command] = !errors.Is(err, wire.ErrUnavailable)
			return
		}
		index := result.(uint64)
		if s.history[index-machinetest.ToIndex(1)].Command != command {
			s.fail("%s was acknowledged at index %d, which holds another entry", command, index)
		}
		s.acknowledgedIndex = max(s.acknowledgedIndex, index)
	}}
	checkRead := func(index uint64, err error) {
		if err == nil && (index < minReadIndex || machinetest.ToIndex(len(node.machine.GetHistory())) < index) {
			s.fail("replica %s read at index %d after index %d was acknowledged", node.id, index, minReadIndex)
		}
	}
	node.deliver(func(r *Replica) {
		r.Read([]ReadCallback{checkRead})
		if r.CanAcceptProposals(s.drawPercent(50)) {
			r.Propose([]Proposal{proposal})
		}
	})
}

// commitCommand retries on all nodes until a write is acknowledged.
func (s *simulation) commitCommand(timeout time.Duration) {
	s.t.Helper()
	previousIndex := s.acknowledgedIndex
	s.runUntil("a write is acknowledged", timeout, func() bool {
		for _, node := range s.nodes {
			s.sendRequests(node)
		}
		return s.acknowledgedIndex > previousIndex
	})
}

// reconcileReplicas does what a controller and its agents do.
func (s *simulation) reconcileReplicas() {
	for _, node := range s.nodes {
		isMember := s.target.HasMember(node.id) || s.membership.HasMember(node.id)
		switch {
		case !node.isResponsive():
		case isMember && node.replica == nil:
			node.startReplica(nil)
		case !isMember && node.replica != nil && s.drawPercent(30):
			node.removeReplica()
		default:
			target := s.target
			node.deliver(func(r *Replica) { r.SetTarget(target) })
		}
	}
}

func (s *simulation) injectFault() {
	node, peer := s.drawNode(), s.drawNode()
	switch choice := s.random.IntN(100); {
	case node.logs == nil:
		node.boot()
	case choice < 20:
		node.crash()
		if s.drawPercent(50) {
			node.boot()
		}
	case choice < 23:
		for _, node := range s.nodes {
			node.crash()
			node.boot()
		}
	case choice < 33:
		node.pausedUntil = s.now + s.drawDuration(2*time.Second)
	case choice < 43:
		s.isCut[[2]wire.NodeID{node.id.Node(), peer.id.Node()}] = true
	case choice < 51:
		s.isolateNode(node)
	case choice < 71:
		clear(s.isCut)
	case choice < 83:
		node.deliver(func(r *Replica) { r.transferLeadership(func(*followerState) bool { return true }) })
	case choice < 95:
		s.drawTarget()
	case !s.hasDiskFaults && s.isConverged():
		// Losing a disk is safe only while the other voters are intact.
		node.crash()
		node.replaceDisk()
		node.boot()
		s.drawTarget()
	}
}

func (s *simulation) isolateNode(node *simulatedNode) {
	for _, peer := range s.nodes {
		s.isCut[[2]wire.NodeID{node.id.Node(), peer.id.Node()}] = true
		s.isCut[[2]wire.NodeID{peer.id.Node(), node.id.Node()}] = true
	}
}

func (s *simulation) drawTarget() {
	var ids []wire.ReplicaID
	for _, index := range s.random.Perm(len(s.nodes)) {
		ids = append(ids, s.nodes[index].id)
	}
	voterCount := len(s.target.Voters)
	s.target = raftlog.NewMembership(ids[:voterCount], ids[voterCount:voterCount+s.random.IntN(2)])
}

// isConverged reports whether every member of the target has applied it.
func (s *simulation) isConverged() bool {
	return s.membership.HasSameMembers(s.target) && !slices.ContainsFunc(s.target.ListMembers(), func(id wire.ReplicaID) bool {
		r := s.getNode(id).replica
		return r == nil || r.membership.Index != s.membership.Index || r.log.GetMembership(r.log.GetLastIndex()).Index != s.membership.Index
	})
}

func (s *simulation) endFaults() {
	s.hasFaults, s.lossPercent = false, 0
	clear(s.isCut)
	for _, node := range s.nodes {
		if node.logs == nil {
			node.boot()
		}
	}
}

// checkConvergence asserts that all members catch up and become quiescent.
func (s *simulation) checkConvergence() {
	s.t.Helper()
	s.runUntil("all members are caught up and quiescent", time.Minute, func() bool {
		return s.isConverged() && !slices.ContainsFunc(s.target.ListMembers(), func(id wire.ReplicaID) bool {
			r := s.getNode(id).replica
			return r.appliedIndex < machinetest.ToIndex(len(s.history)) || r.recovery != nil || r.needsRestore() || r.NeedsTicks()
		})
	})
	for _, id := range s.target.ListMembers() {
		if !slices.Equal(s.getNode(id).machine.GetHistory(), s.history) {
			s.fail("replica %s has a different history", id)
		}
	}
	for _, entry := range s.history {
		if s.refusedCommands[entry.Command] {
			s.fail("%s was refused but applied", entry.Command)
		}
	}
}

// findLeader returns the leader, followed by the other nodes.
func (s *simulation) findLeader() (*simulatedNode, []*simulatedNode) {
	s.checkConvergence()
	index := slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.replica.isServing() })
	return s.nodes[index], slices.Delete(slices.Clone(s.nodes), index, index+1)
}
