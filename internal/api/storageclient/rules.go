package storageclient

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// maxDefaultsAge exceeds the interval of a gateway's polls of the controller.
	maxDefaultsAge          = 1500 * time.Millisecond
	defaultsMonitorInterval = 250 * time.Millisecond
	// defaultsRelayTimeout covers a storage node's own wait for the controller.
	defaultsRelayTimeout = 2 * time.Second
	// outdatedDefaultsTimeout bounds how long a request waits for default rules that are known to exist.
	outdatedDefaultsTimeout = 3 * time.Second
)

// relayedGeneration is the generation of the default lifecycle rules that a storage node has reported.
type relayedGeneration struct {
	generation int64
	receivedAt time.Time
}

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

// MonitorDefaultRules runs on a gateway until ctx ends. While the gateway's own polls of the controller
// are overdue, it asks storage nodes for the generation of the default lifecycle rules.
func (c *Client) MonitorDefaultRules(ctx context.Context) {
	for wait.Sleep(ctx, defaultsMonitorInterval) == nil {
		if _, err := c.fetchHistoryWithin(ctx, time.Now().Add(-maxDefaultsAge), 0); err != nil && c.TracksChanges() {
			c.fetchRelayedGeneration(ctx)
		}
	}
}

// fetchRelayedGeneration ignores errors, because requests go on while no node reaches the controller.
func (c *Client) fetchRelayedGeneration(ctx context.Context) {
	partitions := c.placement.GetMap().ListPartitions()
	if len(partitions) == 0 {
		return
	}
	nodes := partitions[rand.N(len(partitions))].Nodes
	if len(nodes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, defaultsRelayTimeout)
	defer cancel()
	reply, err := c.endpoint.Call(ctx, nodes[rand.N(len(nodes))], transport.LaneControl, storageapi.MethodFetchDefaultsGeneration, nil)
	decoder := wire.NewDecoder(reply)
	if generation := int64(decoder.Uvarint()); err == nil && decoder.Finish() == nil {
		c.relayedDefaults.Store(&relayedGeneration{generation, time.Now()})
	}
}

// CheckDefaultRules returns wire.ErrUnavailable if a storage node has reported newer default
// lifecycle rules than this node has, and the controller does not supply them.
func (c *Client) CheckDefaultRules(ctx context.Context) error {
	relayed := c.relayedDefaults.Load()
	if relayed == nil {
		return nil
	}
	if cached, err := c.fetchHistoryWithin(ctx, time.Time{}, 0); err != nil || cached.GetGeneration() < relayed.generation {
		if _, err := c.fetchHistoryWithin(ctx, relayed.receivedAt, outdatedDefaultsTimeout); err != nil {
			return err
		}
	}
	c.relayedDefaults.CompareAndSwap(relayed, nil)
	return nil
}

// fetchHistoryWithin is FetchDefaultRuleHistory with a shorter timeout. With a timeout of zero it uses only the last poll.
func (c *Client) fetchHistoryWithin(ctx context.Context, since time.Time, timeout time.Duration) (storageapi.RuleHistory, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.FetchDefaultRuleHistory(ctx, since)
}

// GetClusterTime is placement.Watcher.GetClusterTime.
func (c *Client) GetClusterTime() (time.Time, error) { return c.placement.GetClusterTime() }

// GetClockOffset is placement.Watcher.GetClockOffset.
func (c *Client) GetClockOffset(now time.Time) (time.Duration, error) {
	return c.placement.GetClockOffset(now)
}

// StoresRuleGenerations reports whether a storageapi.Expiry may have other fields than At.
func (c *Client) StoresRuleGenerations() bool {
	return c.placement.GetClusterVersion() >= wire.ClusterVersion3
}
