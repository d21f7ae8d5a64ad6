package sweeper

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// ruleChangeClaimInterval is how often an idle gateway asks the controller for overdue changes of rules.
const ruleChangeClaimInterval = 15 * time.Second

// FinishRuleChanges completes the changes that other requests have left, until ctx ends. It learns of them from this
// gateway's requests, and for idle buckets from the controller.
func FinishRuleChanges(ctx context.Context, store *userdata.Store) {
	for claims := time.Tick(ruleChangeClaimInterval); ctx.Err() == nil; {
		var err error
		select {
		case <-ctx.Done():
		case bucket := <-store.GetUnfinishedBuckets():
			err = lifecycle.FinishRuleChange(ctx, store, bucket, lifecycle.AdmitBackgroundScan)
		case <-claims:
			err = finishClaimedChanges(ctx, store)
		}
		if err != nil && ctx.Err() == nil {
			store.Logger.Warn("applying a bucket's lifecycle rules failed; it will be repeated", "error", err)
			_ = wait.Sleep(ctx, userdata.RuleChangeTimeout) // The loop's condition sees a cancellation.
		}
	}
}

// finishClaimedChanges continues after the failure of a bucket, and returns the first.
func finishClaimedChanges(ctx context.Context, store *userdata.Store) error {
	userIDs, err := claimRuleChanges(ctx, store)
	if err != nil {
		store.Logger.Debug("claiming unfinished changes of rules failed", "error", err)
	}
	finishChange := func(ctx context.Context, bucket string, beginLargeScan func() bool) error {
		return lifecycle.FinishRuleChange(ctx, store, bucket, beginLargeScan)
	}
	return sweepUsers(ctx, store, userIDs, finishChange)
}

func claimRuleChanges(ctx context.Context, store *userdata.Store) (userIDs []string, _ error) {
	if store.GetClusterVersion() < wire.ClusterVersion6 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ruleChangeClaimInterval)
	defer cancel()
	storageIDs, err := store.Controller.ClaimRuleChanges(ctx)
	if err != nil || len(storageIDs) == 0 {
		return nil, err
	}
	return store.KeyService.FindUserIDs(ctx, storageIDs)
}
