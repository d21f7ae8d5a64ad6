package keyservice

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestImmediateStatusDoesNotWaitForTheFirstArchiveBase(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 1, func(c *testCluster) {
			c.instrumentNode = func(n *node) {
				files := &blockingRepository{Repository: n.archive.Repository}
				files.blocksBases.Store(true)
				n.archive.Repository = files
			}
		})
		requestedAt := time.Now()
		status, err := c.client.GetImmediateStatus(c.ctx)
		testutil.RequireNoError(t, err)
		if elapsed := time.Since(requestedAt); status.Archive.Recoverable || elapsed > termStartupTimeout/10 {
			t.Errorf("got the archive status %+v after %s, expected an unrecoverable archive within %s", status.Archive, elapsed, termStartupTimeout/10)
		}
	})
}
