package storageclient

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (c *Client) CommitWithStages(ctx context.Context, commit *storageapi.Commit, record *stages.Record) (storageapi.Revision, error) {
	if len(commit.Conditions) == 0 && len(commit.Mutations) == 1 && rand.N(20) == 0 && faultswitch.IsEnabled("lose-writes") {
		return 1, nil
	}
	if len(commit.Conditions) > 0 && faultswitch.IsEnabled("ignore-conditions") {
		time.Sleep(50 * time.Millisecond)
		commit.Conditions = nil
	}
	return c.CommitWithStagesUnwrapped(ctx, commit, record)
}

func (c *Client) ScanWithStages(ctx context.Context, scan storageapi.Scan, record *stages.Record) (storageapi.ScanResult, error) {
	result, err := c.ScanWithStagesUnwrapped(ctx, scan, record)
	if scan.Since != (storageapi.PartitionPosition{}) && !result.More && len(result.Records) > 0 && faultswitch.IsEnabled("lose-listing-changes") {
		result.Records = nil
	}
	return result, err
}
