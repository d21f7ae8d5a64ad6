package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

const (
	// viewTimeout bounds the opening of a view, so that one partition delays the others of its node only briefly.
	viewTimeout = 12 * time.Second
	// maxConcurrentDeltaCount bounds the partitions that a task reads at a time.
	maxConcurrentDeltaCount = 4
	// deltaWriterLifetime is how long a node keeps the chain of a range that it no longer leads.
	deltaWriterLifetime = 10 * time.Minute
)

// PartitionDelta is a part of a TaskWriteDeltas.
type PartitionDelta struct {
	Partition wire.PartitionID `json:"partition"`
	layers.DeltaRequest
}

// DeltaOutcome is the result of a PartitionDelta.
type DeltaOutcome struct {
	layers.DeltaResult
	Error       string `json:"error,omitempty"`
	NeedsBackup bool   `json:"needs_backup,omitempty"`
	// IsDamaged means that the request's previous chain is. IsRebasing means that the range waits for a rebase.
	IsDamaged  bool `json:"damaged,omitempty"`
	IsRebasing bool `json:"rebasing,omitempty"`
	// Leader, with Error, is the node that may lead the partition, or zero.
	Leader wire.NodeID `json:"leader,omitempty"`
}

func (o *DeltaOutcome) getError() error {
	switch {
	case o.NeedsBackup:
		return layers.ErrNeedsBackup
	case o.Error != "":
		return fmt.Errorf("%s: %w", o.Error, wire.ErrUnavailable)
	default:
		return nil
	}
}

// deltaWriters holds the writer of each range that a node has recently led.
type deltaWriters struct {
	// lifetime bounds the work that outlasts a task, and stop ends it.
	lifetime     context.Context
	stop         context.CancelFunc
	rebaseSlots  *semaphore.Weighted
	checkLimiter *checkLimiter
	// taskCount counts the running calls of writeDeltas.
	taskCount atomic.Int64

	mutex sync.Mutex
	// byRange describes the files of the repository at location.
	location                string
	byRange                 map[wire.Range]*rangeWriter
	isRollingUp, isChecking bool
	// lostBundles holds when a check has found each bundle missing. A bundle has the deltas of several ranges.
	lostBundles map[string]time.Time
}

type rangeWriter struct {
	layers.DeltaWriter
	// deltaWriters.mutex guards these.
	usedAt, rollupStartedAt, checkedAt time.Time
	// lastEntry, unless zero, is the last durable result. It has not been checked.
	lastEntry layers.Entry
	// cancelRebase is nil unless a rebase is running.
	cancelRebase context.CancelFunc
	// rebaseErr is the error of the last rebase.
	rebaseErr error
}

func newDeltaWriters() *deltaWriters {
	d := &deltaWriters{rebaseSlots: semaphore.NewWeighted(maxConcurrentRebaseCount), checkLimiter: newCheckLimiter()}
	d.lifetime, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *deltaWriters) getWriter(location string, users wire.Range) *rangeWriter {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byRange == nil || d.location != location {
		d.byRange, d.lostBundles, d.location = map[wire.Range]*rangeWriter{}, map[string]time.Time{}, location
	}
	if d.byRange[users] == nil {
		d.byRange[users] = &rangeWriter{checkedAt: time.Now()}
	}
	d.byRange[users].usedAt = time.Now()
	maps.DeleteFunc(d.byRange, func(_ wire.Range, writer *rangeWriter) bool {
		return time.Since(writer.usedAt) > deltaWriterLifetime && writer.cancelRebase == nil
	})
	return d.byRange[users]
}

// writeDeltas runs a TaskWriteDeltas. It opens all views at once, so that they share one flush.
func (w *Worker) writeDeltas(ctx context.Context, files *taskRepository, task Task) (TaskResult, error) {
	w.deltaWriters.taskCount.Add(1)
	defer w.deltaWriters.taskCount.Add(-1)
	w.deltaWriters.checkLimiter.setRate(task.CheckRate)
	// The recovery point must not depend on how much a backup or a verification transfers.
	prioritized := files.withPriority()
	bundler, outcomes := layers.NewBundler(prioritized, task.RoundID), make([]DeltaOutcome, len(task.Deltas))
	slots, writers := semaphore.NewWeighted(maxConcurrentDeltaCount), make([]*rangeWriter, len(task.Deltas))
	var deltas sync.WaitGroup
	for index, delta := range task.Deltas {
		outcome, writer := &outcomes[index], w.deltaWriters.getWriter(task.Repository, delta.Base.Range)
		writers[index], delta.StartedAt = writer, task.startedAt
		delta.Damage = delta.Damage.Add(w.deltaWriters.listLostBundles(delta.Base.Range)...)
		deltas.Go(func() {
			err := w.useLeaderView(ctx, delta.Partition, task.TimeLimit*2/3, func(view export.View) (err error) {
				writer.PrefetchChain(ctx, prioritized, delta.Previous, cmp.Or(task.MaxTakeoverDeltaCount, getMaxTakeoverDeltaCount(1)))
				if err := slots.Acquire(ctx, 1); err != nil {
					return err
				}
				defer slots.Release(1)
				delta.ReleaseSlot = func() func() {
					slots.Release(1)
					return func() { _ = slots.Acquire(context.WithoutCancel(ctx), 1) } // It cannot fail.
				}
				outcome.DeltaResult, err = writer.WriteDelta(ctx, view, bundler, delta.DeltaRequest)
				return err
			})
			if errors.Is(err, wire.ErrNotLeader) || errors.Is(err, wire.ErrStale) {
				files.refusedRanges.Store(delta.Base.Range, nil)
			}
			if outcome.IsDamaged = errors.Is(err, layers.ErrChainDamaged); outcome.IsDamaged {
				delta.Previous.Chain.IsClosed = true
			}
			if outcome.IsRebasing = delta.AllowsRebase && errors.Is(err, layers.ErrNeedsBackup); outcome.IsRebasing {
				err = w.startRebase(files, writer, delta, task.RoundID)
			} else if err == nil && !outcome.IsRebaseDue || errors.Is(err, layers.ErrNeedsBackup) {
				w.deltaWriters.stopRebase(writer) // A backup has made it unnecessary, or is copying the same blobs.
			}
			if err != nil {
				outcome.Error, outcome.Leader = err.Error(), w.config.Exporter.GetLeader(delta.Partition)
				outcome.NeedsBackup = !outcome.IsRebasing && errors.Is(err, layers.ErrNeedsBackup)
			}
		})
	}
	deltas.Wait()
	if err := bundler.Flush(ctx); err != nil {
		return TaskResult{}, err
	}
	written := map[*rangeWriter]layers.Entry{}
	for index, outcome := range outcomes {
		delta := task.Deltas[index]
		if delta.Previous = outcome.Entry; outcome.IsRebaseDue {
			_ = w.startRebase(files, writers[index], delta, task.RoundID) // The chain continues meanwhile.
		} else if outcome.IsRollupDue {
			w.startRollup(files, delta.Partition, writers[index], outcome.Entry)
		}
		written[writers[index]] = outcome.Entry
	}
	w.startChainChecks(files, written)
	return TaskResult{Deltas: outcomes}, nil
}

func (w *Worker) useLeaderView(ctx context.Context, partition wire.PartitionID, duration time.Duration, use func(export.View) error) error {
	if !w.config.Exporter.IsLeader(partition) {
		return fmt.Errorf("the node does not lead partition %d: %w", partition, wire.ErrNotLeader)
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	return w.config.Exporter.UsePacedView(ctx, partition, duration, use)
}
