package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	sweepPollInterval = 250 * time.Millisecond
	sweepRetryDelay   = 5 * time.Second
	// sweepClaimDuration only avoids duplicate work, which is harmless.
	sweepClaimDuration = time.Minute
	sweepPageUserCount = 2000
	sweepConcurrency   = 64
)

// sweepLifecycleDefaults applies changed default rules to the existing objects of all
// users. One gateway at a time does so, and records its progress in the controller.
func (b *backend) sweepLifecycleDefaults(ctx context.Context) {
	for wait.Sleep(ctx, sweepPollInterval) == nil {
		state := *b.config.Placement.GetBucketDefaults()
		if state.Sweep == (client.LifecycleSweep{}) || time.Now().Unix() < state.Sweep.ClaimedUntil {
			continue
		}
		if err := b.runSweepPass(ctx, state); err != nil && ctx.Err() == nil {
			b.config.Logger.Warn("applying the default lifecycle rules failed; retrying", "error", err)
			_ = wait.Sleep(ctx, sweepRetryDelay) // The loop's condition sees a cancellation.
		}
	}
}

// runSweepPass claims the sweep, and continues it to the last user or until the defaults change.
func (b *backend) runSweepPass(ctx context.Context, state client.BucketDefaultsState) error {
	if isRestartDue(&state.Sweep) {
		state.Sweep = client.LifecycleSweep{}
	}
	state.Sweep.ClaimedUntil = time.Now().Add(sweepClaimDuration).Unix()
	state, isOwner, err := b.swapDefaults(ctx, state)
	for isPassComplete := false; isOwner && !isPassComplete; {
		started, next := state, state
		if isPassComplete, err = b.sweepPage(ctx, &next.Sweep); err != nil {
			return err
		}
		state, isOwner, err = b.swapDefaults(ctx, next)
		// A page that outlasted its claim still counts, or no gateway might ever finish it.
		started.Revision, started.Sweep.ClaimedUntil = state.Revision, state.Sweep.ClaimedUntil
		if next.Revision = state.Revision; err == nil && !isOwner && state == started {
			state, isOwner, err = b.swapDefaults(ctx, next)
		}
	}
	return err
}

func isRestartDue(sweep *client.LifecycleSweep) bool {
	return sweep.RestartAt != 0 && time.Now().Unix() >= sweep.RestartAt
}

// sweepPage processes the users after the cursor, and advances sweep.
func (b *backend) sweepPage(ctx context.Context, sweep *client.LifecycleSweep) (isPassComplete bool, _ error) {
	page, err := b.keyService.ListUsers(ctx, sweep.Cursor, sweepPageUserCount)
	if err != nil {
		return false, err
	}
	var workers errgroup.Group
	workers.SetLimit(sweepConcurrency)
	for _, user := range page.Users {
		workers.Go(func() error { return b.sweepUser(ctx, user.ID) })
	}
	// An unavailable partition must not keep old rules in force for all later users.
	if err := workers.Wait(); err != nil {
		b.config.Logger.Warn("applying the default lifecycle rules failed for a user; the sweep will be repeated", "error", err)
		sweep.HasFailures = true
	}
	claimedUntil := time.Now().Add(sweepClaimDuration).Unix()
	if page.NextCursor != "" && !isRestartDue(sweep) {
		sweep.Cursor, sweep.ClaimedUntil = page.NextCursor, claimedUntil
		return false, ctx.Err()
	}
	if sweep.RestartAt == 0 && sweep.HasFailures {
		sweep.RestartAt = claimedUntil
	}
	// Nobody claims the next pass before its time. Without one, the sweep is now zero.
	*sweep = client.LifecycleSweep{RestartAt: sweep.RestartAt, ClaimedUntil: sweep.RestartAt}
	return true, ctx.Err()
}

func (b *backend) sweepUser(ctx context.Context, userID string) error {
	probeContext, cancel := context.WithTimeout(ctx, sweepRetryDelay)
	defer cancel()
	config, err := serveUser(probeContext, b, userID, (*userRequest).loadConfig)
	if err == nil && len(config.Lifecycle) == 0 {
		scanContext, cancel := context.WithTimeout(ctx, fullScanTimeout)
		defer cancel()
		err = b.rescheduleBucket(scanContext, userID)
	}
	if errors.Is(err, wire.ErrErased) || errors.Is(err, s3api.ErrNoSuchBucket) {
		return nil
	}
	return err
}
