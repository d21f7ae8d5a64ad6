package sweeper

import (
	"context"

	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// FinishRuleChanges completes the changes that other requests have left, until ctx ends.
func FinishRuleChanges(ctx context.Context, store *userdata.Store) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case bucket := <-store.GetUnfinishedBuckets():
			if err := lifecycle.FinishRuleChange(ctx, store, bucket, lifecycle.AdmitBackgroundScan); err != nil && ctx.Err() == nil {
				store.Logger.Warn("applying a bucket's lifecycle rules failed; a later request for the bucket repeats it", "error", err)
				_ = wait.Sleep(ctx, userdata.RuleChangeTimeout) // The loop's condition sees a cancellation.
			}
		}
	}
}
