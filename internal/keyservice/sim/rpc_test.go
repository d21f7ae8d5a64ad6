package sim

import (
	"context"
	"iter"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// callTimeout exceeds the time for which the leader holds a report.
const callTimeout = erasure.ReportInterval + 300*time.Millisecond

// callLeader serves handle on every node that believes it leads, deposed ones included,
// and passes each reply other than a transient error to deliver.
func callLeader[Reply any](
	caller *host, requirement driver.Requirement, handle func(context.Context, *term) (Reply, error), deliver func(Reply, error),
) {
	for _, n := range caller.nodes {
		if n.getTerm() == nil {
			continue
		}
		caller.sendToReplica(n, func(r *replica) {
			serveCall(r, requirement, handle, func(reply Reply, err error) {
				if !wire.IsTransient(err) {
					r.sendMessage(caller, func() { deliver(reply, err) })
				}
			})
		})
	}
}

// serveCall runs handle in a task of r, and then finish.
func serveCall[Reply any](r *replica, requirement driver.Requirement, handle func(context.Context, *term) (Reply, error), finish func(Reply, error)) {
	r.Go(func() {
		var reply Reply
		err := r.logic.Serve(context.Background(), requirement, func(ctx context.Context, t *driver.Term) (err error) {
			reply, err = handle(ctx, t.Services.(*term))
			return err
		})
		finish(reply, err)
	})
}

// waitForReply returns the first reply that send delivers within timeout.
func waitForReply[Reply any](ctx context.Context, p *process, timeout time.Duration, send func(deliver func(Reply, error))) (Reply, error) {
	var reply Reply
	err, done := wire.ErrUnavailable, make(chan struct{})
	send(func(delivered Reply, deliveredErr error) {
		if !isClosed(done) {
			reply, err = delivered, deliveredErr
			close(done)
		}
	})
	p.Wait(ctx, timeout, done)
	return reply, err
}

func callPeer[Reply any](ctx context.Context, p *process, peer wire.NodeID, handle func(*replica) (Reply, error)) (Reply, error) {
	return waitForReply(ctx, p, leases.LeaderLeaseDuration, func(deliver func(Reply, error)) {
		p.sendToReplica(p.findNode(peer), func(r *replica) {
			reply, err := handle(r)
			r.sendMessage(p.host, func() { deliver(reply, err) })
		})
	})
}

func callLeaderAndWait[Reply any](
	ctx context.Context, p *process, requirement driver.Requirement, handle func(context.Context, *term) (Reply, error),
) (Reply, error) {
	return waitForReply(ctx, p, callTimeout, func(deliver func(Reply, error)) { callLeader(p.host, requirement, handle, deliver) })
}

// ProbePeers and the methods below implement driver.Network.
func (p *process) ProbePeers(context.Context) (statuses []membership.PeerStatus) {
	for _, peer := range p.nodes {
		if peer == p.node || peer.process == nil || peer.isPaused() || !p.canReach(peer.host) || !peer.canReach(p.host) {
			continue
		}
		var running *driver.Replica
		if peer.replica != nil {
			running = peer.replica.logic
		}
		statuses = append(statuses, peer.process.logic.DescribeSelf(running))
	}
	return statuses
}

func (p *process) FetchShare(ctx context.Context, member wire.NodeID, term, epoch uint64) (seal.Share, error) {
	share, err := callPeer(ctx, p, member, func(r *replica) (seal.Share, error) { return r.process.logic.ReleaseShare(r.logic, p.id, term, epoch) })
	if err == nil && p.findNode(member).sendsWrongShares {
		share.Value = keymem.GenerateKey()
	}
	if err == nil {
		p.fetchedShares = append(p.fetchedShares, share.Value)
	}
	return share, err
}

func (p *process) QueryTerm(ctx context.Context, voter wire.ReplicaID, term uint64) bool {
	isConfirmed, _ := callPeer(ctx, p, voter.Node(), func(r *replica) (bool, error) { return r.logic.ConfirmTerm(voter, p.id, term), nil })
	return isConfirmed
}

func (p *process) QueryVerifiedMark(ctx context.Context, voter wire.ReplicaID) state.HistoryPosition {
	mark, _ := callPeer(ctx, p, voter.Node(), func(r *replica) (state.HistoryPosition, error) { return r.logic.GetVerifiedMark(), nil })
	return mark
}

func (p *process) SendReport(ctx context.Context, report erasure.Report) (driver.ReportReply, error) {
	return callLeaderAndWait(ctx, p, driver.WithoutRoot, func(ctx context.Context, t *term) (driver.ReportReply, error) {
		return t.logic.AcceptReport(ctx, report)
	})
}

func (p *process) RequestJoin(ctx context.Context, candidate membership.Candidate) (membership.JoinDecision, error) {
	return callLeaderAndWait(ctx, p, driver.WithoutRoot, func(ctx context.Context, t *term) (membership.JoinDecision, error) {
		return t.logic.AdmitCandidate(ctx, candidate)
	})
}

func (p *process) ReportDestruction(ctx context.Context, signingKey receipt.PublicKey) error {
	_, err := callLeaderAndWait(ctx, p, driver.WithRoot, func(ctx context.Context, t *term) (struct{}, error) {
		return struct{}{}, t.logic.RecordDestruction(ctx, signingKey)
	})
	return err
}

func (*process) ListPartitions() iter.Seq2[wire.PartitionID, wire.StorageID] {
	return func(func(wire.PartitionID, wire.StorageID) bool) {}
}

func (p *process) CommitFences(_ context.Context, batch pending.FenceBatch) error {
	if p.now < p.storage.downUntil[batch.Partition] {
		return wire.ErrUnavailable
	}
	for _, storageID := range batch.StorageIDs {
		p.storage.fenced[storageID] = true
	}
	return nil
}

func (p *process) SetHolds(_ context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error {
	failures := make([]error, len(users))
	for index, user := range users {
		if p.now < p.storage.downUntil[user.Partition(partitionCount)] {
			failures[index] = wire.ErrUnavailable
		} else {
			p.storage.commitHold(user, partitionHold{isHeld: isHeld, sequence: sequence})
		}
	}
	return failures
}

func (*process) AddPeers([]wire.NamedAddress) {}

func (*process) GetSeenPosition(wire.StorageID) storageapi.PartitionPosition {
	return storageapi.PartitionPosition{Index: 1}
}
