package storageclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// slowLeaderCheckInterval spaces the calls that ask another replica whether a slow leader has handed over.
const slowLeaderCheckInterval = 200 * time.Millisecond

// route is a client's state for one partition.
type route struct {
	client    *Client
	partition wire.PartitionID
	writes    pipeline[writeReply]
	deletions pipeline[writeReply]
	reads     pipeline[readReply]
	queues    [classCount]*admission.Queue

	mutex  sync.Mutex
	leader wire.NodeID
	// slowLeaderCheckedAt is when a call last went to another replica because leader was slow.
	slowLeaderCheckedAt time.Time
	// seen is the latest position in any reply.
	seen storageapi.PartitionPosition
	// observed is the latest entry in any reply to an observer.
	observed storageapi.CommittedEntry
	// splitEntry is the latest entry of the partition that created one from which the gateway has a reply.
	splitEntry storageapi.CommittedEntry
}

// leaderReply is a leader's answer.
type leaderReply struct {
	position storageapi.PartitionPosition
	// body is the part of payload after the position.
	body, payload []byte
	// followsUnknownOutcome means that an earlier attempt may have taken effect.
	followsUnknownOutcome bool
	call                  stages.Call
}

func newRoute(client *Client, partition wire.PartitionID) *route {
	r := &route{client: client, partition: partition}
	r.queues = r.newAdmissionQueues()
	r.writes.initialize(r, writeLimits, newWriteProtocol(storageapi.MethodWrite))
	r.deletions.initialize(r, deletionLimits, newWriteProtocol(storageapi.MethodWriteDeletions))
	r.reads.initialize(r, readLimits, readProtocol)
	return r
}

// getSeenPosition returns the latest position in any reply from the partition's
// current incarnation.
func (r *route) getSeenPosition() storageapi.PartitionPosition {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if incarnation := r.client.placement.GetMap().GetPartition(r.partition).Incarnation; incarnation != r.seen.Incarnation {
		r.seen = storageapi.PartitionPosition{Incarnation: incarnation}
	}
	return r.seen
}

// leaderCall is a request to a partition's leader, with its latest attempt.
type leaderCall struct {
	lane    transport.Lane
	method  wire.Method
	payload []byte
	// group, unless nil, defers the first attempt.
	group *transport.FlushGroup
	// seen is the position that the client had seen before the call.
	seen      storageapi.PartitionPosition
	startedAt time.Time

	node   wire.NodeID
	sentAt time.Time
	// hasOutcome means that answer and err come from an attempt which completeCall has not examined.
	hasOutcome bool
	answer     []byte
	err        error
}

func (r *route) newLeaderCall(lane transport.Lane, method wire.Method, payload []byte) leaderCall {
	now := time.Now()
	return leaderCall{lane: lane, method: method, payload: payload, seen: r.getSeenPosition(), startedAt: now, sentAt: now}
}

// callLeader sends a request that is no batch. A listing on the default lane leaves with the batches of the next tick.
func (r *route) callLeader(ctx context.Context, lane transport.Lane, method wire.Method, payload []byte) (leaderReply, error) {
	call := r.newLeaderCall(lane, method, payload)
	if method == storageapi.MethodScan && lane == transport.LaneDefault {
		call.group = r.client.pacer.joinNextTick()
	}
	return r.completeCall(ctx, &call)
}

// completeCall repeats call until the leader answers or ctx ends. It refuses
// an answer from a group that is behind a position seen before the call.
func (r *route) completeCall(ctx context.Context, call *leaderCall) (leaderReply, error) {
	isOutcomeUnknown := false
	for attempt := 0; ; attempt++ {
		if !call.hasOutcome {
			if err := r.checkHistory(); err != nil {
				return leaderReply{}, err
			}
			r.callNode(ctx, call)
		}
		call.hasOutcome, call.group = false, nil
		reply, err := r.acceptAnswer(ctx, call, true)
		if err == nil {
			reply.followsUnknownOutcome = isOutcomeUnknown
			return reply, nil
		}
		if !wire.IsTransient(err) || (errors.Is(err, wire.ErrOverloaded) && !isOutcomeUnknown) {
			return leaderReply{}, err
		}
		isOutcomeUnknown = isOutcomeUnknown || errors.Is(err, wire.ErrUnavailable)
		// After a timeout the next request asks a follower, which then verifies the leader.
		if !errors.Is(ctx.Err(), context.Canceled) {
			r.recordFailure(call.node, err)
		}
		const immediateRetryCount = 2
		if ctx.Err() != nil || (attempt >= immediateRetryCount && !r.refreshAndWait(ctx, attempt-immediateRetryCount)) {
			return leaderReply{}, fmt.Errorf("partition %d is %w after %d attempts: %s", r.partition, wire.ErrUnavailable, attempt+1, err.Error())
		}
		if current := r.getSeenPosition(); current.Incarnation != call.seen.Incarnation {
			if (call.method == storageapi.MethodWrite || call.method == storageapi.MethodWriteDeletions) && call.seen.Index > 0 {
				// The batch's session, revisions and handles belong to the old group.
				return leaderReply{}, fmt.Errorf("partition %d was re-created during the write: %w", r.partition, wire.ErrUnavailable)
			}
			call.seen = storageapi.PartitionPosition{Incarnation: current.Incarnation}
		}
		call.sentAt = time.Now()
	}
}

func (r *route) refreshAndWait(ctx context.Context, attempt int) bool {
	r.client.placement.RequestRefresh()
	return retryBackoff.Sleep(ctx, attempt) == nil
}

// callNode makes one attempt.
func (r *route) callNode(ctx context.Context, call *leaderCall) {
	if call.node = r.selectNode(); call.node == 0 {
		call.err = fmt.Errorf("the partition has no replicas in service: %w", wire.ErrNotLeader)
		return
	}
	call.answer, call.err = r.client.endpoint.CallInGroup(ctx, call.group, call.node, call.lane, call.method, call.payload)
}

// acceptAnswer checks the outcome of call's latest attempt, and may be repeated. If the check needs further calls
// and mayBlock is false, it returns errNeedsObserverCall.
func (r *route) acceptAnswer(ctx context.Context, call *leaderCall, mayBlock bool) (leaderReply, error) {
	if call.err != nil {
		return leaderReply{}, call.err
	}
	node, seen := call.node, call.seen
	answer, measured, err := storageapi.CutReplyStages(call.answer)
	if err != nil {
		return leaderReply{}, err
	}
	decoder := wire.NewDecoder(answer)
	entry, index := storageapi.DecodeReplyPrefix(decoder)
	position := storageapi.PartitionPosition{Incarnation: seen.Incarnation, Index: index}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !mayBlock && r.needsObserverCallLocked(entry) {
		return leaderReply{}, errNeedsObserverCall
	}
	if err := r.observeEntryLocked(ctx, node, entry); err != nil {
		return leaderReply{}, err
	}
	if position.Index < seen.Index {
		return leaderReply{}, fmt.Errorf("node %s is at index %d, behind index %d that was already seen: %w",
			node, position.Index, seen.Index, wire.ErrUnavailable)
	}
	r.leader = node
	if r.seen.Incarnation == position.Incarnation {
		r.seen.Index = max(r.seen.Index, position.Index)
	}
	timing := stages.Call{Node: node, StartedAt: call.startedAt, SentAt: call.sentAt, RepliedAt: time.Now(), Storage: measured}
	return leaderReply{position: position, body: answer[decoder.Offset():], payload: answer, call: timing}, decoder.Err()
}

func (r *route) listNodes() []wire.NodeID {
	return r.client.placement.GetMap().GetPartition(r.partition).Nodes
}

// selectNode returns the presumed leader, or zero if the partition has no nodes. A slow leader has probably handed
// over, and would say so slowly. So a healthy replica is asked first, which serves the call or names the leader.
func (r *route) selectNode() wire.NodeID {
	nodes := r.listNodes()
	if len(nodes) == 0 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(nodes, r.leader) {
		r.leader = nodes[0]
	}
	if r.isSlow(r.leader) && time.Since(r.slowLeaderCheckedAt) >= slowLeaderCheckInterval {
		r.slowLeaderCheckedAt = time.Now()
		if index := slices.IndexFunc(nodes, r.isHealthy); index >= 0 {
			r.leader = nodes[index]
		}
	}
	return r.leader
}

func (r *route) hasFailed(node wire.NodeID) bool {
	return r.client.endpoint.GetHealth(node).HasFailed(time.Now())
}

func (r *route) isSlow(node wire.NodeID) bool {
	return r.client.endpoint.GetHealth(node).GetReport(time.Now()).Slowness != peerhealth.NotSlow
}

func (r *route) isHealthy(node wire.NodeID) bool { return !r.hasFailed(node) && !r.isSlow(node) }

// recordFailure moves on from node: to the leader that err names, or else to the
// next replica. It skips a node that has failed or is slow, since each call to one may cost a ping timeout.
func (r *route) recordFailure(node wire.NodeID, err error) {
	if errors.Is(err, wire.ErrOverloaded) {
		return
	}
	nodes := r.listNodes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != node || len(nodes) == 0 {
		return
	}
	if hint := wire.GetLeaderHint(err); slices.Contains(nodes, hint) && !r.hasFailed(hint) {
		r.leader = hint
		return
	}
	if hint := wire.GetLeaderHint(err); hint != 0 {
		// The probes of this follower report that its leader is unreachable, and the leader then hands over.
		r.client.endpoint.GetHealth(node).RequestProbes(time.Now())
	}
	next := slices.Index(nodes, node) + 1
	if !r.isHealthy(nodes[next%len(nodes)]) {
		next++
	}
	r.leader = nodes[next%len(nodes)]
}
