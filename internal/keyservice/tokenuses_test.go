package keyservice

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// startLeaderTerm starts the stopped key nodes, and returns the term of their leader.
func (c *mirroredCluster) startLeaderTerm() *term {
	started := make(chan *node, len(c.nodes))
	c.instrumentNode = func(n *node) { started <- n }
	c.startNodes(c.nodes...)
	time.Sleep(comparisonTimeout)
	leader := <-started
	for leader.Name != c.findLeader().name {
		leader = <-started
	}
	return getLeaderTerm(c.testCluster, leader)
}

func TestLimitedTokenIsUsedWithoutTheRepository(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.stopNodes(c.nodes...)
		mount := c.unmountRepository()
		call := leaderCall{term: c.startLeaderTerm(), ctx: c.ctx}
		token := pki.GenerateToken(wire.RoleGateway).NewRecord("")
		token.MaxUses = 2
		testutil.RequireValue(call.propose(c.ctx, &state.CreateToken{Token: token}))
		useToken := func(name string) error {
			testutil.RequireValue(call.propose(c.ctx, &state.EnrollNode{TokenID: token.GetID(), Name: name, Role: wire.RoleGateway}))
			return call.waitUntilTokenUseIsArchived(wire.NewNodeID(name))
		}
		testutil.RequireNoError(t, useToken("gateway-2"))
		stopMirrors(c.mirrors...)
		requireErrorClass(t, useToken("gateway-3"), wire.ErrUnavailable)

		// A recovery from the repository alone would return the use to the token.
		c.loseKeyDirectories()
		mount()
		_, err := c.recoverAll(RecoveryConfig{})
		requireErrorClass(t, err, ErrMirrorsMissing)
	})
}
