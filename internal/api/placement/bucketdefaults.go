package placement

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// BucketDefaultsSwap replaces the bucket defaults if their revision is ExpectedRevision.
// The reply is the state afterwards. An empty Next.Revision only reads it. Once a copy of the
// caller's request has swapped, the reply has Next.Revision, so that the caller does not swap again.
type BucketDefaultsSwap struct {
	ExpectedRevision string                       `json:"expected_revision"`
	Next             adminapi.BucketDefaultsState `json:"next"`
}

var noBucketDefaults adminapi.BucketDefaultsState

// GetBucketDefaults returns a state that the caller must not modify. A gateway's watcher
// has it before its first map, and returns the same pointer until it changes.
func (w *Watcher) GetBucketDefaults() *adminapi.BucketDefaultsState {
	if state := w.bucketDefaults.Load(); state != nil {
		return state
	}
	return &noBucketDefaults
}

type fetchedRuleHistory struct {
	text        string
	requestedAt time.Time
}

// WaitForDefaultRuleHistory returns adminapi.BucketDefaultsState.RuleHistory as the controller
// reported it after since.
func (w *Watcher) WaitForDefaultRuleHistory(ctx context.Context, since time.Time) (string, error) {
	for w.client != nil {
		if history := w.ruleHistory.Load(); history != nil && !history.requestedAt.Before(since) {
			return history.text, nil
		}
		w.RequestRefresh()
		if wait.Sleep(ctx, minFetchInterval/5) != nil {
			return "", fmt.Errorf("the controller has not reported the default lifecycle rules: %w", wire.ErrUnavailable)
		}
	}
	return "", nil // A static watcher has no defaults.
}
