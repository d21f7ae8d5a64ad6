package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	sweepPollInterval = 250 * time.Millisecond
	sweepRetryDelay   = 5 * time.Second
	// sweepClaimDuration only avoids duplicate work, which is harmless.
	sweepClaimDuration = time.Minute
	sweepPageUserCount = 2000
	sweepConcurrency   = 64
	// restoreSweepDelay leaves a sweep two days to finish before a restored version can expire.
	restoreSweepDelay = export.RestoreGracePeriod - 2*24*time.Hour
)

// sweepLifecycleDefaults runs a bucketPass for each user after a change of the default rules
// or a restore. One gateway at a time does so, and records its progress in the controller.
func (b *backend) sweepLifecycleDefaults(ctx context.Context) {
	for wait.Sleep(ctx, sweepPollInterval) == nil {
		state := *b.config.Placement.GetBucketDefaults()
		isIdle := state.Sweep == adminapi.LifecycleSweep{}
		if now := b.estimateClusterTime().Unix(); isIdle && !takeRestoreSweep(&state, now) && !b.takeUpgradeSweep(&state) || now < state.Sweep.ClaimedUntil {
			continue
		}
		if isIdle && b.getClusterVersion() >= wire.ClusterVersion5 {
			state.AppliedRuleHistory = state.RuleHistory
		}
		if err := b.runSweepPass(ctx, state); err != nil && ctx.Err() == nil {
			b.config.Logger.Warn("applying the default lifecycle rules failed; retrying", "error", err)
			_ = wait.Sleep(ctx, sweepRetryDelay) // The loop's condition sees a cancellation.
		}
	}
}

// scheduleRestoreSweep makes a sweep due before the objects of a restore that begins now may first expire, since
// storage nodes free only what has a hint. Restores within that time share two sweeps.
func (b *backend) scheduleRestoreSweep(ctx context.Context) error {
	if !b.storage.StoresRuleGenerations() {
		return nil
	}
	state, err := b.callDefaultsSwap(ctx, placement.BucketDefaultsSwap{})
	for isSwapped := false; err == nil && !isSwapped; {
		state.LastRestoreSweepAt = b.estimateClusterTime().Add(restoreSweepDelay).Unix()
		state.RestoreSweepAt = cmp.Or(state.RestoreSweepAt, state.LastRestoreSweepAt)
		b.endSweepClaim(&state.Sweep)
		state, isSwapped, err = b.swapDefaults(ctx, state)
	}
	return err
}

// endSweepClaim lets any gateway continue, because a new revision stops the one that has the claim.
func (b *backend) endSweepClaim(sweep *adminapi.LifecycleSweep) {
	if sweep.ClaimedUntil != 0 {
		sweep.ClaimedUntil = b.estimateClusterTime().Unix()
	}
}

// takeRestoreSweep reports whether a sweep for restored objects is due, and then removes it from state.
func takeRestoreSweep(state *adminapi.BucketDefaultsState, now int64) bool {
	if !storageapi.HasPassed(state.RestoreSweepAt, now) {
		return false
	}
	if state.LastRestoreSweepAt <= now {
		state.LastRestoreSweepAt = 0
	}
	state.RestoreSweepAt = state.LastRestoreSweepAt
	return true
}

// runSweepPass claims the sweep, and continues it to the last user or until the defaults change.
func (b *backend) runSweepPass(ctx context.Context, state adminapi.BucketDefaultsState) error {
	if err := b.config.Placement.CheckClock(); err != nil {
		return err
	}
	if b.isRestartDue(&state.Sweep) {
		state.Sweep = adminapi.LifecycleSweep{}
	}
	state.Sweep.ClaimedUntil = b.estimateClusterTime().Add(sweepClaimDuration).Unix()
	state, isOwner, err := b.swapDefaults(ctx, state)
	// A partition that has the generation needs no controller for its first expiry. Without it, later changes repeat the broadcast.
	hasGeneration := state.RuleHistory != "" && b.getClusterVersion() >= wire.ClusterVersion5
	if isOwner && hasGeneration && b.broadcastDefaults(ctx, &state) == nil && state.IsStoppingRules {
		state.IsStoppingRules = false
		state, isOwner, err = b.swapDefaults(ctx, state)
	}
	for isPassComplete := false; isOwner && !isPassComplete; {
		started, next := state, state
		if isPassComplete, err = b.sweepPage(ctx, &next.Sweep); err != nil {
			return err
		}
		if next.Sweep == (adminapi.LifecycleSweep{}) {
			next.ReplacedRules = ""
		}
		state, isOwner, err = b.swapDefaults(ctx, next)
		// A page that outlived its claim still counts, or no gateway might ever finish it.
		started.Revision, started.Sweep.ClaimedUntil = state.Revision, state.Sweep.ClaimedUntil
		if next.Revision = state.Revision; err == nil && !isOwner && state == started {
			state, isOwner, err = b.swapDefaults(ctx, next)
		}
	}
	return err
}

func (b *backend) isRestartDue(sweep *adminapi.LifecycleSweep) bool {
	return sweep.RestartAt != 0 && b.estimateClusterTime().Unix() >= sweep.RestartAt
}

// sweepPage processes the users after the cursor, and advances sweep.
func (b *backend) sweepPage(ctx context.Context, sweep *adminapi.LifecycleSweep) (isPassComplete bool, _ error) {
	page, err := b.keyService.ListUsers(ctx, sweep.Cursor, sweepPageUserCount)
	if err != nil {
		return false, err
	}
	// An unavailable partition must not delay all later users.
	if err := b.sweepUsers(ctx, listUserIDs(page.Users), b.finishRuleChange); err != nil {
		b.config.Logger.Warn("applying the default lifecycle rules failed for a user; the sweep will be repeated", "error", err)
		sweep.HasFailures = true
	}
	claimedUntil := b.estimateClusterTime().Add(sweepClaimDuration).Unix()
	if page.NextCursor != "" && !b.isRestartDue(sweep) {
		sweep.Cursor, sweep.ClaimedUntil = page.NextCursor, claimedUntil
		return false, ctx.Err()
	}
	if sweep.RestartAt == 0 && sweep.HasFailures {
		sweep.RestartAt = claimedUntil
	}
	// Nobody claims the next pass before its time. Without one, the sweep is now zero.
	*sweep = adminapi.LifecycleSweep{RestartAt: sweep.RestartAt, ClaimedUntil: sweep.RestartAt}
	return true, ctx.Err()
}

func listUserIDs(users []keyapi.ListedUser) []string {
	return mapSlice(users, func(user keyapi.ListedUser) string { return user.ID })
}

// userSweep has the signature of backend.finishRuleChange.
type userSweep func(ctx context.Context, bucket string, beginLargeScan func() bool) error

// sweepUsers continues after a failure, and returns the first.
func (b *backend) sweepUsers(ctx context.Context, userIDs []string, runPass userSweep) error {
	var workers errgroup.Group
	workers.SetLimit(sweepConcurrency)
	for _, userID := range userIDs {
		workers.Go(func() error { return b.sweepUser(keycache.MarkBackground(ctx), userID, runPass) })
	}
	return workers.Wait()
}

func (b *backend) sweepUser(ctx context.Context, userID string, runPass userSweep) error {
	if err := b.config.Placement.CheckClock(); err != nil {
		return err
	}
	probeContext, cancel := context.WithTimeout(ctx, sweepRetryDelay)
	defer cancel()
	_, err := serveUser(probeContext, b, userID, (*userRequest).loadConfig)
	if err == nil {
		err = runPass(ctx, userID, admitBackgroundScan)
	}
	if errors.Is(err, wire.ErrErased) || errors.Is(err, model.ErrNoSuchBucket) {
		return nil
	}
	return err
}
