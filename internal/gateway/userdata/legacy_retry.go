package userdata

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// unconfirmedDefaultsBackoff spaces the commits that a leader refuses while it cannot reach the controller.
// Each of them enters the partition's log with its values.
var unconfirmedDefaultsBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 2 * time.Second, Jitter: wait.FullJitter}

// delayLegacyRetry waits if the refused transaction stores a time from the default rules that may have passed.
func (r *Request) delayLegacyRetry(attemptIndex int) {
	now := r.Clock.Now().Add(wire.MaxClockOffset).Unix()
	storesPassedDefault := slices.ContainsFunc(r.Transaction.Commit.Mutations, func(mutation storageapi.Mutation) bool {
		stored := mutation.Expiry
		return !stored.IsHint && stored.Source == storageapi.SourceDefaultRules && storageapi.HasPassed(stored.GetFirstTime(), now)
	})
	if storesPassedDefault {
		_ = unconfirmedDefaultsBackoff.Sleep(r.Context, attemptIndex) // The caller's loop ends with r.ctx.
	}
}
