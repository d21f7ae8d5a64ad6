package legacy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// defaultsFetchTimeout bounds the delay of the other commands of a batch.
const defaultsFetchTimeout = time.Second

// DefaultsFetcher is a circuit breaker. Batches that each waited for an unreachable controller
// would occupy all of a gateway's batch slots, and so delay the writes of other users.
type DefaultsFetcher struct {
	// failedAt is the start of the last fetch that failed, or nil.
	failedAt atomic.Pointer[time.Time]
}

// FetchHistory calls fetch, which is storageclient.Client.FetchDefaultRuleHistory, for the current history.
// After a failure it fails without waiting, until the controller has answered a later poll.
func (f *DefaultsFetcher) FetchHistory(ctx context.Context, fetch func(context.Context, time.Time) (storageapi.RuleHistory, error)) (storageapi.RuleHistory, error) {
	if failedAt := f.failedAt.Load(); failedAt != nil {
		canceled, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := fetch(canceled, *failedAt); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, defaultsFetchTimeout)
	defer cancel()
	startedAt := time.Now()
	history, err := fetch(ctx, startedAt)
	if err != nil {
		f.failedAt.Store(&startedAt)
	}
	return history, err
}
