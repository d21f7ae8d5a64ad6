package legacy

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestOnlyOneBatchWaitsForAnUnreachableController(t *testing.T) {
	var fetcher DefaultsFetcher
	var isReachable bool
	var waitCount int
	fetch := func(ctx context.Context, _ time.Time) (storageapi.RuleHistory, error) {
		if isReachable {
			return storageapi.RuleHistory{0}, nil
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			waitCount++
		}
		return nil, wire.ErrUnavailable
	}
	for _, isReachable = range []bool{true, false, false, false, true} {
		if _, err := fetcher.FetchHistory(t.Context(), fetch); (err == nil) != isReachable {
			t.Fatalf("error = %v with isReachable = %t", err, isReachable)
		}
	}
	if waitCount != 1 {
		t.Errorf("%d fetches waited for the controller, expected 1", waitCount)
	}
}
