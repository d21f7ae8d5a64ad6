package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

const (
	// A node writes one rollup at a time, yields to requests for rollupDuration, and repeats one only after rollupRetryDelay.
	rollupDuration   = 5 * time.Minute
	rollupRetryDelay = 2 * time.Minute
	// maxConcurrentRebaseCount bounds the rebases of a node.
	maxConcurrentRebaseCount = 4
	// A node checks one chain at a time, and each at most once in chainCheckInterval.
	chainCheckInterval = 20 * time.Second
)

// startRollup does nothing while another rollup runs. The next round asks again.
func (w *Worker) startRollup(files *taskRepository, partition wire.PartitionID, writer *rangeWriter, entry layers.Entry) {
	d := w.deltaWriters
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isRollingUp || time.Since(writer.rollupStartedAt) < rollupRetryDelay {
		return
	}
	d.isRollingUp, writer.rollupStartedAt = true, time.Now()
	w.goroutines.Go(func() {
		files := files.copyWithNewProgress()
		err := w.useLeaderView(d.lifetime, partition, rollupDuration, func(view export.View) error {
			return writer.WriteRollup(d.lifetime, rollupRepository{files, d}, view, entry)
		})
		if err != nil && d.lifetime.Err() == nil {
			w.config.Logger.Warn("writing a rollup of restore points failed", "partition", partition, "error", err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isRollingUp = false
	})
}

// startRebase starts a rebase for delta unless one is running. It returns an error that describes the range until that has ended.
func (w *Worker) startRebase(files *taskRepository, writer *rangeWriter, delta PartitionDelta, roundID string) error {
	d := w.deltaWriters
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if writer.cancelRebase == nil {
		ctx, cancel := context.WithCancel(d.lifetime)
		writer.cancelRebase = cancel
		w.goroutines.Go(func() {
			defer cancel()
			err := d.rebaseSlots.Acquire(ctx, 1)
			if err == nil {
				files := files.copyWithNewProgress()
				err = w.useLeaderView(ctx, delta.Partition, 0, func(view export.View) error {
					return writer.WriteRebase(ctx, files, view, delta.DeltaRequest, layers.Round{ID: roundID, StartedAt: parseID(roundID), CheckFiles: files.checkFirstFile})
				})
				d.rebaseSlots.Release(1)
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if writer.cancelRebase, writer.rebaseErr = nil, err; ctx.Err() != nil {
				writer.rebaseErr = nil
			}
		})
	}
	if writer.rebaseErr != nil {
		return fmt.Errorf("its restore points need a new copy of its records, and the last attempt has failed: %w", writer.rebaseErr)
	}
	return errors.New("its restore points wait for a new copy of its records")
}

func (d *deltaWriters) stopRebase(writer *rangeWriter) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if writer.cancelRebase != nil {
		writer.cancelRebase()
	}
}

// startChainChecks checks the entries of writers in the background, unless the checks of an earlier round are running.
func (w *Worker) startChainChecks(files *taskRepository, entries map[*rangeWriter]layers.Entry) {
	d := w.deltaWriters
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for writer, entry := range entries {
		writer.lastEntry = entry
	}
	if d.isChecking {
		return
	}
	d.isChecking = true
	w.goroutines.Go(func() {
		for writer, entry := d.takeDueCheck(); writer != nil; writer, entry = d.takeDueCheck() {
			if err := writer.CheckChain(d.lifetime, checkRepository{files, d}, entry); layers.IsDamage(err) {
				w.config.Logger.Warn("a file of the restore points is damaged, so their range is copied again", "range", entry.Range, "error", err)
				d.recordLostBundles(writer.FindLostBundles(d.lifetime, checkRepository{files, d}))
			}
		}
	})
}

func (d *deltaWriters) recordLostBundles(names []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range names {
		d.lostBundles[name] = time.Now()
	}
}

// listLostBundles returns the recently lost bundles as damage of users. That affects only a chain which needs one of them.
func (d *deltaWriters) listLostBundles(users wire.Range) (damage []layers.Damage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.lostBundles, func(_ string, foundAt time.Time) bool { return time.Since(foundAt) > deltaWriterLifetime })
	for name := range d.lostBundles {
		damage = append(damage, layers.Damage{File: name, Range: users})
	}
	return damage
}

// takeDueCheck returns the writer whose last check is the oldest, and its entry. If none is due, it ends isChecking and returns nil.
func (d *deltaWriters) takeDueCheck() (due *rangeWriter, entry layers.Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, writer := range d.byRange {
		if writer.lastEntry.Chain.HasDeltas() && time.Since(writer.checkedAt) >= chainCheckInterval && (due == nil || writer.checkedAt.Before(due.checkedAt)) {
			due = writer
		}
	}
	if d.isChecking = due != nil && d.lifetime.Err() == nil; !d.isChecking {
		return nil, entry
	}
	entry, due.lastEntry, due.checkedAt = due.lastEntry, layers.Entry{}, time.Now()
	return due, entry
}
