package driver

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
)

// erasureStepInterval is also the time for which fences accumulate.
const erasureStepInterval = 50 * time.Millisecond

// runErasures takes every accepted erasure from its removal to its receipt.
func (t *Term) runErasures() {
	for t.waitForPredecessorLeases(t.Context) == nil && t.replica.Wait(t.Context, erasureStepInterval) {
		view, isKnown := t.getLeaseView()
		if !isKnown {
			t.restoreLeasePeak()
			continue
		}
		confirmed, leaseCommands := t.Leases.CollectLeases(view)
		commands, err := t.Step(view, max(confirmed, t.getExpiredPosition(view)))
		t.reportProblem("advance erasures", err)
		t.Erasures.FollowSplits(t.replica.Network.ListPartitions())
		for _, batch := range t.Erasures.StartFences() {
			t.replica.Go(func() { t.commitFences(batch) })
		}
		for _, command := range slices.Concat(commands, leaseCommands) {
			t.RetryUntilDone("advance erasures", func() error {
				if _, err := t.Propose(t.Context, command); wire.IsTransient(err) {
					return err
				}
				return nil // A rejected command is obsolete.
			})
		}
		if age, blocker := t.DescribeOldestErasure(); age >= erasure.OverdueTimeout {
			t.reportProblem("issue overdue receipt", fmt.Errorf("an erasure request is %s old and waits for %s; "+
				"fences and the key archive's repository no longer delay it", age.Round(time.Second), blocker))
		}
	}
}

func (t *Term) commitFences(batch pending.FenceBatch) {
	err := t.replica.Network.CommitFences(t.Context, batch)
	if err != nil {
		t.UnreachableUser.Store(new(batch.StorageIDs[0]))
	}
	t.Erasures.FinishFence(batch, err == nil)
	t.reportProblem("fence users", err)
}
