package protocol

import (
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// maxStepErasureCount bounds the erasures that one step loads or logs.
	maxStepErasureCount = 8192
	// maxWaitingErasureCount bounds the loaded erasures that are not yet removed
	// and revoked. The others stay on disk. It covers a wave of 6,667/s for the
	// duration of two leases.
	maxWaitingErasureCount = 1 << 19
)

type trackedErasure struct {
	state.PendingErasure
	// loadedAt is after this leader was elected and applied the tombstone.
	loadedAt time.Duration
	isFenced bool
	// awaitsOnlyFence means that the user is removed and no gateway has the key.
	awaitsOnlyFence bool
}

// ErasureTracker follows each request until its removal is logged. It is safe
// for concurrent use.
type ErasureTracker struct {
	state          *state.State
	clock          Clock
	partitionCount int

	mutex        sync.Mutex
	nextSequence uint64
	// waiting is in request order, in which removals and revocations also end.
	waiting []*trackedErasure
	// unfenced left waiting before their fences committed. Its first element is
	// neither fenced nor overdue after a step.
	unfenced []*trackedErasure
	// ready holds the sequences whose removals can be logged.
	ready  []uint64
	fences fenceQueue
}

// step returns the commands that log removals. confirmed is the feed position
// that every lease of view has confirmed.
func (t *ErasureTracker) step(view *state.View, confirmed uint64) ([]state.Command, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.loadErasures(view); err != nil {
		return nil, err
	}
	t.releaseWaiting(view, confirmed)
	var commands []state.Command
	if overdue := t.takeOverdue(); len(overdue) > 0 {
		commands = append(commands, &state.LogRemovals{Sequences: overdue, IsUnfenced: true})
	}
	if count := min(len(t.ready), maxStepErasureCount); count > 0 {
		commands = append(commands, &state.LogRemovals{Sequences: t.ready[:count:count]})
		t.ready = t.ready[count:]
	}
	return commands, nil
}

func (t *ErasureTracker) loadErasures(view *state.View) error {
	if t.nextSequence >= view.RequestCount || len(t.waiting) >= maxWaitingErasureCount {
		return nil
	}
	loaded, err := t.state.ListPending(t.nextSequence, maxStepErasureCount)
	if err != nil {
		return err
	}
	if len(loaded) < maxStepErasureCount {
		t.nextSequence = view.RequestCount
	}
	now := t.clock.GetMonotonicTime()
	for _, pending := range loaded {
		erasure := &trackedErasure{
			PendingErasure: pending, loadedAt: now, isFenced: !pending.Existed(), awaitsOnlyFence: pending.RemovalIndex != 0,
		}
		t.nextSequence = max(t.nextSequence, pending.Sequence+1)
		if !erasure.awaitsOnlyFence {
			t.waiting = append(t.waiting, erasure)
		}
		if !erasure.isFenced {
			t.fences.addErasure(pending.StorageID.Partition(t.partitionCount), erasure)
		}
	}
	return nil
}

func (t *ErasureTracker) releaseWaiting(view *state.View, confirmed uint64) {
	for now := t.clock.GetMonotonicTime(); len(t.waiting) > 0; t.waiting = t.waiting[1:] {
		erasure := t.waiting[0]
		isRevoked := view.GetFeedPosition(erasure.RevocationCount) <= confirmed || now-erasure.loadedAt > LeaseExpiry
		if erasure.Sequence >= view.RemovedCount || !isRevoked {
			return
		}
		if erasure.isFenced {
			t.ready = append(t.ready, erasure.Sequence)
		} else {
			erasure.awaitsOnlyFence = true
			t.unfenced = append(t.unfenced, erasure)
		}
	}
}

func (t *ErasureTracker) takeOverdue() []uint64 {
	var overdue []uint64
	for ; len(t.unfenced) > 0 && len(overdue) < maxStepErasureCount; t.unfenced = t.unfenced[1:] {
		if erasure := t.unfenced[0]; !erasure.isFenced {
			if getAge(t.clock, erasure.RequestedAtMillis) < OverdueTimeout || t.clock.GetMonotonicTime()-erasure.loadedAt < minOverdueWait {
				break
			}
			overdue = append(overdue, erasure.Sequence)
		}
	}
	return overdue
}

// StartFences returns the batches to send now. The caller must pass each of
// them to FinishFence.
func (t *ErasureTracker) StartFences() []FenceBatch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.fences.startBatches(t.clock.GetMonotonicTime())
}

// FinishFence records whether every fence of batch has committed. If not, the
// batch is started again later.
func (t *ErasureTracker) FinishFence(batch FenceBatch, isCommitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, erasure := range t.fences.finishBatch(batch, isCommitted, t.clock.GetMonotonicTime()) {
		erasure.isFenced = true
		if erasure.awaitsOnlyFence {
			t.ready = append(t.ready, erasure.Sequence)
		}
	}
}

// describeOldest returns the request time of the oldest erasure that is not
// logged and what it waits for, or zero.
func (t *ErasureTracker) describeOldest(view *state.View) (requestedAtMillis int64, blocker string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.unfenced) > 0:
		oldest := t.unfenced[0]
		return oldest.RequestedAtMillis, fmt.Sprintf("the fence in partition %d", oldest.StorageID.Partition(t.partitionCount))
	case len(t.waiting) == 0:
		return 0, ""
	case t.waiting[0].Sequence >= view.RemovedCount:
		return t.waiting[0].RequestedAtMillis, "the epoch that removes the key"
	default:
		return t.waiting[0].RequestedAtMillis, "a gateway's confirmation, or the end of its lease"
	}
}
