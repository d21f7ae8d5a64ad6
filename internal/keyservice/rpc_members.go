package keyservice

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
)

func (c leaderCall) acceptReport(report erasure.Report) (reportReply, error) {
	if report.Replica.Node() != c.peer.ID || (report.Publish != nil && report.Publish.SigningKey != report.SigningKey) {
		return reportReply{}, fmt.Errorf("node %s reports for another member: %w", c.peer.ID, wire.ErrDenied)
	}
	if err := c.checkCandidate(report.SigningKey); err != nil {
		return reportReply{}, err
	}
	group := c.getGroupStatus()
	if c.logic.Members.ObserveReport(c.state.View(), group, report) {
		return reportReply{IsSuperseded: true}, nil
	}
	if !group.IsRootOpen {
		return reportReply{}, nil
	}
	if command := report.GetCommand(); command != nil {
		// A rejection means that the member's view was outdated, which passes.
		if _, err := c.propose(c.ctx, command); wire.IsTransient(err) {
			return reportReply{}, err
		}
	}
	c.archiver.waitForSequence(c.ctx, report.AwaitedSequence, erasure.ReportInterval)
	return reportReply{
		IsServing:        group.IsFullVoter(c.state.View(), report.Replica),
		MayRelocate:      c.logic.Members.TakeRelocation(report.Replica),
		ArchivedSequence: c.logic.GetArchivedSequence(),
		ReleasedSequence: c.logic.GetReleasedSequence(),
	}, nil
}

func (c leaderCall) admitCandidate(candidate membership.Candidate) (membership.Admission, error) {
	if name := candidate.Member.Signer.Name; wire.NewNodeID(name) != c.peer.ID {
		return membership.Admission{}, fmt.Errorf("node %s asks to join as %s: %w", c.peer.ID, name, wire.ErrDenied)
	}
	if err := c.checkCandidate(candidate.Member.Signer.PublicKey); err != nil {
		return membership.Admission{}, err
	}
	for {
		admission, command, err := c.logic.Members.DecideJoin(c.state.View(), c.getGroupStatus(), candidate)
		if command == nil {
			return admission, err
		}
		if _, err := c.propose(c.ctx, command); err != nil {
			return admission, err
		}
	}
}
