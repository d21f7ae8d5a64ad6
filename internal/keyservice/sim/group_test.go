package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

type pendingRead struct {
	context string
	index   uint64
	done    chan struct{}
}

// GetState and the methods below implement driver.Group.
func (r *replica) GetState() *state.State { return r.state }

func (r *replica) GetStatus() driver.RaftStatus {
	status := r.raft.BasicStatus()
	described := driver.RaftStatus{Replica: r.replicaID, Term: status.Term, Leader: wire.ReplicaID(status.Lead).Node(), Voters: r.listVoters()}
	described.IsLoading = r.isLoading
	if r.isLeading() {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if slices.Contains(r.membership.Voters, id) && (!progress.RecentActive || progress.Match < status.Commit) {
				described.Lagging = append(described.Lagging, wire.ReplicaID(id))
			}
		})
	}
	return described
}

func (r *replica) ListControllerVoters() []wire.ReplicaID { return r.listVoters() }

func (r *replica) Propose(termNumber uint64, command state.Command, done func(state.Result)) {
	if epoch, isEpoch := command.(*state.CommitEpoch); isEpoch {
		if r.bug.alterEpoch != nil {
			r.bug.alterEpoch(r, epoch)
		}
		r.deposeOnEpoch(r.node)
	}
	if replacement, isReplacement := command.(*state.ReplaceMember); isReplacement && r.omitsGrants {
		replacement.NeedsGrant = false
	}
	r.oracle.pipelineCounts.countProposal(r.state, command)
	data := state.Encode(command)
	r.oracle.findings.AddCommand(data)
	// Raft drops proposals during a leadership transfer.
	if termNumber != r.ledTerm || !r.isLeading() || r.raft.Propose(data) != nil {
		done(state.Result{Rejection: wire.ErrNotLeader})
		return
	}
	r.callbacks = append(r.callbacks, done)
}

func (r *replica) ConfirmLeadership(ctx context.Context) error {
	if !r.isLeading() {
		return wire.ErrNotLeader
	}
	read := &pendingRead{context: fmt.Sprint(r.random.Uint64()), index: math.MaxUint64, done: make(chan struct{})}
	r.reads = append(r.reads, read)
	r.raft.ReadIndex([]byte(read.context))
	if r.Wait(ctx, maxOutage, read.done); !isClosed(read.done) {
		return wire.ErrUnavailable
	}
	return nil
}

func (*replica) NoteActivity() {}

func (r *replica) Resign(duration time.Duration) {
	r.declinesUntil = r.now + duration
	lagging := r.GetStatus().Lagging
	for _, node := range r.nodes {
		if other := node.replica; r.isLeading() && other != nil && other.declinesUntil <= r.now &&
			slices.Contains(r.listVoters(), other.replicaID) && !slices.Contains(lagging, other.replicaID) {
			r.raft.TransferLeader(uint64(other.replicaID))
			return
		}
	}
}

func (r *replica) SetTarget(voters, learners []wire.ReplicaID) {
	if r.isLeading() && !r.faults.isMembershipFrozen {
		r.changeMembership(voters, learners)
	}
}

func (r *replica) isLeading() bool {
	status := r.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.Term == r.ledTerm
}

func (r *replica) startLeading(termNumber uint64) {
	r.oracle.checkRootOpens(r.state.View())
	r.ledTerm = termNumber
	r.logic.ObserveLeadership(termNumber, true)
}

func (r *replica) stopLeading() {
	for _, done := range r.callbacks {
		done(state.Result{Rejection: wire.ErrUnavailable})
	}
	r.ledTerm, r.callbacks, r.reads = 0, nil, nil
	r.logic.ObserveLeadership(r.raft.BasicStatus().Term, false)
}

func (r *replica) finishReads(confirmed []raft.ReadState) {
	r.reads = slices.DeleteFunc(r.reads, func(read *pendingRead) bool {
		for _, confirmation := range confirmed {
			if string(confirmation.RequestCtx) == read.context {
				read.index = confirmation.Index
			}
		}
		if read.index <= r.state.View().AppliedIndex {
			close(read.done)
		}
		return isClosed(read.done)
	})
}
