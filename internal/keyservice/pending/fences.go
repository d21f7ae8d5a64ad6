package pending

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	maxFenceBatchUserCount = 1024
	maxFenceBatchCount     = 4096
	// FenceRetryDelay separates the attempts of one partition.
	FenceRetryDelay = 250 * time.Millisecond
	// The partitions share maxQueuedFenceCount equally, but each one may queue
	// minPartitionFenceCount. Further fences stay on disk.
	maxQueuedFenceCount    = 1 << 19
	minPartitionFenceCount = 64
)

// FenceBatch is users of one partition whose fences the caller must commit.
type FenceBatch struct {
	Partition  wire.PartitionID
	StorageIDs []wire.StorageID
	// Sequences are those of the users' erasures.
	Sequences []uint64
	// start is the lowest storage ID of the partition.
	start wire.StorageID
}

// queueCoverage says which of a partition's unfenced erasures are in its queue.
type queueCoverage uint8

const (
	// queueComplete holds all that the tracker has loaded.
	queueComplete queueCoverage = iota
	// queueOverflowed lacks those from missingSequence on.
	queueOverflowed
	// queueReloading is queueOverflowed while the missing ones are read from disk.
	queueReloading
)

type partitionQueue struct {
	// queued is in request order, and starts with the batch in flight.
	queued          FenceBatch
	retryAt         time.Duration
	coverage        queueCoverage
	missingSequence uint64
}

// FenceQueue keeps one bounded queue and one batch in flight per partition, so that
// a partition without a majority delays only its own users.
type FenceQueue struct {
	// partitions is sorted by range.
	partitions []*partitionQueue
	// partitionLimit bounds the length of each queue.
	partitionLimit int
	// idle lists, oldest first, the queues that are neither empty nor in flight.
	idle          []*partitionQueue
	inFlightCount int
	// drained lists the overflowed queues that are empty and await the next reload.
	drained []*partitionQueue
	// reloading lists the queues of the reload that has reached reloadSequence.
	reloading      []*partitionQueue
	reloadSequence uint64
}

// NewFenceQueue returns an empty queue for a cluster that was created with partitionCount partitions.
func NewFenceQueue(partitionCount int) FenceQueue {
	partitions := make([]*partitionQueue, partitionCount)
	for id := range wire.PartitionID(partitionCount) {
		partitions[id] = &partitionQueue{queued: FenceBatch{Partition: id, start: wire.GetInitialRange(id, partitionCount).Start}}
	}
	return FenceQueue{partitions: partitions, partitionLimit: getPartitionLimit(partitionCount)}
}

func getPartitionLimit(partitionCount int) int {
	return max(maxQueuedFenceCount/partitionCount, minPartitionFenceCount)
}

// SetPartitionLimit changes the bound on each partition's queue, which must be empty.
func (q *FenceQueue) SetPartitionLimit(limit int) { q.partitionLimit = limit }

// CountQueued returns the number of fences in the queue of a partition that
// the cluster was created with, if none has split.
func (q *FenceQueue) CountQueued(partition wire.PartitionID) int {
	return len(q.partitions[partition].queued.Sequences)
}

// FindPartition returns the partition of user, as far as the queue has followed the splits.
func (q *FenceQueue) FindPartition(user wire.StorageID) wire.PartitionID {
	return q.findQueue(user).queued.Partition
}

// findQueueIndex returns the index of the queue whose range holds user.
func (q *FenceQueue) findQueueIndex(user wire.StorageID) int {
	return sort.Search(len(q.partitions), func(index int) bool { return q.partitions[index].queued.start.Compare(user) > 0 }) - 1
}

func (q *FenceQueue) findQueue(user wire.StorageID) *partitionQueue {
	return q.partitions[q.findQueueIndex(user)]
}

// AddErasure queues the fence of a newly loaded erasure.
func (q *FenceQueue) AddErasure(erasure state.PendingErasure) { q.addErasure(erasure, queueComplete) }

// addErasure queues the fence of erasure if its partition's queue has the given coverage.
func (q *FenceQueue) addErasure(erasure state.PendingErasure, coverage queueCoverage) {
	queue := q.findQueue(erasure.StorageID)
	if !erasure.Existed() || queue.coverage != coverage || erasure.Sequence < queue.missingSequence {
		return
	}
	switch count := len(queue.queued.Sequences); {
	case count >= q.partitionLimit:
		queue.coverage, queue.missingSequence = queueOverflowed, erasure.Sequence
		return
	case count == 0:
		q.idle = append(q.idle, queue)
	}
	queue.queued.StorageIDs = append(queue.queued.StorageIDs, erasure.StorageID)
	queue.queued.Sequences = append(queue.queued.Sequences, erasure.Sequence)
}

// ReloadOverflow continues to read from current the erasures below endSequence that
// the drained queues lack.
func (q *FenceQueue) ReloadOverflow(current *state.State, endSequence uint64) error {
	if len(q.reloading) == 0 {
		if len(q.drained) == 0 {
			return nil
		}
		q.reloading, q.drained, q.reloadSequence = q.drained, nil, math.MaxUint64
		for _, queue := range q.reloading {
			queue.coverage, q.reloadSequence = queueReloading, min(q.reloadSequence, queue.missingSequence)
		}
	}
	erasures, nextSequence, err := ListRange(current, q.reloadSequence, endSequence, MaxPageCount)
	for _, erasure := range erasures {
		q.addErasure(erasure, queueReloading)
	}
	if q.reloadSequence = nextSequence; nextSequence == endSequence {
		for _, queue := range q.reloading {
			if queue.coverage == queueReloading {
				queue.coverage = queueComplete
			}
		}
		q.reloading = nil
	}
	return err
}

// StartBatches returns the batches to send now.
func (q *FenceQueue) StartBatches(now time.Duration) []FenceBatch {
	var batches []FenceBatch
	q.idle = slices.DeleteFunc(q.idle, func(queue *partitionQueue) bool {
		if q.inFlightCount >= maxFenceBatchCount || now < queue.retryAt {
			return false
		}
		batch := queue.queued
		count := min(len(batch.Sequences), maxFenceBatchUserCount)
		batch.StorageIDs, batch.Sequences = batch.StorageIDs[:count:count], batch.Sequences[:count:count]
		batches = append(batches, batch)
		q.inFlightCount++
		return true
	})
	return batches
}

// FinishBatch removes batch from its queue, or delays the next attempt.
func (q *FenceQueue) FinishBatch(batch FenceBatch, isCommitted bool, now time.Duration) {
	q.inFlightCount--
	queue := q.findQueue(batch.start)
	if count := len(batch.Sequences); isCommitted {
		queue.queued.StorageIDs, queue.queued.Sequences = queue.queued.StorageIDs[count:], queue.queued.Sequences[count:]
	} else {
		queue.retryAt = now + FenceRetryDelay
	}
	q.scheduleQueue(queue)
}

// scheduleQueue lists a queue that is not in flight as idle or drained, if it is either.
func (q *FenceQueue) scheduleQueue(queue *partitionQueue) {
	if len(queue.queued.Sequences) > 0 {
		q.idle = append(q.idle, queue)
	} else if queue.coverage == queueOverflowed {
		q.drained = append(q.drained, queue)
	}
}
