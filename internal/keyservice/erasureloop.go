package keyservice

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
)

const (
	// erasureStepInterval is also the time for which fences accumulate.
	erasureStepInterval = 50 * time.Millisecond
	storageCallTimeout  = 2 * time.Second
)

// runErasures drives erasure.Leader.
func (t *term) runErasures() {
	for waitForEvent(t.ctx, erasureStepInterval, nil) {
		commands, err := t.logic.Step()
		t.reportProblem(t.ctx, "advance erasures", err)
		t.logic.Erasures.FollowSplits(func(yield func(wire.PartitionID, wire.StorageID) bool) {
			for _, partition := range t.Storage.ListPartitions() {
				if !yield(partition.Partition, partition.Range.Start) {
					return
				}
			}
		})
		for _, batch := range t.logic.Erasures.StartFences() {
			go t.commitFences(batch)
		}
		for _, command := range commands {
			t.retryUntilDone("advance erasures", func() error {
				if _, err := t.propose(t.ctx, command); wire.IsTransient(err) {
					return err
				}
				return nil // A rejected command is obsolete.
			})
		}
		if age, blocker := t.logic.DescribeOldestErasure(); age >= erasure.OverdueTimeout {
			t.reportProblem(t.ctx, "issue overdue receipt", fmt.Errorf("an erasure request is %s old and waits for %s; "+
				"fences and the key archive no longer delay it", age.Round(time.Second), blocker))
		}
	}
}

func (t *term) commitFences(batch pending.FenceBatch) {
	ctx, cancel := context.WithTimeout(t.ctx, storageCallTimeout)
	defer cancel()
	err := cmp.Or(t.Storage.Fence(ctx, batch.StorageIDs)...)
	t.logic.Erasures.FinishFence(batch, err == nil)
	if err != nil {
		t.reportProblem(t.ctx, "fence users", fmt.Errorf("partition %d: %w", batch.Partition, err))
	}
}
