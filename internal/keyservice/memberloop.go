package keyservice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const reportCallTimeout = 2 * time.Second

var errSuperseded = fmt.Errorf("the leader does not accept this replica with this seal store: %w", wire.ErrStale)

// reportReply is the leader's answer to a erasure.Report.
type reportReply struct {
	IsSuperseded bool `json:"is_superseded"`
	// IsServing means that the root is open and the member is a voter.
	IsServing bool `json:"is_serving"`
	// MayRelocate is an administrator's permission to call seal.Store.Relocate.
	MayRelocate      bool   `json:"may_relocate,omitempty"`
	ArchivedSequence uint64 `json:"archived_sequence"`
	ReleasedSequence uint64 `json:"released_sequence"`
}

// memberLoop runs the member's steps. Only its goroutine changes the seal store,
// so a report describes the store until its reply arrives.
type memberLoop struct {
	*replica
	releasedSequence uint64
	reportedAt       time.Time
	hasServed        bool
}

func (r *replica) runMember(ctx context.Context) error {
	loop := memberLoop{replica: r}
	for ctx.Err() == nil {
		if err := loop.runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (l *memberLoop) runStep(ctx context.Context) error {
	changed, view := l.machine.controlChanged.subscribe(), l.machine.getView()
	l.reportProblem(ctx, "record peers", l.recordPeers(view))
	report := l.member.Step(view, l.releasedSequence)
	if report.Problem != "" {
		l.reportProblem(ctx, "seal round", errors.New(report.Problem))
	}
	if report.GetCommand() != nil || report.AwaitedSequence != 0 || time.Since(l.reportedAt) >= erasure.ReportInterval {
		if l.sendReport(ctx, report) {
			return errSuperseded
		}
	}
	if report.AwaitedSequence == 0 || report.AwaitedSequence > l.releasedSequence {
		waitForEvent(ctx, erasure.ReportInterval-time.Since(l.reportedAt), changed)
	}
	return nil
}

// recordPeers follows changes of members, except while the log is replayed. It keeps
// a replaced node that still votes, because an election after a restart may need it.
func (l *memberLoop) recordPeers(view *state.View) error {
	peers, record := membership.ListPeers(view.Control), l.record.get()
	voters := slices.Concat(l.group.GetStatus().Membership.Voters, l.controllerGroup.GetStatus().Membership.Voters)
	for _, recorded := range record.Peers {
		if slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return voter.Node() == recorded.ID() }) &&
			membership.HasDeparted(view, recorded.ID()) {
			peers = append(peers, recorded)
		}
	}
	if view.Incarnation != record.Incarnation || slices.Equal(peers, record.Peers) || l.group.GetStatus().IsRecovering {
		return nil
	}
	l.addPeers(peers)
	return l.record.update(func(record *membership.NodeRecord) { record.Peers = peers })
}

func (l *memberLoop) sendReport(ctx context.Context, report erasure.Report) (isSuperseded bool) {
	callContext, cancel := context.WithTimeout(ctx, reportCallTimeout)
	defer cancel()
	l.reportedAt = time.Now()
	reply, err := transport.CallJSON[reportReply](callContext, l.leader, transport.LaneControl, methodReport, report)
	l.reportProblem(ctx, "report to the leader", err)
	l.SetReady(reply.IsServing && !l.group.GetStatus().IsRecovering)
	l.releasedSequence = max(l.releasedSequence, reply.ReleasedSequence)
	if l.machine.unarchived != nil {
		l.machine.unarchived.Trim(reply.ArchivedSequence)
	}
	if reply.IsServing && !l.group.GetStatus().IsRecovering {
		l.reportProblem(ctx, "pin the archive's signers", pinSigners(l.SealStore, l.machine.getView()))
	}
	if reply.MayRelocate {
		l.reportProblem(ctx, "move the seal store", l.SealStore.Relocate())
	}
	if reply.IsServing && !l.hasServed {
		l.hasServed = true
		l.reportProblem(ctx, "remove old replicas", l.removeOldReplicas())
	}
	return reply.IsSuperseded
}
