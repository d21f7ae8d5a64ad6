package keyservice

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/receipt"
)

const (
	joinTimeout        = 3 * time.Second
	reportCallTimeout  = 2 * time.Second
	storageCallTimeout = 2 * time.Second
	// holdTimeout covers the partitions of one batch, and an election in each.
	holdTimeout = 5 * time.Second
)

// network implements driver.Network.
type network struct{ *node }

func callWithTimeout[Reply any](ctx context.Context, timeout time.Duration, callee transport.Caller, method wire.Method, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return transport.CallJSON[Reply](ctx, callee, transport.LaneControl, method, request)
}

func (n network) ProbePeers(ctx context.Context) []membership.PeerStatus {
	return slices.Collect(maps.Values(n.probePeers(ctx, func(wire.NodeID) *membership.Watermark { return nil })))
}

// termQuery asks Voter whether it follows the caller in Term.
type termQuery struct {
	Voter wire.ReplicaID `json:"voter"`
	Term  uint64         `json:"term"`
}

func (n network) QueryTerm(ctx context.Context, voter wire.ReplicaID, term uint64) bool {
	query := termQuery{Voter: voter, Term: term}
	isConfirmed, err := callWithTimeout[bool](ctx, leases.LeaderLeaseDuration, n.Endpoint.To(voter.Node()), methodConfirmTerm, query)
	return err == nil && isConfirmed
}

func (n network) QueryVerifiedMark(ctx context.Context, voter wire.ReplicaID) state.HistoryPosition {
	mark, _ := callWithTimeout[state.HistoryPosition](ctx, leases.LeaderLeaseDuration, n.Endpoint.To(voter.Node()), methodGetVerifiedMark, voter)
	return mark
}

func (n network) SendReport(ctx context.Context, report erasure.Report) (driver.ReportReply, error) {
	return callWithTimeout[driver.ReportReply](ctx, reportCallTimeout, n.leader, methodReport, report)
}

func (n network) RequestJoin(ctx context.Context, candidate membership.Candidate) (membership.JoinDecision, error) {
	return callWithTimeout[membership.JoinDecision](ctx, joinTimeout, n.leader, methodJoin, candidate)
}

func (n network) ReportDestruction(ctx context.Context, signingKey receipt.PublicKey) error {
	_, err := callWithTimeout[struct{}](ctx, joinTimeout, n.leader, methodRecordDestruction, signingKey)
	return err
}

func (n network) ListPartitions() iter.Seq2[wire.PartitionID, wire.StorageID] {
	return func(yield func(wire.PartitionID, wire.StorageID) bool) {
		for _, partition := range n.Storage.ListPartitions() {
			if !yield(partition.Partition, partition.Range.Start) {
				return
			}
		}
	}
}

func (n network) CommitFences(ctx context.Context, batch pending.FenceBatch) error {
	ctx, cancel := context.WithTimeout(ctx, storageCallTimeout)
	defer cancel()
	if err := cmp.Or(n.Storage.Fence(ctx, batch.StorageIDs)...); err != nil {
		return fmt.Errorf("partition %d: %w", batch.Partition, err)
	}
	return nil
}

func (n network) GetSeenPosition(user wire.StorageID) storageapi.PartitionPosition {
	return n.Storage.GetSeenPosition(user)
}

func (n network) SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	if !isHeld {
		return n.Storage.ReleaseHolds(ctx, users, sequence)
	}
	return n.Storage.SetHolds(ctx, users, isHeld, sequence)
}

func (n network) AddPeers(peers []wire.NamedAddress) { n.addPeers(peers) }

// raftGroup implements driver.Group.
type raftGroup struct{ *replica }

func (g raftGroup) GetState() *state.State { return g.machine.state.Load() }

func (g raftGroup) GetStatus() driver.RaftStatus {
	status := g.group.GetStatus()
	return driver.RaftStatus{
		Replica: status.Replica, Term: status.Term, Leader: status.Leader,
		Voters: status.Membership.Voters, Lagging: status.Lagging, IsRecovering: status.IsRecovering,
		IsLoading: g.machine.ShouldDeferCampaign(),
	}
}

func (g raftGroup) ListControllerVoters() []wire.ReplicaID {
	return g.controllerGroup.GetStatus().Membership.Voters
}

func (g raftGroup) Propose(term uint64, command state.Command, done func(state.Result)) {
	g.group.Propose(multiraft.Proposal{Data: state.Encode(command), Term: term, Done: func(result any, err error) {
		if err != nil {
			result = state.Result{Rejection: err}
		}
		done(result.(state.Result))
	}})
}

func (g raftGroup) ConfirmLeadership(ctx context.Context) error {
	_, err := g.group.ReadIndexAndWait(ctx)
	return err
}

// NoteActivity causes Raft traffic, during which the failure detectors use their short timeouts.
func (g raftGroup) NoteActivity() { g.group.ReadIndex(func(uint64, error) {}) }

func (g raftGroup) Resign(duration time.Duration) { g.group.Resign(duration) }

func (g raftGroup) SetTarget(voters, learners []wire.ReplicaID) { g.group.SetTarget(voters, learners) }
