package client

import "context"

// SetPreferredZone makes the nodes of zone lead the partitions and the key service
// while they are healthy. An empty zone removes the preference.
func (c *Client) SetPreferredZone(ctx context.Context, zone string) (Policy, error) {
	return postJSON[Policy](ctx, c, "preferred-zone", PreferredZoneRequest{Zone: &zone})
}
