package partition

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// BenchmarkSplitStall reports the slowest write around each split of a partition that 64
// writers use, and in an equally long time without a split. Run it with -benchtime 10x.
func BenchmarkSplitStall(b *testing.B) {
	const writerCount, window, controllerDelay = 64, 500 * time.Millisecond, 50 * time.Millisecond
	c, payload := newTestCluster(b, 1, Config{}), newValue(0, 1150)
	var slowestNanos atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for step := 0; !isStopped.Load(); step++ {
				commit, startedAt := newPut(newUser(writer+step%64*writerCount), newKey(step%1000), payload), time.Now()
				if _, err := c.client.Commit(b.Context(), &commit); err != nil {
					b.Error(err)
				}
				if nanos := int64(time.Since(startedAt)); nanos > slowestNanos.Load() {
					slowestNanos.Store(nanos)
				}
			}
		})
	}
	measureSlowest := func(action func()) float64 {
		slowestNanos.Store(0)
		action()
		time.Sleep(window)
		return float64(slowestNanos.Load()) / float64(time.Millisecond)
	}
	time.Sleep(2 * window)
	var withSplit, without []float64
	for child := wire.PartitionID(1); b.Loop(); child++ {
		parent := c.watcher.GetMap().GetPartition(child / 2)
		without = append(without, measureSlowest(func() {}))
		withSplit = append(withSplit, measureSlowest(func() {
			pending := c.beginSplit(parent.Partition, child, getMiddleKey(parent.Range))
			c.proposeSplit(pending)
			time.Sleep(controllerDelay)
			c.finishSplit(pending)
		}))
	}
	isStopped.Store(true)
	writers.Wait()
	for name, samples := range map[string][]float64{"split": withSplit, "no-split": without} {
		b.Logf("%s: %.0f ms", name, samples)
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2], name+"-median-ms")
		b.ReportMetric(samples[len(samples)-1], name+"-worst-ms")
	}
}
