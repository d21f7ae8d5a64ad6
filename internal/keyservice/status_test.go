package keyservice

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestStatusCountsNoShareOfAMemberThatTrailsTheLog(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitUntilHealthy(c.nodes...)
		leader := c.findLeader()
		follower := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node != leader })]
		follower.endpoint.RemoveHandler(wire.RaftMethodBase) // It still reports and answers pings, but gets no entries.
		c.createUser("erased")
		c.eraseUser("erased")
		testutil.WaitUntil(t, testTimeout, "status shows that the follower is catching up", func() bool {
			return slices.ContainsFunc(c.getStatus().Members, func(member keyapi.MemberStatus) bool {
				return member.Name == follower.name && member.Reachable && member.IsCatchingUp && !member.HasShare
			})
		})
	})
}
