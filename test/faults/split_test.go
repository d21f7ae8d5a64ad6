package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// maxPartitionCount ends the splits of a run, so that they do not become its load.
	maxPartitionCount = 96
	// splitPauseDelay exceeds a repair on a fast disk, so splits continue throughout that.
	splitPauseDelay = harness.Timeout / 6
)

// splitContinuously asks for a split every few hundred milliseconds until stop is called.
// A fault may fail any of these requests.
func (r *run) splitContinuously() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var splitter sync.WaitGroup
	splitter.Go(func() {
		random := rand.New(rand.NewPCG(r.seed, 2))
		for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond) {
			if r.areSplitsPaused.Load() {
				continue
			}
			if listed, err := r.Client.ListPartitions(ctx); err == nil && len(listed.Partitions) < maxPartitionCount {
				partition := listed.Partitions[random.IntN(len(listed.Partitions))]
				_, _ = r.Client.SplitPartition(ctx, client.SplitRequest{ID: partition.ID, Generation: partition.Generation})
			}
		}
	})
	return func() {
		cancel()
		splitter.Wait()
	}
}

// waitDuringSplits is harness.WaitUntil for a check of all partitions at one instant. On a slow disk
// each split begins before the previous child is healthy, so no such instant occurs. It therefore pauses
// splitContinuously after splitPauseDelay, once each partition that existed then has been seen healthy.
func (r *run) waitDuringSplits(condition string, check func() error) {
	r.t.Helper()
	defer r.areSplitsPaused.Store(false)
	startedAt := time.Now()
	var unrepaired map[uint32]bool
	harness.WaitUntil(r.t, condition, func() error {
		err := check()
		if err == nil || time.Since(startedAt) < splitPauseDelay {
			return err
		}
		listed, listErr := r.Client.ListPartitions(r.t.Context())
		if listErr != nil {
			return err
		}
		stillUnrepaired := map[uint32]bool{}
		for _, partition := range listed.Partitions {
			if partition.State != client.PartitionHealthy {
				err = fmt.Errorf("%w; partition %d on %v is %s", err, partition.ID, partition.Nodes, partition.State)
				if unrepaired == nil || unrepaired[partition.ID] {
					stillUnrepaired[partition.ID] = true
				}
			}
		}
		unrepaired = stillUnrepaired
		r.areSplitsPaused.Store(len(unrepaired) == 0)
		return err
	})
}

// crashDuringSplits begins several splits, and kills storage nodes while they are applied.
func (i *injector) crashDuringSplits() {
	const splitCount = 4
	listed, err := i.Client.ListPartitions(i.t.Context())
	harness.RequireNoError(i.t, err)
	for _, index := range i.forkRandom().Perm(len(listed.Partitions))[:splitCount] {
		partition := listed.Partitions[index]
		_, _ = i.Client.SplitPartition(i.t.Context(), client.SplitRequest{ID: partition.ID, Generation: partition.Generation})
	}
	i.sleepUpTo(300 * time.Millisecond)
	targets := i.rankNodes(wire.RoleStorage)[:1+i.random.IntN(3)]
	i.logEvent("  targets: %v", listNames(targets))
	harness.KillNodes(targets)
	i.interruptRecovery(targets, 2)
}

func TestSplitsDuringFaults(t *testing.T) {
	t.Parallel()
	crash := fault{"crashes during splits", (*injector).crashDuringSplits}
	for name, faults := range map[string][]fault{
		"crashes":                   slices.Concat([]fault{crash, crash, crash}, processFaults),
		"partitions and lost disks": slices.Concat([]fault{crash}, networkFaults, diskLossFaults),
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, 4, accelerateMaintenance(t))
			stopSplits := r.splitContinuously()
			r.injectFaults(1, faults)
			stopSplits()
			listed, err := r.Client.ListPartitions(t.Context())
			harness.RequireNoError(t, err)
			if t.Logf("%d partitions", len(listed.Partitions)); len(listed.Partitions) < 2*r.PartitionCount {
				t.Errorf("%d partitions became only %d", r.PartitionCount, len(listed.Partitions))
			}
			r.requireValidHistory()
		})
	}
}
