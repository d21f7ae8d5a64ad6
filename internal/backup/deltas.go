package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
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
	maxConcurrentDeltaCount = 2
	// deltaWriterLifetime is how long a node keeps the chain of a range that it no longer leads.
	deltaWriterLifetime = 10 * time.Minute
	// A node writes one rollup at a time, yields to requests for rollupDuration, and repeats one only after rollupRetryDelay.
	rollupDuration   = 5 * time.Minute
	rollupRetryDelay = 2 * time.Minute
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
	mutex   sync.Mutex
	byRange map[wire.Range]*rangeWriter
	// cancelRollup is nil unless a rollup is running.
	cancelRollup context.CancelFunc
	isStopped    bool
}

type rangeWriter struct {
	layers.DeltaWriter
	// deltaWriters.mutex guards these.
	usedAt, rollupStartedAt time.Time
}

func (d *deltaWriters) getWriter(users wire.Range) *rangeWriter {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byRange == nil {
		d.byRange = map[wire.Range]*rangeWriter{}
	}
	if d.byRange[users] == nil {
		d.byRange[users] = &rangeWriter{}
	}
	d.byRange[users].usedAt = time.Now()
	maps.DeleteFunc(d.byRange, func(_ wire.Range, writer *rangeWriter) bool { return time.Since(writer.usedAt) > deltaWriterLifetime })
	return d.byRange[users]
}

func (d *deltaWriters) stopRollups() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStopped = true; d.cancelRollup != nil {
		d.cancelRollup()
	}
}

// writeDeltas runs a TaskWriteDeltas. It opens all views at once, so that they share one flush.
func (w *Worker) writeDeltas(ctx context.Context, files *taskRepository, task Task) (TaskResult, error) {
	// The recovery point must not depend on how much a backup or a verification transfers.
	bundler, outcomes := layers.NewBundler(files.withPriority(), task.RoundID), make([]DeltaOutcome, len(task.Deltas))
	slots := semaphore.NewWeighted(maxConcurrentDeltaCount)
	var writers sync.WaitGroup
	for index, delta := range task.Deltas {
		writers.Go(func() {
			outcome := &outcomes[index]
			err := w.useLeaderView(ctx, delta.Partition, task.TimeLimit*2/3, func(view export.View) (err error) {
				if err := slots.Acquire(ctx, 1); err != nil {
					return err
				}
				defer slots.Release(1)
				outcome.DeltaResult, err = w.deltaWriters.getWriter(delta.Base.Range).WriteDelta(ctx, view, bundler, delta.DeltaRequest)
				return err
			})
			if err != nil {
				outcome.Error, outcome.NeedsBackup, outcome.Leader = err.Error(), errors.Is(err, layers.ErrNeedsBackup), w.config.Exporter.GetLeader(delta.Partition)
			}
		})
	}
	writers.Wait()
	if err := bundler.Flush(ctx); err != nil {
		return TaskResult{}, err
	}
	for index, outcome := range outcomes {
		if outcome.IsRollupDue {
			w.startRollup(files, task.Deltas[index].Partition, outcome.Entry)
		}
	}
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

// startRollup does nothing while another rollup runs. The next round asks again.
func (w *Worker) startRollup(files *taskRepository, partition wire.PartitionID, entry layers.Entry) {
	d, writer := &w.deltaWriters, w.deltaWriters.getWriter(entry.Range)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStopped || d.cancelRollup != nil || time.Since(writer.rollupStartedAt) < rollupRetryDelay {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.cancelRollup, writer.rollupStartedAt = cancel, time.Now()
	w.goroutines.Go(func() {
		defer cancel()
		err := w.useLeaderView(ctx, partition, rollupDuration, func(view export.View) error { return writer.WriteRollup(ctx, files, view, entry) })
		if err != nil && ctx.Err() == nil {
			w.config.Logger.Warn("writing a rollup of restore points failed", "partition", partition, "error", err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.cancelRollup = nil
	})
}
