package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

func TestSnapshotThatCommitsWaitForPassesTheRecipientsRepairs(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		leader, followers := c.findLeader()
		c.stopNode(followers[0])
		for number := range 32 {
			c.commit(newPut(lowerUser, newKey(1000+number), newValue(number, 40_000)))
		}
		_, lastSegment := leader.server.host.Log().GetReplayRange()
		c.writeUntil("the leader has truncated its log", func() bool {
			firstSegment, _ := leader.server.host.Log().GetReplayRange()
			return firstSegment > lastSegment
		})
		c.stopNode(followers[1])
		time.Sleep(5 * time.Second) // The leader notices the loss of its majority.
		c.startNode(followers[0])

		// Beside foreground I/O, a full batch of repairs that do not end blocks all others.
		const repairBatchSize = 8
		scheduler, ctx := followers[0].server.scheduler, t.Context()
		for range repairBatchSize {
			go func() {
				testutil.RequireNoError(t, scheduler.Run(ctx, iosched.Repair, 1, func() error {
					for scheduler.RecordForeground(); wait.Sleep(ctx, 10*time.Millisecond) == nil; {
						scheduler.RecordForeground()
					}
					return nil
				}))
			}()
		}
		c.commit(newPut(lowerUser, newKey(1), []byte("committed with the lagging voter")))
	})
}
