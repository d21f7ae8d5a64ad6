package protocol

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/wire"
)

const (
	maxFenceBatchUserCount = 1024
	maxFenceBatchCount     = 4096
	fenceRetryDelay        = 250 * time.Millisecond
)

// FenceBatch is users of one partition whose fences the caller must commit.
type FenceBatch struct {
	Partition  wire.PartitionID
	StorageIDs []wire.StorageID
}

type partitionQueue struct {
	partition wire.PartitionID
	erasures  []*trackedErasure
	retryAt   time.Duration
}

// fenceQueue keeps one batch in flight per partition, so that a partition
// without a majority delays only its own users.
type fenceQueue struct {
	partitions map[wire.PartitionID]*partitionQueue
	// idle lists, oldest first, the partitions with no batch in flight.
	idle []*partitionQueue
}

func (q *fenceQueue) addErasure(partition wire.PartitionID, erasure *trackedErasure) {
	queue := q.partitions[partition]
	if queue == nil {
		queue = &partitionQueue{partition: partition}
		q.partitions[partition] = queue
		q.idle = append(q.idle, queue)
	}
	queue.erasures = append(queue.erasures, erasure)
}

func (q *fenceQueue) startBatches(now time.Duration) []FenceBatch {
	var batches []FenceBatch
	limit := maxFenceBatchCount - (len(q.partitions) - len(q.idle))
	q.idle = slices.DeleteFunc(q.idle, func(queue *partitionQueue) bool {
		if len(batches) >= limit || now < queue.retryAt {
			return false
		}
		storageIDs := make([]wire.StorageID, min(len(queue.erasures), maxFenceBatchUserCount))
		for index := range storageIDs {
			storageIDs[index] = queue.erasures[index].StorageID
		}
		batches = append(batches, FenceBatch{Partition: queue.partition, StorageIDs: storageIDs})
		return true
	})
	return batches
}

// finishBatch returns the erasures that are now fenced.
func (q *fenceQueue) finishBatch(batch FenceBatch, isCommitted bool, now time.Duration) (fenced []*trackedErasure) {
	queue := q.partitions[batch.Partition]
	if isCommitted {
		fenced, queue.erasures = queue.erasures[:len(batch.StorageIDs)], queue.erasures[len(batch.StorageIDs):]
	} else {
		queue.retryAt = now + fenceRetryDelay
	}
	if len(queue.erasures) == 0 {
		delete(q.partitions, batch.Partition)
	} else {
		q.idle = append(q.idle, queue)
	}
	return fenced
}
