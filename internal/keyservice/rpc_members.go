package keyservice

import (
	"cmp"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/receipt"
)

func (c leaderCall) acceptReport(report erasure.Report) (driver.ReportReply, error) {
	if report.Replica.Node() != c.peer.ID || (report.Publish != nil && report.Publish.SigningKey != report.SigningKey) {
		return driver.ReportReply{}, fmt.Errorf("node %s reports for another member: %w", c.peer.ID, wire.ErrDenied)
	}
	if err := c.checkCandidate(report.SigningKey); err != nil {
		return driver.ReportReply{}, err
	}
	// The comparison must not see a majority of the reports before the term has seen their verified marks.
	defer c.mirrorComparison.observeReport(report)
	return c.logic.AcceptReport(c.ctx, report)
}

func (c leaderCall) admitCandidate(candidate membership.Candidate) (membership.JoinDecision, error) {
	if name := candidate.Member.Signer.Name; wire.NewNodeID(name) != c.peer.ID {
		return membership.JoinDecision{}, fmt.Errorf("node %s asks to join as %s: %w", c.peer.ID, name, wire.ErrDenied)
	}
	if err := c.checkCandidate(candidate.Member.Signer.PublicKey); err != nil {
		return membership.JoinDecision{}, err
	}
	if err := c.checkCandidateToken(candidate.Member.Signer); err != nil {
		return membership.JoinDecision{}, err
	}
	return c.logic.AdmitCandidate(c.ctx, candidate)
}

func (c leaderCall) recordDestruction(signingKey receipt.PublicKey) (struct{}, error) {
	if err := c.checkCandidate(signingKey); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, c.logic.RecordDestruction(c.ctx, signingKey)
}

func (c leaderCall) confirmNode(request keyapi.ConfirmRequest) (struct{}, error) {
	// A confirmation takes effect in the leader's memory, so it is checked before and not in Apply.
	if identity, hasIdentity := wire.GetRequestIdentity(c.ctx); hasIdentity {
		isRepeated, err := c.logic.FindOutcome(c.ctx)
		if err = cmp.Or(err, c.state.View().CheckAccessKey(identity.AccessKeyID)); isRepeated || err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, c.logic.ConfirmNode(c.ctx, request)
}
