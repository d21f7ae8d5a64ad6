package erasure

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

const (
	// maxWaitingErasureCount bounds the loaded erasures that are not yet removed
	// and revoked. The others stay on disk. It covers a wave of 6,667/s for the
	// duration of two default leases.
	maxWaitingErasureCount = 1 << 19
)

// waitingErasure is an erasure that is not yet both removed and revoked.
type waitingErasure struct {
	sequence, revocationCount uint64
	requestedAtMillis         int64
	// loadedAt is after this leader was elected and applied the tombstone.
	loadedAt time.Duration
	isFenced bool
}

// Tracker follows each request until its removal is logged. Its memory and
// the cost of a step are bounded, whatever the backlog. It is safe for concurrent use.
type Tracker struct {
	state *state.State
	clock timing.Clock

	mutex        sync.Mutex
	nextSequence uint64
	// waiting is in request order, in which removals and revocations also end.
	waiting []waitingErasure
	// ready holds the sequences whose removals can be logged.
	ready    []uint64
	fences   pending.FenceQueue
	unfenced pending.UnfencedCursor
}

// step returns the commands that log removals. confirmed is the feed position
// that every lease of view has confirmed.
func (t *Tracker) step(view *state.View, confirmed uint64) (commands []state.Command, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	firstWaitingSequence := t.nextSequence
	if len(t.waiting) > 0 {
		firstWaitingSequence = t.waiting[0].sequence
	}
	overdue, err := t.unfenced.TakeOverdue(t.state,
		t.clock.GetMonotonicTime()-getMinWait(view, t.clock, OverdueTimeout, minOverdueWait), t.clock.GetWallTime().Add(-OverdueTimeout), firstWaitingSequence)
	if len(overdue) > 0 {
		commands = append(commands, &state.LogRemovals{Sequences: overdue, IsUnfenced: true})
	}
	err = errors.Join(err, t.loadErasures(view))
	err = errors.Join(err, t.fences.ReloadOverflow(t.state, t.nextSequence))
	t.releaseWaiting(view, confirmed)
	if count := min(len(t.ready), pending.MaxPageCount); count > 0 {
		commands = append(commands, &state.LogRemovals{Sequences: t.ready[:count:count]})
		t.ready = t.ready[count:]
	}
	return commands, err
}

func (t *Tracker) loadErasures(view *state.View) error {
	if t.nextSequence >= view.RequestCount || len(t.waiting)+len(t.ready) >= maxWaitingErasureCount {
		return nil
	}
	loaded, nextSequence, err := pending.ListRange(t.state, t.nextSequence, view.RequestCount, pending.MaxPageCount)
	now := t.clock.GetMonotonicTime()
	for _, erasure := range loaded {
		t.fences.AddErasure(erasure)
		if erasure.RemovalIndex == 0 || !erasure.Existed() {
			t.waiting = append(t.waiting, waitingErasure{
				sequence: erasure.Sequence, revocationCount: erasure.RevocationCount, requestedAtMillis: erasure.RequestedAtMillis,
				loadedAt: now, isFenced: !erasure.Existed(),
			})
		}
	}
	t.nextSequence = nextSequence
	t.unfenced.RecordLoad(nextSequence, now)
	return err
}

func (t *Tracker) releaseWaiting(view *state.View, confirmed uint64) {
	for now := t.clock.GetMonotonicTime(); len(t.waiting) > 0; t.waiting = t.waiting[1:] {
		erasure := t.waiting[0]
		isRevoked := view.GetFeedPosition(erasure.revocationCount) <= confirmed || now-erasure.loadedAt > leases.GetExpiry(view)
		if erasure.sequence >= view.RemovedCount || !isRevoked {
			return
		}
		if erasure.isFenced {
			t.ready = append(t.ready, erasure.sequence)
		}
	}
}

// FollowSplits is pending.FenceQueue.FollowSplits. Call it before each StartFences.
func (t *Tracker) FollowSplits(partitions iter.Seq2[wire.PartitionID, wire.StorageID]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fences.FollowSplits(partitions)
}

// StartFences returns the batches to send now. The caller must pass each of
// them to FinishFence.
func (t *Tracker) StartFences() []pending.FenceBatch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.fences.StartBatches(t.clock.GetMonotonicTime())
}

// FinishFence records whether every fence of batch has committed. If not, the
// batch is started again later.
func (t *Tracker) FinishFence(batch pending.FenceBatch, isCommitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.fences.FinishBatch(batch, isCommitted, t.clock.GetMonotonicTime()); !isCommitted {
		return
	}
	compareSequences := func(erasure waitingErasure, sequence uint64) int { return cmp.Compare(erasure.sequence, sequence) }
	for _, sequence := range batch.Sequences {
		if index, isWaiting := slices.BinarySearchFunc(t.waiting, sequence, compareSequences); isWaiting {
			t.waiting[index].isFenced = true
		} else {
			t.ready = append(t.ready, sequence)
		}
	}
}

// describeOldest returns the request time of the oldest erasure that is not
// logged and what it waits for, or zero.
func (t *Tracker) describeOldest(view *state.View) (requestedAtMillis int64, blocker string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch unfenced := t.unfenced.Oldest; {
	case unfenced != nil:
		return unfenced.RequestedAtMillis, fmt.Sprintf("the fence in partition %d", t.fences.FindPartition(unfenced.StorageID))
	case len(t.waiting) == 0:
		return 0, ""
	case t.waiting[0].sequence >= view.RemovedCount:
		return t.waiting[0].requestedAtMillis, "the epoch that removes the key"
	default:
		return t.waiting[0].requestedAtMillis, "a gateway's confirmation, or the end of its lease"
	}
}
