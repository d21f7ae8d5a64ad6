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
	gatewayTimeout = 5 * time.Second
	pollInterval   = 5 * time.Millisecond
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
	if err := t.Leases.RecordGrant(view, holder); err != nil {
		return keyapi.LeaseReply{}, err
	}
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
func (t *Term) getExpiredPosition(view *state.View) uint64 {
	return t.Members.GetExpiredPosition(view, t.replica.Record.Get().Replica)
}

// waitForGateways returns nil once every gateway has applied target or lost its lease. It
// reports a timeout as wire.ErrOverloaded, which clients retry for as long as it lasts.
func (t *Term) waitForGateways(ctx context.Context, target leases.Target) error {
	isApplied := func() bool {
		view, isKnown := t.getLeaseView()
		isExpired := target.AccessKeyVersion == 0 && t.getExpiredPosition(view) >= target.Position
		return isKnown && (isExpired || t.Leases.IsApplied(view, target))
	}
	if t.pollUntil(ctx, gatewayTimeout, isApplied) {
		return nil
	}
	if ctx.Err() != nil {
		return NewCanceledError(ctx)
	}
	return fmt.Errorf("a gateway has not confirmed the change, and its lease of up to %s has not expired: %w",
		t.State.View().LeasePolicy.GetBound(), wire.ErrOverloaded)
}

// ConfirmAccessKeys answers keyclient.Client.ConfirmAccessKeys.
func (t *Term) ConfirmAccessKeys(ctx context.Context) error {
	return t.waitForGateways(ctx, leases.Target{AccessKeyVersion: t.State.View().AccessKeyVersion})
}

// PropagateAccessKeys returns once every gateway has the current access keys, or
// no longer denies that a key exists because its list lacks it.
func (t *Term) PropagateAccessKeys(ctx context.Context) {
	target := leases.Target{AccessKeyVersion: t.State.View().AccessKeyVersion}
	t.pollUntil(ctx, keyapi.AddClockMargin(keyapi.AccessKeyListLifetime), func() bool { return t.Leases.IsConfirmed(t.State.View(), target) })
}

// pollUntil reports whether condition held before timeout passed or ctx ended.
func (t *Term) pollUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	for deadline := t.replica.GetMonotonicTime() + timeout; !condition(); {
		if t.replica.GetMonotonicTime() > deadline || !t.replica.Wait(ctx, pollInterval) {
			return false
		}
	}
	return true
}
