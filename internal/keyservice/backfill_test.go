package keyservice

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// fullRepository refuses each write while isFull is set, and counts the others that belong to a base.
type fullRepository struct {
	repository.Repository
	isFull    *atomic.Bool
	partCount *atomic.Int64
}

func (r fullRepository) Put(ctx context.Context, name string, content []byte) error {
	if r.isFull.Load() {
		return repository.ErrFull
	}
	if strings.Contains(name, "base-") {
		r.partCount.Add(1)
	}
	return r.Repository.Put(ctx, name, content)
}

func TestNewLeaderCopiesMissingSegmentsFromAMirror(t *testing.T) {
	for name, damagedMirrorCount := range map[string]int{"intact": 0, "two damaged mirrors": 2, "three damaged mirrors": 3} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				var isFull atomic.Bool
				var partCount atomic.Int64
				var files atomic.Pointer[archive.Archive]
				c := startMirroredCluster(t, 3, func(started *testCluster) {
					started.instrumentNode = func(n *node) {
						files.Store(new(*n.archive))
						n.archive.Repository = fullRepository{n.archive.Repository, &isFull, &partCount}
					}
				})
				time.Sleep(maxTailCheckAge)
				isFull.Store(true)
				for _, userID := range []string{"halina", "marek", "zofia"} {
					c.createUser(userID)
				}
				time.Sleep(tailCheckInterval)
				// A restart empties a buffer, as an overflow does.
				for _, restarted := range c.nodes {
					c.stopNodes(restarted)
					c.startNodes(restarted)
					c.waitUntilHealthy(c.nodes...)
				}
				for _, mirror := range c.mirrors[:damagedMirrorCount] {
					for _, path := range listSegments(mirror.getPath()) {
						testutil.RequireNoError(t, os.Truncate(path, 1))
					}
				}
				partCount.Store(0)
				isFull.Store(false)
				testutil.WaitUntil(t, testTimeout, "the archive is recoverable", func() bool { return c.getStatus().Archive.Recoverable })
				if expectsBase := damagedMirrorCount == len(c.mirrors); (partCount.Load() > 0) != expectsBase {
					t.Errorf("partCount = %d, expectsBase = %t", partCount.Load(), expectsBase)
				}
				config := state.Config{Cluster: c.settings.ClusterID, Store: kvtest.NewStore(t)}
				if view := testutil.RequireValue(files.Load().Restore(c.ctx, config, archive.RestoreOptions{})).State.View(); view.UserCount != 3 {
					t.Errorf("the repository has %d users, expected 3", view.UserCount)
				}
			})
		})
	}
}
