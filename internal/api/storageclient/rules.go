package storageclient

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// FetchDefaultRuleHistory returns the history of the default lifecycle rules, with every
// change before since.
func (c *Client) FetchDefaultRuleHistory(ctx context.Context, since time.Time) (storageapi.RuleHistory, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	text, err := c.placement.WaitForDefaultRuleHistory(ctx, since)
	if err != nil {
		return nil, err
	}
	return storageapi.ParseRuleHistory(text)
}

// GetClusterTime is placement.Watcher.GetClusterTime.
func (c *Client) GetClusterTime() (time.Time, error) { return c.placement.GetClusterTime() }

// GetClockOffset is placement.Watcher.GetClockOffset.
func (c *Client) GetClockOffset(now time.Time) (time.Duration, error) {
	return c.placement.GetClockOffset(now)
}
