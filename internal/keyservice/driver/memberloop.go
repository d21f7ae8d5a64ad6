package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var errSuperseded = fmt.Errorf("the leader does not accept this replica with this seal store: %w", wire.ErrStale)

// memberLoop runs the member's steps. Only its task changes the seal store, so a
// report describes the store until its reply arrives.
type memberLoop struct {
	*Node
	replica          *Replica
	observeReply     func(ReportReply)
	member           erasure.Member
	releasedSequence uint64
	nextReportAt     time.Duration
	feed             leases.FeedHistory
}

// RunMember takes part in seal rounds until ctx ends or the leader supersedes replica. It
// passes each reply of the leader to observeReply, without IsServing until the replica has caught up, and the zero reply after a failed report.
func (n *Node) RunMember(ctx context.Context, replica *Replica, observeReply func(ReportReply)) error {
	loop := memberLoop{Node: n, replica: replica, observeReply: observeReply, member: erasure.Member{
		Replica: n.Record.Get().Replica, Store: n.Store, Clock: n, GetSigningTime: n.GetSigningTime,
		RecordCheckpoint: func(size uint64) error {
			return n.Record.Update(func(record *membership.NodeRecord) { record.CheckpointSize = max(record.CheckpointSize, size) })
		},
	}}
	for ctx.Err() == nil {
		if err := loop.runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// ReleaseShare returns the node's share to leader, who must destroy it.
func (n *Node) ReleaseShare(replica *Replica, leader wire.NodeID, term, epoch uint64) (seal.Share, error) {
	view, status := replica.Group.GetState().View(), replica.Group.GetStatus()
	if err := view.Credentials.CheckNotRemoved(leader); err != nil {
		return seal.Share{}, err
	}
	request := erasure.ShareRequest{Leader: leader, Term: term, Epoch: epoch}
	return erasure.ReleaseShare(n.Store, view, status.Leader, status.Term, request)
}

// ReportStoreTimeout tells the leader that the seal store has failed with timeout. It ignores
// the reply, on which only the member's task may act, and that task is blocked in the store.
func (n *Node) ReportStoreTimeout(ctx context.Context, replica *Replica, timeout error) {
	n.ReportProblem(ctx, "access the seal store", timeout)
	member := erasure.Member{Replica: n.Record.Get().Replica, Store: n.Store, Clock: n}
	report := member.BuildFailureReport(timeout)
	n.describeHistory(&report, replica, replica.Group.GetState().View())
	_, err := n.Network.SendReport(ctx, report)
	n.ReportProblem(ctx, "report to the leader", err)
}

func (n *Node) describeHistory(report *erasure.Report, replica *Replica, view *state.View) {
	report.IsHistoryRestricted, report.MirrorGeneration = !replica.IsHistoryVerified.Load(), n.Store.GetMirrorGeneration()
	if !report.IsHistoryRestricted {
		report.VerifiedMark = view.Mark
	}
}

func (l *memberLoop) runStep(ctx context.Context) error {
	changed, view := l.replica.ControlChanged.Subscribe(), l.replica.Group.GetState().View()
	l.ReportProblem(ctx, "record peers", l.recordPeers(view))
	report := l.StepMember(&l.member, view, l.releasedSequence)
	// A store with a higher mark shows that view may assume too short a lease.
	if view.Incarnation == l.Record.Get().Incarnation && report.LeaseMark <= view.LeasePolicy.PeakMinutes {
		report.ExpiredPosition = l.feed.ObserveView(view, l.GetMonotonicTime())
	}
	l.describeHistory(&report, l.replica, view)
	if report.Problem != "" {
		l.ReportProblem(ctx, "seal round", errors.New(report.Problem))
	}
	if report.GetCommand() != nil || report.AwaitedSequence != 0 || l.GetMonotonicTime() >= l.nextReportAt {
		if l.sendReport(ctx, report) {
			return errSuperseded
		}
	}
	if report.AwaitedSequence == 0 || report.AwaitedSequence > l.releasedSequence {
		l.Wait(ctx, l.nextReportAt-l.GetMonotonicTime(), changed)
	}
	return nil
}

func (l *memberLoop) sendReport(ctx context.Context, report erasure.Report) (isSuperseded bool) {
	l.nextReportAt = l.GetMonotonicTime() + erasure.ReportInterval
	status := l.replica.Group.GetStatus()
	report.IsCatchingUp = status.IsRecovering || status.IsLoading
	if report.IsCatchingUp {
		// The leader should learn promptly that the member counts again.
		l.nextReportAt = l.GetMonotonicTime() + retryDelay
	}
	reply, err := l.Network.SendReport(ctx, report)
	l.ReportProblem(ctx, "report to the leader", err)
	l.releasedSequence = max(l.releasedSequence, reply.ReleasedSequence)
	// Until it has caught up, a replica on an old disk lacks entries that it once acknowledged.
	isCaughtUp := !l.replica.Group.GetStatus().IsRecovering
	if reply.IsHistoryVerified && isCaughtUp {
		l.replica.IsHistoryVerified.Store(true)
	}
	if reply.IsServing {
		l.replica.lacksStoredShares.Store(reply.LacksStoredShares)
	}
	if reply.MayRelocate {
		l.ReportProblem(ctx, "move the seal store", l.Store.Relocate(l.recordStoreCopy))
	}
	if reply.IsCopyDestroyed {
		l.ReportProblem(ctx, "record the destruction of the former seal store", l.Store.RecordCopyDestruction())
	}
	reply.IsServing = reply.IsServing && isCaughtUp
	l.observeReply(reply)
	return reply.IsSuperseded
}

func (l *memberLoop) recordStoreCopy() error {
	return l.Record.Update(func(record *membership.NodeRecord) { record.CopiedWriteCount = l.Store.WriteCount() })
}

// recordPeers follows changes of members, except while the log is replayed. It keeps
// a replaced node that still votes, because an election after a restart may need it.
func (l *memberLoop) recordPeers(view *state.View) error {
	peers, record, status := membership.ListPeers(view.Control), l.Record.Get(), l.replica.Group.GetStatus()
	voters := slices.Concat(status.Voters, l.replica.Group.ListControllerVoters())
	for _, recorded := range record.Peers {
		if slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return voter.Node() == recorded.ID() }) &&
			membership.HasDeparted(view, recorded.ID()) {
			peers = append(peers, recorded)
		}
	}
	if view.Incarnation != record.Incarnation || slices.Equal(peers, record.Peers) || status.IsRecovering {
		return nil
	}
	l.Network.AddPeers(peers)
	return l.Record.Update(func(record *membership.NodeRecord) { record.Peers = peers })
}
