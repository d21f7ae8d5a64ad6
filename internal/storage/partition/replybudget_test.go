package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestLargeScanWaitsForTheQueuedRepliesAndASmallOneDoesNot(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, Config{}), newUser(1)
		c.commit(newPut(user, newKey(1), newValue(1, 1<<20)))
		leader, _ := c.findLeader()
		scanValues := func() error {
			_, err := c.client.Scan(t.Context(), storageapi.Scan{User: user, IncludeValues: true})
			return err
		}
		for range 2 * maxPeerReplyBytes >> 20 {
			testutil.RequireNoError(t, scanValues())
		}
		budget := leader.server.limits.replies.node
		testutil.RequireNoError(t, budget.Acquire(t.Context(), maxNodeReplyBytes))
		testutil.RequireError(t, scanValues(), wire.ErrOverloaded)
		testutil.RequireValue(c.client.Scan(t.Context(), storageapi.Scan{User: user}))
		time.AfterFunc(maxReplyWait/2, func() { budget.Release(maxNodeReplyBytes) })
		testutil.RequireNoError(t, scanValues())
	})
}
