package keyservice

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// blockingRepository blocks the writes of segments, or of all other files.
type blockingRepository struct {
	repository.Repository
	blocksSegments, blocksBases atomic.Bool
}

func (r *blockingRepository) Put(ctx context.Context, name string, content []byte) error {
	isBlocked := &r.blocksBases
	if strings.Contains(name, "segment") {
		isBlocked = &r.blocksSegments
	}
	for isBlocked.Load() {
		if !waitForEvent(ctx, archivePollInterval, nil) {
			return ctx.Err()
		}
	}
	return r.Repository.Put(ctx, name, content)
}

// startWithBlockingRepository returns a cluster of one node, whose archive is recoverable.
func startWithBlockingRepository(t *testing.T) (c *testCluster, leader *term, files *blockingRepository) {
	files, started := &blockingRepository{}, make(chan *node, 1)
	c = startCluster(t, 1, func(c *testCluster) {
		c.instrumentNode = func(n *node) {
			files.Repository, n.archive.Repository = n.archive.Repository, files
			started <- n
		}
	})
	testutil.WaitUntil(t, testTimeout, "the archive is recoverable", func() bool { return c.getStatus().Archive.Recoverable })
	return c, getLeaderTerm(c, <-started), files
}

func TestArchiveWithAGapIsNotRecoverable(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, leader, files := startWithBlockingRepository(t)
		restoreArchive := func() error {
			_, err := leader.archive.Restore(c.ctx, state.Config{Cluster: c.settings.ClusterID, Store: kvtest.NewStore(t)}, archive.RestoreOptions{})
			return err
		}
		files.blocksBases.Store(true)
		// As in an overflow, the buffer drops commands that no segment holds.
		testutil.WaitUntil(t, testTimeout, "a restore reports a gap", func() bool {
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordEvent{}))
			leader.machine.unarchived.Trim(leader.state.View().Mark.Sequence)
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordEvent{}))
			time.Sleep(2 * segmentInterval)
			return errors.Is(restoreArchive(), archive.ErrGap)
		})
		if status := c.getStatus().Archive; status.Recoverable || !strings.Contains(status.LastError, "has a gap") {
			t.Errorf("status = %+v, expected an archive that is not recoverable because of a gap", status)
		}
		files.blocksBases.Store(false)
		testutil.WaitUntil(t, testTimeout, "a new base makes the archive recoverable", func() bool {
			return c.getStatus().Archive.Recoverable && restoreArchive() == nil
		})
	})
}

func TestOnlyBatchesWaitForTheArchiveAndOnlyUntilItStalls(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const commandBytes, backlogBytes, minBatchDelay = 512 << 10, 36 << 20, 5 * time.Second
		c, leader, files := startWithBlockingRepository(t)
		files.blocksSegments.Store(true)
		blockedAt := time.Now()
		for range backlogBytes / commandBytes {
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordEvent{Event: keyapi.Event{Type: strings.Repeat("x", commandBytes)}}))
		}
		var batch sync.WaitGroup
		defer batch.Wait()
		batch.Go(func() {
			if _, err := c.client.CreateUsers(c.ctx, []string{"halina", "zofia"}); err != nil || time.Since(blockedAt) < minBatchDelay {
				t.Errorf("batch: error = %v after %s, expected success after at least %s", err, time.Since(blockedAt), minBatchDelay)
			}
		})
		time.Sleep(segmentInterval) // The batch arrives first.
		// Until the archive is maxCreationLag behind, the acknowledgement of any creation waits for it.
		leader.archiver.updateStatus(func() { leader.archiver.currentAt = blockedAt.Add(-maxCreationLag) })
		startedAt := time.Now()
		if c.createUser("marek"); time.Since(startedAt) >= minBatchDelay {
			t.Errorf("a single creation took %s, expected less than %s", time.Since(startedAt), minBatchDelay)
		}
	})
}

func TestKeyOfNewUserIsServedOnlyAfterTheWaitForTheArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, leader, files := startWithBlockingRepository(t)
		var currentAt time.Time
		leader.archiver.updateStatus(func() { currentAt = leader.archiver.currentAt })
		files.blocksSegments.Store(true)
		// The creator's call has ended, and the creation still commits.
		ctx, cancel := context.WithCancel(c.ctx)
		cancel()
		var creation sync.WaitGroup
		defer creation.Wait()
		userCount := leader.state.View().UserCount
		creation.Go(func() {
			_, _ = leaderCall{term: leader, ctx: ctx}.acceptCreations(keyapi.AppendUserIDs(nil, []string{"marek"}))
		})
		testutil.WaitUntil(t, testTimeout, "the creation is applied", func() bool { return leader.state.View().UserCount > userCount })
		testutil.WaitUntil(t, testTimeout, "the key is served", func() bool {
			_, err := c.lookupStorageID("marek")
			if err != nil { // The lookup may time out during the wait, but must not deny that the user exists.
				requireErrorClass(t, err, wire.ErrUnavailable)
			}
			return err == nil
		})
		if lag := time.Since(currentAt); lag < maxCreationLag {
			t.Errorf("the unarchived key was served with the archive %s behind, expected at least %s", lag, maxCreationLag)
		}
	})
}

func TestNewLeaderWaitsForTheArchiveBeforeItServesAnUnarchivedKey(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const nodeCount = 3
		repositories := make(chan *blockingRepository, nodeCount)
		c := startCluster(t, nodeCount, func(c *testCluster) {
			c.instrumentNode = func(n *node) {
				files := &blockingRepository{Repository: n.archive.Repository}
				n.archive.Repository = files
				repositories <- files
			}
		})
		c.waitUntilHealthy(c.nodes...)
		testutil.WaitUntil(t, testTimeout, "the archive is recoverable", func() bool { return c.getStatus().Archive.Recoverable })
		blockedAt := time.Now()
		for range nodeCount {
			files := <-repositories
			files.blocksSegments.Store(true)
			files.blocksBases.Store(true)
		}
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		var creation sync.WaitGroup
		creation.Go(func() { _, _ = c.client.CreateUsers(ctx, []string{"marek"}) })
		testutil.WaitUntil(t, testTimeout, "the creation is applied", func() bool {
			users, err := c.client.CheckUsers(c.ctx, []string{"marek"})
			return err == nil && users[0].State == keyapi.UserExists
		})
		// A retry of the creation would make the user pending on the new leader.
		cancel()
		creation.Wait()
		c.stopNodes(c.findLeader())
		testutil.WaitUntil(t, testTimeout, "the new leader serves the key", func() bool {
			_, err := c.lookupStorageID("marek")
			return err == nil
		})
		if delay := time.Since(blockedAt); delay < maxCreationLag {
			t.Errorf("the unarchived key was served %s after the repository was blocked, expected at least %s", delay, maxCreationLag)
		}
	})
}
