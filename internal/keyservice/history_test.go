package keyservice

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// Without the archive, current data directories cannot be told from old copies of them.
func TestColdStartWithoutTheArchiveErasesAndDeniesNoUser(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		storageID, directory := c.createUser("halina"), c.settings.BackupRepository
		testutil.WaitUntil(t, testTimeout, "the archive is recoverable", func() bool { return c.getStatus().Archive.Recoverable })
		c.waitUntilHealthy(c.nodes...)
		testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
		for _, node := range c.nodes { // A rolling restart restricts nothing.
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
			func(ctx context.Context) (any, error) { return c.client.GetSchedules(ctx, []string{"halina"}) },
			func(ctx context.Context) (any, error) { return nil, c.client.RevokeAccessKey(ctx, "unknown") },
			func(ctx context.Context) (any, error) { return nil, c.client.RevokeToken(ctx, "unknown") },
			func(ctx context.Context) (any, error) {
				return c.client.UpdateErasurePolicy(ctx, keyapi.PolicyChange{})
			},
			func(ctx context.Context) (any, error) {
				return c.client.ListSchedules(ctx, keyapi.ScheduleQuery{ListsHolds: true})
			},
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
		requireErrorClass(t, c.client.RevokeAccessKey(c.ctx, "unknown"), wire.ErrNotFound)
	})
}

func TestLeaderAcceptsOnlyAVerifiedMarkOfItsOwnHistory(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, started := startCluster(t, 1), make(chan *node, 1)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		c.settings.BackupRepository, c.instrumentNode = "", func(n *node) { started <- n }
		c.startNodes(c.nodes...)
		c.waitUntilHealthy(c.nodes...)
		logic := (<-started).current.Load().logic
		leader := logic.GetTerm()
		member, mark := leader.State.View().Members[0], leader.State.View().Mark
		testutil.RequireValue(leader.Propose(c.ctx, &state.RecordEvent{}))
		reportMark := func(mark state.HistoryPosition) error {
			report := erasure.Report{Replica: member.Replica, SigningKey: member.Signer.PublicKey, VerifiedMark: mark, IsHistoryRestricted: mark.Sequence == 0}
			testutil.RequireValue(leader.AcceptReport(c.ctx, report))
			return leader.CheckHistory()
		}
		for _, foreign := range []state.HistoryPosition{{}, {Sequence: mark.Sequence, Checksum: mark.Checksum + 1}, {Sequence: mark.Sequence + 1000}} {
			requireErrorClass(t, reportMark(foreign), wire.ErrUnavailable)
		}
		testutil.RequireNoError(t, reportMark(mark))
		if !logic.IsHistoryVerified.Load() {
			t.Fatal("IsHistoryVerified = false after a report with a mark of the leader's history")
		}
	})
}

func TestUnverifiedHistoryStartsNoErasure(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, started := startCluster(t, 1), make(chan *node, 1)
		storageID, scheduledStorageID, directory := c.createUser("halina"), c.createUser("marek"), c.settings.BackupRepository
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
		c.instrumentNode = func(n *node) { started <- n }
		c.startNodes(c.nodes...)
		c.waitUntilHealthy(c.nodes...)
		c.requireLive("halina", storageID)
		leader := (<-started).current.Load().logic.GetTerm()
		member := leader.State.View().Members[0]
		// Only a VerifiedMark verifies the history, and the absence of IsHistoryRestricted does not.
		testutil.RequireValue(leader.AcceptReport(c.ctx, erasure.Report{Replica: member.Replica, SigningKey: member.Signer.PublicKey}))
		requireErrorClass(t, leader.CheckHistory(), wire.ErrUnavailable)

		// The schedule of marek is committed but not archived, and becomes due during its call.
		scheduled := newSubmission(c.accessKey.ID, []string{"marek"})
		scheduled.NotBefore, scheduled.Delay = time.Now().Add(time.Second), time.Second
		for _, submission := range []keyapi.ErasureSubmission{scheduled, newSubmission(c.accessKey.ID, []string{"halina"})} {
			ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
			_, err := c.client.SubmitErasures(ctx, submission)
			if cancel(); err == nil {
				t.Fatalf("SubmitErasures(%+v) succeeded without the archive", submission)
			}
		}
		c.requireLive("halina", storageID)
		c.requireLive("marek", scheduledStorageID)

		testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
		c.eraseUser("halina")
	})
}
