package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// confirmationTimeout ends one attempt of the client, so that the error that it
// reports says what the node waits for.
const confirmationTimeout = 4 * time.Second

// ReportReply is the leader's answer to an erasure.Report.
type ReportReply struct {
	IsSuperseded bool `json:"is_superseded"`
	// IsServing means that the root is open and the member is a voter.
	IsServing bool `json:"is_serving"`
	membership.StoreApproval
	ArchivedSequence uint64 `json:"archived_sequence"`
	ReleasedSequence uint64 `json:"released_sequence"`
	// IsHistoryVerified is as in Replica.
	IsHistoryVerified bool `json:"is_history_verified,omitempty"`
	// IsHistoryRestricted is as in erasure.Report.
	IsHistoryRestricted bool `json:"is_history_restricted,omitempty"`
	// LacksStoredShares means that membership.Tracker.CheckStoredShares fails.
	LacksStoredShares bool `json:"lacks_stored_shares,omitempty"`
}

// AcceptReport records a member's health, and commits its seal key or cosignature.
func (t *Term) AcceptReport(ctx context.Context, report erasure.Report) (ReportReply, error) {
	group := t.GetGroupStatus()
	if t.Members.ObserveReport(t.State.View(), group, report) {
		return ReportReply{IsSuperseded: true}, nil
	}
	t.acceptVerifiedMark(report.Replica, report.VerifiedMark)
	if !group.IsRootOpen {
		return ReportReply{}, nil
	}
	if command := report.GetCommand(); command != nil {
		// A rejection means that the member's view was outdated, which passes.
		if _, err := t.Propose(ctx, command); wire.IsTransient(err) {
			return ReportReply{}, err
		}
	}
	approval, err := t.takeApproval(ctx, report)
	if err != nil {
		return ReportReply{}, err
	}
	_ = t.Services.WaitForArchive(ctx, report.AwaitedSequence, erasure.ReportInterval) // The reply says how far it is.
	isHistoryVerified := t.CheckHistory() == nil
	return ReportReply{
		IsServing:           group.IsFullVoter(t.State.View(), report.Replica),
		StoreApproval:       approval,
		ArchivedSequence:    t.GetArchivedSequence(),
		ReleasedSequence:    t.GetReleasedSequence(),
		IsHistoryVerified:   isHistoryVerified,
		IsHistoryRestricted: !isHistoryVerified,
		LacksStoredShares:   t.Members.CheckStoredShares(t.State.View()) != nil,
	}, nil
}

// AdmitCandidate gives a node a new replica, or says why it must wait.
func (t *Term) AdmitCandidate(ctx context.Context, candidate membership.Candidate) (membership.JoinDecision, error) {
	for {
		decision, command, err := t.Members.DecideJoin(t.State.View(), t.GetGroupStatus(), candidate)
		if command == nil {
			decision.CopiedWriteCount = t.State.View().GetCopiedWriteCount(candidate.Member.Signer.PublicKey, 0)
			return decision, err
		}
		if _, err := t.Propose(ctx, command); err != nil {
			return decision, err
		}
	}
}

// RecordDestruction accepts a key node's report that it has reset a seal store.
func (t *Term) RecordDestruction(ctx context.Context, signingKey receipt.PublicKey) error {
	_, err := t.Propose(ctx, &state.RecordDestruction{SigningKeys: []receipt.PublicKey{signingKey}})
	return err
}

// ConfirmNode applies an administrator's confirmation. It fails with wire.ErrUnavailable
// while the node does not yet hold a share in a confirmed store.
func (t *Term) ConfirmNode(ctx context.Context, request keyapi.ConfirmRequest) error {
	if request.IsDestroyed {
		return t.confirmDestruction(ctx, request.Name)
	}
	for requestedAt := t.replica.GetMonotonicTime(); ; {
		command, err := t.Members.ConfirmNode(t.State.View(), request.Name, requestedAt)
		if command != nil {
			_, err = t.Propose(ctx, command)
		}
		isDue := t.replica.GetMonotonicTime()-requestedAt > confirmationTimeout
		if !errors.Is(err, wire.ErrUnavailable) {
			return err
		}
		if isDue || !t.replica.Wait(ctx, retryDelay) {
			return cmp.Or(t.checkCopyArchived(ctx, request.Name), err)
		}
	}
}

// confirmDestruction covers the former media of the seal store of the member called name,
// and the stores of former members with that name.
func (t *Term) confirmDestruction(ctx context.Context, name string) error {
	hadFormerCopy := false
	for requestedAt := t.replica.GetMonotonicTime(); t.Members.ApproveCopyDestruction(t.State.View(), name); hadFormerCopy = true {
		if t.replica.GetMonotonicTime()-requestedAt > confirmationTimeout || !t.replica.Wait(ctx, retryDelay) {
			return fmt.Errorf("key node %s has not recorded the destruction in its seal store: %w", name, wire.ErrUnavailable)
		}
	}
	command, err := membership.BuildDestructionRecord(t.State.View(), name)
	if err == nil {
		_, err = t.Propose(ctx, command)
	} else if hadFormerCopy && errors.Is(err, wire.ErrNotFound) {
		return nil
	}
	return err
}
