package storageclient

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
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

// GetControllerTime is placement.Watcher.GetControllerTime.
func (c *Client) GetControllerTime() time.Time { return c.placement.GetControllerTime() }

// StoresRuleGenerations reports whether a storageapi.Expiry may have other fields than At.
func (c *Client) StoresRuleGenerations() bool {
	return c.placement.GetClusterVersion() >= wire.ClusterVersion3
}
