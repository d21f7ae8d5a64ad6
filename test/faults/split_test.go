package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// maxPartitionCount ends the splits of a run, so that they do not become its load.
const maxPartitionCount = 96

// splitContinuously asks for a split every few hundred milliseconds until stop is called.
// A fault may fail any of these requests.
func (r *run) splitContinuously() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var splitter sync.WaitGroup
	splitter.Go(func() {
		random := rand.New(rand.NewPCG(r.seed, 2))
		for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond) {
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
