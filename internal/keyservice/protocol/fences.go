package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	maxFenceBatchUserCount = 1024
	maxFenceBatchCount     = 4096
	fenceRetryDelay        = 250 * time.Millisecond
	// The partitions share maxQueuedFenceCount equally, but each one may queue
	// minPartitionFenceCount. Further fences stay on disk.
	maxQueuedFenceCount    = 1 << 19
	minPartitionFenceCount = 64
)

// FenceBatch is users of one partition whose fences the caller must commit.
type FenceBatch struct {
	Partition  wire.PartitionID
	StorageIDs []wire.StorageID
	// sequences are those of the users' erasures.
	sequences []uint64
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

// fenceQueue keeps one bounded queue and one batch in flight per partition, so that
// a partition without a majority delays only its own users.
type fenceQueue struct {
	partitions []partitionQueue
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

func newFenceQueue(partitionCount int) fenceQueue {
	partitions := make([]partitionQueue, partitionCount)
	for index := range partitions {
		partitions[index].queued.Partition = wire.PartitionID(index)
	}
	return fenceQueue{partitions: partitions, partitionLimit: max(maxQueuedFenceCount/partitionCount, minPartitionFenceCount)}
}

// addErasure queues the fence of erasure if its partition's queue has the given coverage.
func (q *fenceQueue) addErasure(erasure state.PendingErasure, coverage queueCoverage) {
	queue := &q.partitions[erasure.StorageID.Partition(len(q.partitions))]
	if !erasure.Existed() || queue.coverage != coverage || erasure.Sequence < queue.missingSequence {
		return
	}
	switch len(queue.queued.sequences) {
	case q.partitionLimit:
		queue.coverage, queue.missingSequence = queueOverflowed, erasure.Sequence
		return
	case 0:
		q.idle = append(q.idle, queue)
	}
	queue.queued.StorageIDs = append(queue.queued.StorageIDs, erasure.StorageID)
	queue.queued.sequences = append(queue.queued.sequences, erasure.Sequence)
}

// reloadOverflow continues to read from current the erasures below endSequence that
// the drained queues lack.
func (q *fenceQueue) reloadOverflow(current *state.State, endSequence uint64) error {
	if len(q.reloading) == 0 {
		if len(q.drained) == 0 {
			return nil
		}
		q.reloading, q.drained, q.reloadSequence = q.drained, nil, math.MaxUint64
		for _, queue := range q.reloading {
			queue.coverage, q.reloadSequence = queueReloading, min(q.reloadSequence, queue.missingSequence)
		}
	}
	erasures, nextSequence, err := listPendingRange(current, q.reloadSequence, endSequence, maxStepErasureCount)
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

func (q *fenceQueue) startBatches(now time.Duration) []FenceBatch {
	var batches []FenceBatch
	q.idle = slices.DeleteFunc(q.idle, func(queue *partitionQueue) bool {
		if q.inFlightCount >= maxFenceBatchCount || now < queue.retryAt {
			return false
		}
		batch := queue.queued
		count := min(len(batch.sequences), maxFenceBatchUserCount)
		batch.StorageIDs, batch.sequences = batch.StorageIDs[:count:count], batch.sequences[:count:count]
		batches = append(batches, batch)
		q.inFlightCount++
		return true
	})
	return batches
}

func (q *fenceQueue) finishBatch(batch FenceBatch, isCommitted bool, now time.Duration) {
	q.inFlightCount--
	queue := &q.partitions[batch.Partition]
	if count := len(batch.sequences); isCommitted {
		queue.queued.StorageIDs, queue.queued.sequences = queue.queued.StorageIDs[count:], queue.queued.sequences[count:]
	} else {
		queue.retryAt = now + fenceRetryDelay
	}
	if len(queue.queued.sequences) > 0 {
		q.idle = append(q.idle, queue)
	} else if queue.coverage == queueOverflowed {
		q.drained = append(q.drained, queue)
	}
}
