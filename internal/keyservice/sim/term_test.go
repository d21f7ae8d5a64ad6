package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const leaderStepInterval = 50 * time.Millisecond

type pendingRead struct {
	context string
	index   uint64
	handle  func(*term)
}

// term is one period of leadership. It follows the term of package keyservice.
type term struct {
	*replica
	number    uint64
	logic     *driver.Term
	shares    []seal.Share
	unlocked  *lookup.Unlocked
	sequencer *erasure.Sequencer
	schedule  pacing.EpochSchedule
	writer    *archive.Writer

	reads []*pendingRead
	// callbacks has one element for each proposal that is not applied, in log order.
	callbacks []func(state.Result)
	creations []creationRequest
	// Each of these counts the unapplied proposals of one of the leader's loops.
	treeProposalCount, epochProposalCount, stepProposalCount int
}

func (r *replica) newTerm(number uint64) *term {
	r.traceEvent("%s leads term %d", r.name, number)
	r.oracle.checkRootOpens(r.state.View())
	logic := driver.NewTerm(erasure.LeaderConfig{State: r.state, Clock: r.host, PartitionCount: partitionCount})
	return &term{replica: r, number: number, logic: logic}
}

func (t *term) isCurrent() bool {
	status := t.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.Term == t.number
}

func (t *term) getGroupStatus() membership.GroupStatus {
	return membership.GroupStatus{Voters: t.listVoters(), ControllerVoters: t.listVoters(), IsRootOpen: t.unlocked != nil}
}

func (t *term) useLeaderLease() bool {
	if recordConfirmation := t.logic.LeaderLease.StartRenewal(); recordConfirmation != nil {
		for _, voter := range t.listVoters() {
			t.sendToReplica(t.findNode(voter.Node()), func(r *replica) {
				if status := r.raft.BasicStatus(); r.member.Replica == voter && status.Term == t.number && wire.ReplicaID(status.Lead).Node() == t.id {
					r.sendMessage(t.host, func() { recordConfirmation(voter) })
				}
			})
		}
	}
	return t.isCurrent() && t.logic.LeaderLease.IsValid(t.listVoters())
}

// propose calls done with the result, unless the term ends first.
func (t *term) propose(command state.Command, done func(state.Result)) {
	data := state.Encode(command)
	t.oracle.findings.AddCommand(data)
	if t.isCurrent() && t.raft.Propose(data) == nil {
		t.callbacks = append(t.callbacks, done)
		return
	}
	// Raft drops proposals during a leadership transfer, which may fail.
	t.sendToReplica(t.node, func(r *replica) {
		if r.term == t {
			t.propose(command, done)
		}
	})
}

func (t *term) proposeCounted(command state.Command, pendingCount *int) {
	*pendingCount++
	t.propose(command, func(state.Result) { *pendingCount-- })
}

func (t *term) finishProposal(result state.Result) {
	done := t.callbacks[0]
	t.callbacks = t.callbacks[1:]
	done(result)
}

func (t *term) finishReads(confirmed []raft.ReadState) {
	t.reads = slices.DeleteFunc(t.reads, func(read *pendingRead) bool {
		for _, confirmation := range confirmed {
			if string(confirmation.RequestCtx) == read.context {
				read.index = confirmation.Index
			}
		}
		view := t.state.View()
		if read.index <= view.AppliedIndex && view.Incarnation == t.disk.record.Incarnation {
			read.handle(t)
		}
		return read.index <= view.AppliedIndex
	})
}

func (t *term) runTick() {
	isStepDue := t.now%leaderStepInterval == 0
	switch {
	case t.state.View().Incarnation < t.disk.record.Incarnation:
		if t.treeProposalCount == 0 {
			t.proposeCounted(requireValue(t.disk.record.Bootstrap.BuildFirstCommand(t.state)), &t.treeProposalCount)
		}
		return
	case t.state.View().Version < wire.MaxClusterVersion:
		if t.treeProposalCount == 0 {
			t.proposeCounted(&state.RaiseVersion{Version: wire.MaxClusterVersion}, &t.treeProposalCount)
		}
	case t.unlocked != nil:
		t.runSequencer()
		if isStepDue {
			t.runErasures()
			t.writeArchive()
		}
	case isStepDue:
		t.requestShares()
	}
	if isStepDue && !t.faults.isMembershipFrozen {
		t.changeMembership()
	}
}

func (t *term) requestShares() {
	view := t.state.View()
	request := erasure.ShareRequest{Leader: t.id, Term: t.number, Epoch: view.Epoch}
	for _, sealed := range view.SealedRoot.Shares {
		t.sendToReplica(t.findNode(sealed.Member), func(holder *replica) {
			status := holder.raft.BasicStatus()
			share, err := holder.member.ReleaseShare(holder.state.View(), wire.ReplicaID(status.Lead).Node(), status.Term, request)
			holder.sendToReplica(t.node, func(r *replica) {
				if err == nil && r.term == t && t.unlocked == nil {
					t.shares = append(slices.DeleteFunc(t.shares, func(held seal.Share) bool { return held.Member == share.Member }), share)
					t.unlocked, t.problem = lookup.Unlock(t.state, t.shares)
					if t.unlocked != nil {
						t.sequencer = erasure.NewSequencer(t.state, t.unlocked.Keyring())
						t.schedule = pacing.EpochSchedule{Pacer: pacing.NewRemovalPacer(t.host), Shape: treeShape}
					}
				}
			})
		})
	}
}

func (t *term) runSequencer() {
	if t.treeProposalCount > 0 || (len(t.creations) > 0 && t.epochProposalCount > 0) {
		return
	}
	view := t.state.View()
	// An early epoch is always safe. It makes the few erasures of a run fill the pipeline.
	if work, isNeeded := t.sequencer.GetWork(view, t.logic.GetReleasedSequence()); isNeeded && !work.IsBlocked &&
		t.epochProposalCount < pacing.MaxInFlightEpochCount &&
		(t.schedule.GetDelay(work, view.UserCount) == 0 || (t.epochProposalCount > 0 && view.Replacement == nil)) {
		epoch := requireValue(t.sequencer.BuildEpoch(view, t.schedule.GetRemovalLimit(view.UserCount)))
		t.schedule.RecordEpoch(len(epoch.Update.Removed))
		t.proposeEpoch(epoch)
	} else if len(t.creations) > 0 {
		t.commitCreations()
	}
}

func (t *term) proposeEpoch(epoch *state.CommitEpoch) {
	if t.bug.alterEpoch != nil {
		t.bug.alterEpoch(t, epoch)
	}
	t.deposeOnEpoch(t.node)
	if t.epochProposalCount++; t.epochProposalCount > 1 {
		t.traceEvent("%s has %d epochs in flight", t.name, t.epochProposalCount)
	}
	t.propose(epoch, func(result state.Result) {
		t.epochProposalCount--
		t.sequencer.FinishEpoch(result.Rejection == nil)
	})
}

func (t *term) runErasures() {
	if t.stepProposalCount > 0 {
		return
	}
	for _, command := range requireValue(t.logic.Step()) {
		t.proposeCounted(command, &t.stepProposalCount)
	}
	for _, batch := range t.logic.Erasures.StartFences() {
		isCommitted := t.now >= t.storage.downUntil[batch.Partition]
		for _, storageID := range batch.StorageIDs {
			t.storage.fenced[storageID] = t.storage.fenced[storageID] || isCommitted
		}
		t.logic.Erasures.FinishFence(batch, isCommitted)
	}
}

func (t *term) acceptReport(report erasure.Report) (isSuperseded bool) {
	isSuperseded = t.logic.Members.ObserveReport(t.state.View(), t.getGroupStatus(), report)
	if command := report.GetCommand(); !isSuperseded && command != nil && t.unlocked != nil {
		t.propose(command, func(state.Result) {})
	}
	return isSuperseded
}

func (t *term) admitCandidate(candidate membership.Candidate, reply func(membership.Admission, error)) {
	admission, command, err := t.logic.Members.DecideJoin(t.state.View(), t.getGroupStatus(), candidate)
	if command == nil {
		reply(admission, err)
		return
	}
	t.propose(command, func(result state.Result) {
		if result.Rejection == nil {
			t.admitCandidate(candidate, reply)
		}
	})
}
