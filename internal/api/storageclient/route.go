package storageclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// route is a client's state for one partition.
type route struct {
	client    *Client
	partition wire.PartitionID
	writes    pipeline[writeReply]
	deletions pipeline[writeReply]
	reads     pipeline[readReply]
	queues    [classCount]*admission.Queue
	// overdueCallCount counts the calls that have been in flight for over admission.MaxQueueDelay.
	overdueCallCount atomic.Int32

	mutex  sync.Mutex
	leader wire.NodeID
	// seen is the latest position in any reply.
	seen storageapi.PartitionPosition
	// observed is the latest entry in any reply to a gateway.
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
	r.writes.limits, r.writes.send, r.writes.pacer = writeLimits, r.sendWrites, &client.pacer
	r.deletions.limits, r.deletions.send, r.deletions.pacer = deletionLimits, r.sendDeletions, &client.pacer
	r.reads.limits, r.reads.send, r.reads.pacer = readLimits, r.sendReads, &client.pacer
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

// callLeader repeats a request until the leader answers or ctx ends. It refuses
// an answer from a group that is behind a position seen before the call.
func (r *route) callLeader(ctx context.Context, lane transport.Lane, method wire.Method, payload []byte) (leaderReply, error) {
	defer r.endCall(time.AfterFunc(admission.MaxQueueDelay, func() { r.overdueCallCount.Add(1) }))
	seen := r.getSeenPosition()
	isOutcomeUnknown := false
	startedAt := time.Now()
	for attempt, sentAt := 0, startedAt; ; attempt, sentAt = attempt+1, time.Now() {
		if err := r.checkHistory(); err != nil {
			return leaderReply{}, err
		}
		node := r.selectNode()
		reply, err := r.callNode(ctx, node, lane, method, payload, seen)
		if err == nil {
			reply.followsUnknownOutcome = isOutcomeUnknown
			reply.call.StartedAt, reply.call.SentAt, reply.call.RepliedAt = startedAt, sentAt, time.Now()
			return reply, nil
		}
		if !wire.IsTransient(err) || (errors.Is(err, wire.ErrOverloaded) && !isOutcomeUnknown) {
			return leaderReply{}, err
		}
		isOutcomeUnknown = isOutcomeUnknown || errors.Is(err, wire.ErrUnavailable)
		// After a timeout the next request asks a follower, which then verifies the leader.
		if !errors.Is(ctx.Err(), context.Canceled) {
			r.recordFailure(node, err)
		}
		const immediateRetryCount = 2
		if ctx.Err() != nil || (attempt >= immediateRetryCount && !r.refreshAndWait(ctx, attempt-immediateRetryCount)) {
			return leaderReply{}, fmt.Errorf("partition %d is %w after %d attempts: %s", r.partition, wire.ErrUnavailable, attempt+1, err.Error())
		}
		if current := r.getSeenPosition(); current.Incarnation != seen.Incarnation {
			if (method == storageapi.MethodWrite || method == storageapi.MethodWriteDeletions) && seen.Index > 0 {
				// The batch's session, revisions and handles belong to the old group.
				return leaderReply{}, fmt.Errorf("partition %d was re-created during the write: %w", r.partition, wire.ErrUnavailable)
			}
			seen = storageapi.PartitionPosition{Incarnation: current.Incarnation}
		}
	}
}

func (r *route) endCall(overdueTimer *time.Timer) {
	if !overdueTimer.Stop() {
		r.overdueCallCount.Add(-1)
	}
}

func (r *route) refreshAndWait(ctx context.Context, attempt int) bool {
	r.client.placement.RequestRefresh()
	return retryBackoff.Sleep(ctx, attempt) == nil
}

func (r *route) callNode(ctx context.Context, node wire.NodeID, lane transport.Lane, method wire.Method, payload []byte, seen storageapi.PartitionPosition) (leaderReply, error) {
	if node == 0 {
		return leaderReply{}, fmt.Errorf("the partition has no replicas in service: %w", wire.ErrNotLeader)
	}
	answer, err := r.client.endpoint.Call(ctx, node, lane, method, payload)
	if err != nil {
		return leaderReply{}, err
	}
	answer, measured, err := storageapi.CutReplyStages(answer)
	if err != nil {
		return leaderReply{}, err
	}
	decoder := wire.NewDecoder(answer)
	entry, index := storageapi.DecodeReplyPrefix(decoder)
	position := storageapi.PartitionPosition{Incarnation: seen.Incarnation, Index: index}
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
	return leaderReply{position: position, body: answer[decoder.Offset():], payload: answer, call: stages.Call{Node: node, Storage: measured}}, decoder.Err()
}

func (r *route) listNodes() []wire.NodeID {
	return r.client.placement.GetMap().GetPartition(r.partition).Nodes
}

// selectNode returns the presumed leader, or zero if the partition has no nodes.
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
	return r.leader
}

// recordFailure moves on from node: to the leader that err names, or else to the
// next replica. It skips a node that has failed or is slow, since each call to one may cost a ping timeout.
func (r *route) recordFailure(node wire.NodeID, err error) {
	if errors.Is(err, wire.ErrOverloaded) {
		return
	}
	nodes := r.listNodes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasFailed := func(candidate wire.NodeID) bool { return r.client.endpoint.GetHealth(candidate).HasFailed(time.Now()) }
	isSlow := func(candidate wire.NodeID) bool {
		return r.client.endpoint.GetHealth(candidate).GetReport(time.Now()).Slowness != peerhealth.NotSlow
	}
	if r.leader != node || len(nodes) == 0 {
		return
	}
	if hint := wire.GetLeaderHint(err); slices.Contains(nodes, hint) && !hasFailed(hint) {
		r.leader = hint
		return
	}
	if hint := wire.GetLeaderHint(err); hint != 0 {
		// The probes of this follower report that its leader is unreachable, and the leader then hands over.
		r.client.endpoint.GetHealth(node).RequestProbes(time.Now())
	}
	next := slices.Index(nodes, node) + 1
	if hasFailed(nodes[next%len(nodes)]) || isSlow(nodes[next%len(nodes)]) {
		next++
	}
	r.leader = nodes[next%len(nodes)]
}
