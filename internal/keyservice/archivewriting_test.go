package keyservice

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/storage/keymirror"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// fillingRepository fails each write while isFull is set. A deletion clears that if allowsDeletion is set.
type fillingRepository struct {
	repository.Repository
	fillsAtManifest, isFull, allowsDeletion atomic.Bool
	refusedPartCount                        atomic.Int64
}

func (r *fillingRepository) Put(ctx context.Context, name string, content []byte) error {
	if strings.Contains(name, "manifest-") && r.fillsAtManifest.Swap(false) {
		r.isFull.Store(true)
	}
	if !r.isFull.Load() {
		return r.Repository.Put(ctx, name, content)
	}
	if strings.Contains(name, "base-") {
		r.refusedPartCount.Add(1)
	}
	// The delay lets a concurrent base reach its first part.
	waitForEvent(ctx, time.Millisecond, nil)
	return wire.ErrUnavailable
}

func (r *fillingRepository) Delete(ctx context.Context, name string) error {
	if !r.allowsDeletion.Load() {
		return wire.ErrDenied
	}
	if !waitForEvent(ctx, archivePollInterval, nil) {
		return ctx.Err()
	}
	r.isFull.Store(false)
	return r.Repository.Delete(ctx, name)
}

func getLeaderTerm(c *testCluster, leader *node) (current *term) {
	testutil.RequireNoError(c.t, leader.current.Load().logic.Serve(c.ctx, withRoot, func(_ context.Context, served *driver.Term) error {
		current = served.Services.(*term)
		return nil
	}))
	return current
}

func TestRepositoryThatAnAbandonedBaseHasFilledGetsNoBaseUntilThatIsDeleted(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		files, started := &fillingRepository{}, make(chan *node, 1)
		files.allowsDeletion.Store(true)
		c := startCluster(t, 1, func(c *testCluster) {
			c.instrumentNode = func(n *node) {
				files.Repository, n.archive.Repository = n.archive.Repository, files
				started <- n
			}
		})
		isRecoverable := func() bool { return c.getStatus().Archive.Recoverable }
		testutil.WaitUntil(t, testTimeout, "the archive is recoverable", isRecoverable)
		leader := getLeaderTerm(c, <-started)
		time.Sleep(2 * tailCheckInterval) // The bases of the start have ended.
		files.allowsDeletion.Store(false)
		files.fillsAtManifest.Store(true)
		testutil.RequireNoError(t, leader.archive.Confirm(c.ctx))
		testutil.WaitUntil(t, testTimeout, "the base after the confirmation fills the repository", files.isFull.Load)
		testutil.RequireValue(leader.propose(c.ctx, &state.RecordEvent{}))
		time.Sleep(time.Second)
		files.refusedPartCount.Store(0)
		if time.Sleep(20 * time.Second); files.refusedPartCount.Load() != 0 {
			t.Errorf("%d bases were started in a full repository, expected none", files.refusedPartCount.Load())
		}
		files.allowsDeletion.Store(true)
		testutil.WaitUntil(t, testTimeout, "the archive is recoverable again", isRecoverable)
	})
}

func TestConcurrentBasesShareOneRate(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const baseCount = 4
		c, leader, _ := startWithBlockingRepository(t)
		var bases sync.WaitGroup
		startedAt := time.Now()
		for range baseCount {
			bases.Go(func() { leader.paceBase(c.ctx, new(archive.Writer), baseBytesPerSecond, true) })
		}
		if bases.Wait(); time.Since(startedAt) < baseCount*time.Second {
			t.Errorf("%d parts of %d bytes took %s, expected a second each", baseCount, baseBytesPerSecond, time.Since(startedAt))
		}
	})
}

func TestMirrorWithAGapIsNotCurrentBeforeItsFirstSegment(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, leader, files := startWithBlockingRepository(t)
		files.blocksBases.Store(true)
		var reopened *archive.Writer
		testutil.WaitUntil(t, testTimeout, "a new writer finds a gap", func() bool {
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordEvent{}))
			leader.machine.unarchived.Trim(leader.state.View().Mark.Sequence)
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordEvent{}))
			time.Sleep(2 * segmentInterval)
			source := leader.newArchiveSource()
			source.IsMirror = true
			reopened = testutil.RequireValue(leader.archive.OpenWriter(c.ctx, source))
			return errors.Is(reopened.CheckGap(), archive.ErrGap)
		})
		var mirror mirrorWriter
		mirror.writer.Store(reopened)
		mirror.checkedAt.Store(new(time.Now()))
		mirror.writtenAt.Store(new(time.Now()))
		if problem := mirror.describeProblem(); !strings.Contains(problem, "awaits a new base") {
			t.Errorf("problem = %q, expected that the mirror awaits a new base", problem)
		}
	})
}

func TestMirrorOfALargeStateIsNotReplacedFasterThanItsBaseIsWritten(t *testing.T) {
	for userCount, expected := range map[uint64]time.Duration{1000: mirrorWaitTimeout, 40e6: 19 * time.Second, 400e6: mirrorFailureTimeout} {
		if timeout := getUrgentFailureTimeout(userCount); timeout != expected {
			t.Errorf("getUrgentFailureTimeout(%d) = %s, expected %s", userCount, timeout, expected)
		}
	}
}

func TestMirrorWriterOutlastsAMissedPing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		keyNode, storageNode := network.AddEndpoint("key", wire.RoleKey), network.AddEndpoint("storage", wire.RoleStorage)
		keymirror.Serve(storageNode, vfs.Default, t.TempDir())
		files := mirrors.NewWriterClient(keyNode, storageNode.ID(), func() bool { return false })
		testutil.RequireNoError(t, files.Put(t.Context(), "first", nil))
		time.AfterFunc(2*time.Second, network.PauseConnections())
		if err := mirrors.NewClient(keyNode, storageNode.ID()).Put(t.Context(), "second", nil); !transport.IsPingTimeout(err) {
			t.Fatalf("error without retries = %v, expected a ping timeout", err)
		}
		testutil.RequireNoError(t, files.Put(t.Context(), "third", nil))
	})
}
