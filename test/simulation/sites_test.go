package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const siteRoundTrip = 20 * time.Millisecond

// separateSites spreads the machines of each role over three sites.
func (c *cluster) separateSites() {
	var sites [3][]*machine
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		for index, m := range c.listMachines(role) {
			sites[index%len(sites)] = append(sites[index%len(sites)], m)
		}
	}
	for index, site := range sites {
		c.degradeLinks(site, sites[(index+1)%len(sites)], simnet.Link{Delay: siteRoundTrip / 2})
	}
}

// After the reads, the workload's reads use relays while each storage node in turn loses its peers or pauses.
func TestReadsFromAnotherSiteTakeOneRoundTrip(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, gatewayCount: 3}, func(c *cluster) {
		const userCount = 24
		c.separateSites()
		client, ctx := c.newS3Client(0), c.t.Context()
		var userIDs []string
		for index := range userCount {
			userIDs = append(userIDs, fmt.Sprint("distant-", index))
		}
		testutil.RequireValue(c.admin.CreateUsers(ctx, userIDs...))
		for _, userID := range userIDs {
			testutil.RequireNoError(c.t, client.Put(ctx, userID, "entry", []byte("text")))
		}
		time.Sleep(2 * time.Second)
		var latencies []time.Duration
		for _, userID := range userIDs {
			start := time.Now()
			testutil.RequireValue(client.Get(ctx, userID, "entry"))
			latencies = append(latencies, time.Since(start))
		}
		slices.Sort(latencies)
		if latency := latencies[userCount*3/4]; latency > siteRoundTrip*3/2 {
			c.t.Errorf("a quarter of the reads took at least %s, expected one round trip of %s", latency, siteRoundTrip)
		}
		for _, m := range c.shuffleMachines(wire.RoleStorage) {
			if c.drawBool() {
				m.pause(2 * time.Second)
			} else {
				c.cutLinks([]*machine{m}, c.listMachines(wire.RoleStorage))
			}
			time.Sleep(3 * time.Second)
			c.separateSites()
		}
	})
}
