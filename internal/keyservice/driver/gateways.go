package driver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/accesskeys"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// minFeedInterval bounds each gateway's request rate during an erasure wave.
	minFeedInterval = 25 * time.Millisecond
	// gatewayTimeout ends one attempt of a client that waits for an unresponsive gateway's lease.
	gatewayTimeout      = 5 * time.Second
	gatewayPollInterval = 5 * time.Millisecond
)

// RenewLease registers holder if needed, and returns the revocations and access keys that
// it lacks, after waiting up to request.Wait for some. It needs WithRoot.
func (t *Term) RenewLease(ctx context.Context, holder state.LeaseHolder, request keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	t.gatewayClocks.RecordTime(holder.Node, request.WallTimeMillis, t.replica.GetMonotonicTime())
	err := t.Leases.RenewLease(t.State.View(), holder, request)
	if errors.Is(err, wire.ErrNotFound) {
		if _, err = t.Propose(ctx, &state.RegisterLease{Holder: holder}); err == nil {
			err = t.Leases.RenewLease(t.State.View(), holder, request)
		}
	}
	if err != nil {
		return keyapi.LeaseReply{}, err
	}
	wait := min(request.Wait, keyapi.MaxLeaseWait)
	t.replica.Wait(ctx, min(wait, minFeedInterval))
	t.replica.RequestsChanged.WaitUntil(ctx, t.replica, wait-minFeedInterval, func() bool { return leases.HasUpdate(t.State.View(), request) })
	view := t.State.View()
	reply, err := leases.BuildReply(t.State, view, request)
	if refusal := t.Members.CheckStoredShares(view); refusal != nil {
		reply.IsReadOnly = true
		t.reportProblem("accept writes", refusal)
	}
	if err == nil && request.AccessKeyVersion != view.AccessKeyVersion {
		reply.AccessKeys, err = accesskeys.UnwrapAll(t.Unlocked.SubjectKey(), view)
	}
	return reply, err
}

// getExpiredPosition returns a feed position that every valid lease includes. An election does not reset it.
func (t *Term) getExpiredPosition() uint64 {
	return t.Members.GetExpiredPosition(t.State.View(), t.replica.Record.Get().Replica)
}

// waitForGateways returns nil once every gateway has applied the revocation feed up to position, or has lost
// its lease. It reports a timeout as wire.ErrOverloaded, which clients retry.
func (t *Term) waitForGateways(ctx context.Context, position uint64) error {
	deadline := t.replica.GetMonotonicTime() + gatewayTimeout
	for !t.Leases.IsFeedApplied(t.State.View(), position) && t.getExpiredPosition() < position {
		if t.replica.GetMonotonicTime() > deadline {
			return fmt.Errorf("a gateway has not confirmed feed position %d, and its lease has not expired: %w", position, wire.ErrOverloaded)
		}
		if !t.replica.Wait(ctx, gatewayPollInterval) {
			return NewCanceledError(ctx)
		}
	}
	return nil
}
