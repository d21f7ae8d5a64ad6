package engine

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// stallFactor is the multiple of Config.WriteBufferBytes at which updates wait
// for a flush.
const stallFactor = 8

// RequestFlush starts a flush unless the last one is recent, so callers
// repeat it. It does not block.
func (e *Engine) RequestFlush() {
	if !e.hasRecentFlush() {
		e.startFlush()
	}
}

// FlushUnlessRecent is a paced Flush unless the last one is recent.
func (e *Engine) FlushUnlessRecent() error {
	if e.hasRecentFlush() {
		return nil
	}
	return e.flushInBackground()
}

func (e *Engine) hasRecentFlush() bool {
	next := e.nextFlushAt.Load()
	return next != nil && time.Now().Before(*next)
}

func (e *Engine) startFlush() {
	select {
	case e.flushRequests <- struct{}{}:
	default:
	}
}

func (e *Engine) runFlushes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.flushRequests:
			if e.flushInBackground() != nil {
				return
			}
		}
	}
}

func (e *Engine) limitBufferedBytes() error {
	if !e.reclaimer.hasChanges.Load() {
		e.reclaimer.hasChanges.Store(true)
	}
	bufferedBytes := e.bufferedBytes.Load()
	if bufferedBytes >= stallFactor*e.config.WriteBufferBytes {
		return e.Flush()
	}
	if bufferedBytes >= e.config.WriteBufferBytes {
		e.startFlush()
	}
	return nil
}

// frozenPartition is a partition's share of a flush.
type frozenPartition struct {
	partition    *Partition
	appliedIndex uint64
	start        wire.StorageID
	state        []byte
	changes      *writeBuffer
}

func newFrozenPartition(partition *Partition, state *State, changes *writeBuffer) frozenPartition {
	return frozenPartition{partition: partition, appliedIndex: state.AppliedIndex, start: state.Range.Start, state: state.encode(nil), changes: changes}
}

// Flush makes every update that has returned durable, and visible to views.
// A failure is permanent.
func (e *Engine) Flush() error {
	flushCount := e.startedFlushCount.Load()
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	return e.flushUnlessStartedAfter(flushCount, nil)
}

// flushInBackground is Flush for a caller that no request waits for.
func (e *Engine) flushInBackground() error {
	flushCount := e.startedFlushCount.Load()
	e.ingestMutex.lockInBackground()
	defer e.ingestMutex.Unlock()
	return e.flushUnlessStartedAfter(flushCount, e.config.Scheduler.NewPacer(e.getFlushUrgency))
}

// flushUnlessStartedAfter lets the callers that wait for ingestMutex share one flush. One that
// has started after they read startedFlushCount includes their updates, and has ended. It requires ingestMutex.
func (e *Engine) flushUnlessStartedAfter(flushCount uint64, pacer *iosched.Pacer) error {
	if e.flushErr != nil || e.startedFlushCount.Load() > flushCount {
		return e.flushErr
	}
	e.startedFlushCount.Add(1)
	var frozen []frozenPartition
	for _, partition := range e.ListPartitions() {
		frozen = partition.appendFrozen(frozen)
	}
	if len(frozen) == 0 {
		return nil
	}
	now := time.Now()
	// The replicas of a partition apply the same writes. A random interval keeps them from flushing, and
	// then compacting and reclaiming, at the same moments, which would leave no fast majority.
	e.nextFlushAt.Store(new(now.Add(e.config.FlushInterval*3/4 + rand.N(e.config.FlushInterval/2+1))))
	e.addCheckpoint(now)
	if err := e.ingestPacedTable(pacer, func(table *tableWriter) error { return writeFrozen(table, frozen) }); err != nil {
		e.flushErr = fmt.Errorf("flush index: %w", err)
		e.config.OnFailure(e.flushErr)
		return e.flushErr
	}
	for _, share := range frozen {
		if share.changes != nil {
			share.partition.work.addHints(share.changes)
		}
		share.partition.releaseFrozen(share.appliedIndex)
	}
	e.sublevelCount.Store(e.database.Metrics().Levels[0].Sublevels)
	// Requests are repeated while they are unmet, so one that arrived during this
	// flush would only cause a second, nearly empty one.
	select {
	case <-e.flushRequests:
	default:
	}
	return nil
}

// writeFrozen adds the states and changes of frozen in key order. It reorders frozen.
func writeFrozen(table *tableWriter, frozen []frozenPartition) (err error) {
	slices.SortFunc(frozen, func(a, b frozenPartition) int { return cmp.Compare(a.partition.id, b.partition.id) })
	for _, share := range frozen {
		if err := table.Set(appendStateKey(nil, share.partition.id), share.state); err != nil {
			return err
		}
	}
	slices.SortFunc(frozen, func(a, b frozenPartition) int { return a.start.Compare(b.start) })
	orders := make([][]sortKey, len(frozen))
	for index, share := range frozen {
		orders[index] = share.changes.sortChanges()
		table.buffers = append(table.buffers, share.changes)
	}
	for section := firstRangeSection; section < sectionEnd; section++ {
		for index, share := range frozen {
			if orders[index], err = share.changes.writeSection(table, section, orders[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Partition) appendFrozen(frozen []frozenPartition) []frozenPartition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isDirty {
		return frozen
	}
	p.frozen, p.lastCounts = p.active, p.active.getCounts()
	p.discardChanges()
	return append(frozen, newFrozenPartition(p, &p.state, p.frozen))
}

func (p *Partition) releaseFrozen(durableIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.frozen = nil
	p.databaseVersion++
	p.durableIndex.Store(durableIndex)
}
