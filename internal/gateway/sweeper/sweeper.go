// Package sweeper runs lifecycle passes in the background: over all users after a change of the default rules or
// a restore, and over one bucket whose change of rules was interrupted.
//
// One gateway sweeps, and another continues a minute after it stops. A sweep starts over once after the longest
// gateway lease, to cover a gateway that was cut off, and again if a user was unavailable. Until it has ended, a rule
// with a tag makes a user's first listing read each version that the rest of its filter selects.
package sweeper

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
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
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

// RunSweeps runs a bucketPass for each user after a change of the default rules
// or a restore. One gateway at a time does so, and records its progress in the controller.
func RunSweeps(ctx context.Context, store *userdata.Store) {
	for wait.Sleep(ctx, sweepPollInterval) == nil {
		state := *store.Placement.GetBucketDefaults()
		isIdle := state.Sweep == adminapi.LifecycleSweep{}
		if now := store.EstimateClusterTime().Unix(); isIdle && !takeRestoreSweep(&state, now) && !takeUpgradeSweep(store, &state) || now < state.Sweep.ClaimedUntil {
			continue
		}
		if isIdle && store.GetClusterVersion() >= wire.ClusterVersion5 {
			state.AppliedRuleHistory = state.RuleHistory
		}
		if err := runSweepPass(ctx, store, state); err != nil && ctx.Err() == nil {
			store.Logger.Warn("applying the default lifecycle rules failed; retrying", "error", err)
			_ = wait.Sleep(ctx, sweepRetryDelay) // The loop's condition sees a cancellation.
		}
	}
}

// ScheduleRestoreSweep makes a sweep due before the objects of a restore that begins now may first expire, since
// storage nodes free only what has a hint. Restores within that time share two sweeps.
func ScheduleRestoreSweep(ctx context.Context, store *userdata.Store) error {
	state, err := store.CallDefaultsSwap(ctx, placement.BucketDefaultsSwap{})
	for isSwapped := false; err == nil && !isSwapped; {
		state.LastRestoreSweepAt = store.EstimateClusterTime().Add(restoreSweepDelay).Unix()
		state.RestoreSweepAt = cmp.Or(state.RestoreSweepAt, state.LastRestoreSweepAt)
		EndSweepClaim(store, &state.Sweep)
		state, isSwapped, err = store.SwapDefaults(ctx, state)
	}
	return err
}

// EndSweepClaim lets any gateway continue, because a new revision stops the one that has the claim.
func EndSweepClaim(store *userdata.Store, sweep *adminapi.LifecycleSweep) {
	if sweep.ClaimedUntil != 0 {
		sweep.ClaimedUntil = store.EstimateClusterTime().Unix()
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
func runSweepPass(ctx context.Context, store *userdata.Store, state adminapi.BucketDefaultsState) error {
	if err := store.Placement.CheckClock(); err != nil {
		return err
	}
	if isRestartDue(store, &state.Sweep) {
		state.Sweep = adminapi.LifecycleSweep{}
	}
	state.Sweep.ClaimedUntil = store.EstimateClusterTime().Add(sweepClaimDuration).Unix()
	state, isOwner, err := store.SwapDefaults(ctx, state)
	// A partition that has the generation needs no controller for its first expiry. Without it, later changes repeat the broadcast.
	hasGeneration := state.RuleHistory != "" && store.GetClusterVersion() >= wire.ClusterVersion5
	if isOwner && hasGeneration && store.BroadcastDefaults(ctx, &state) == nil && state.IsStoppingRules {
		state.IsStoppingRules = false
		state, isOwner, err = store.SwapDefaults(ctx, state)
	}
	for isPassComplete := false; isOwner && !isPassComplete; {
		started, next := state, state
		if isPassComplete, err = sweepPage(ctx, store, &next.Sweep); err != nil {
			return err
		}
		if next.Sweep == (adminapi.LifecycleSweep{}) {
			next.ReplacedRules = ""
		}
		state, isOwner, err = store.SwapDefaults(ctx, next)
		// A page that outlived its claim still counts, or no gateway might ever finish it.
		started.Revision, started.Sweep.ClaimedUntil = state.Revision, state.Sweep.ClaimedUntil
		next.Revision = state.Revision
		if err == nil && !isOwner && state == started {
			state, isOwner, err = store.SwapDefaults(ctx, next)
		}
	}
	return err
}

func isRestartDue(store *userdata.Store, sweep *adminapi.LifecycleSweep) bool {
	return sweep.RestartAt != 0 && store.EstimateClusterTime().Unix() >= sweep.RestartAt
}

// sweepPage processes the users after the cursor, and advances sweep.
func sweepPage(ctx context.Context, store *userdata.Store, sweep *adminapi.LifecycleSweep) (isPassComplete bool, _ error) {
	page, err := store.KeyService.ListUsers(ctx, sweep.Cursor, sweepPageUserCount)
	if err != nil {
		return false, err
	}
	finishChange := func(ctx context.Context, bucket string, beginLargeScan func() bool) error {
		return lifecycle.FinishRuleChange(ctx, store, bucket, beginLargeScan)
	}
	// An unavailable partition must not delay all later users.
	if err := sweepUsers(ctx, store, listUserIDs(page.Users), finishChange); err != nil {
		store.Logger.Warn("applying the default lifecycle rules failed for a user; the sweep will be repeated", "error", err)
		sweep.HasFailures = true
	}
	claimedUntil := store.EstimateClusterTime().Add(sweepClaimDuration).Unix()
	if page.NextCursor != "" && !isRestartDue(store, sweep) {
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
	return sliceutil.Map(users, func(user keyapi.ListedUser) string { return user.ID })
}

// userSweep has the signature of lifecycle.FinishRuleChange, without its store.
type userSweep func(ctx context.Context, bucket string, beginLargeScan func() bool) error

// sweepUsers continues after a failure, and returns the first.
func sweepUsers(ctx context.Context, store *userdata.Store, userIDs []string, runPass userSweep) error {
	var workers errgroup.Group
	workers.SetLimit(sweepConcurrency)
	for _, userID := range userIDs {
		workers.Go(func() error { return sweepUser(keycache.MarkBackground(ctx), store, userID, runPass) })
	}
	return workers.Wait()
}

func sweepUser(ctx context.Context, store *userdata.Store, userID string, runPass userSweep) error {
	if err := store.Placement.CheckClock(); err != nil {
		return err
	}
	probeContext, cancel := context.WithTimeout(ctx, sweepRetryDelay)
	defer cancel()
	_, err := userdata.Serve(probeContext, store, userID, (*userdata.Request).LoadConfig)
	if err == nil {
		err = runPass(ctx, userID, lifecycle.AdmitBackgroundScan)
	}
	if errors.Is(err, wire.ErrErased) || errors.Is(err, model.ErrNoSuchBucket) {
		return nil
	}
	return err
}
