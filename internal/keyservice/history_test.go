package keyservice

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Without the archive, current data directories cannot be told from old copies of them.
func TestColdStartWithoutTheArchiveErasesAndDeniesNoUser(t *testing.T) {
	t.Parallel()
	var started sync.Map
	c := startCluster(t, 3, func(c *testCluster) { c.instrumentNode = func(n *node) { started.Store(n.Name, n) } })
	// A member learns of the comparison only from the reply to its next report.
	isVerifiedEverywhere := func() bool {
		for _, value := range started.Range {
			if current := value.(*node).current.Load(); current == nil || !current.logic.IsHistoryVerified.Load() {
				return false
			}
		}
		return true
	}
	storageID, directory := c.createUser("halina"), c.settings.BackupRepository
	testutil.WaitUntil(t, testTimeout, "the archive is recoverable", func() bool { return c.getStatus().Archive.Recoverable })
	c.waitUntilHealthy(c.nodes...)
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	for _, node := range c.nodes { // A rolling restart restricts nothing.
		testutil.WaitUntil(t, testTimeout, "every member knows that the history is verified", isVerifiedEverywhere)
		c.stopNodes(node)
		c.startNodes(node)
		c.waitUntilHealthy(c.nodes...)
		c.createUser("after-" + node.name)
	}

	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireLive("halina", storageID)
	_, err := c.lookupStorageID("marek")
	requireErrorClass(t, err, wire.ErrUnavailable)
	for _, change := range []func(context.Context) (any, error){
		func(ctx context.Context) (any, error) { return c.client.CreateUsers(ctx, []string{"marek"}) },
		func(ctx context.Context) (any, error) {
			return c.client.SubmitErasures(ctx, newSubmission(c.accessKey.ID, []string{"halina"}))
		},
	} {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		_, err := change(ctx)
		cancel()
		requireErrorClass(t, err, wire.ErrUnavailable)
	}
	c.requireLive("halina", storageID)

	testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
	c.eraseUser("halina")
	_, err = c.lookupStorageID("marek")
	requireErrorClass(t, err, wire.ErrNotFound)
}
