package pending

import (
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// FollowSplits gives each of partitions, which yields IDs and the starts of their
// ranges, a queue of its own. A queue is divided only between its batches.
func (q *FenceQueue) FollowSplits(partitions iter.Seq2[wire.PartitionID, wire.StorageID]) {
	if len(q.idle) == 0 {
		return
	}
	for id, start := range partitions {
		q.splitQueue(id, start)
	}
}

// splitQueue moves the fences from start upward to a new queue, if their queue is idle.
func (q *FenceQueue) splitQueue(id wire.PartitionID, start wire.StorageID) {
	index := q.findQueueIndex(start)
	lower := q.partitions[index]
	if lower.queued.start == start || lower.coverage == queueReloading {
		return
	}
	idleIndex := slices.Index(q.idle, lower)
	if idleIndex < 0 {
		return
	}
	whole, upper := lower.queued, *lower
	lower.queued, upper.queued = FenceBatch{Partition: whole.Partition, start: whole.start}, FenceBatch{Partition: id, start: start}
	for position, user := range whole.StorageIDs {
		half := &lower.queued
		if user.Compare(start) >= 0 {
			half = &upper.queued
		}
		half.StorageIDs, half.Sequences = append(half.StorageIDs, user), append(half.Sequences, whole.Sequences[position])
	}
	q.partitions, q.idle = slices.Insert(q.partitions, index+1, &upper), slices.Delete(q.idle, idleIndex, idleIndex+1)
	q.partitionLimit = min(q.partitionLimit, getPartitionLimit(len(q.partitions)))
	q.scheduleQueue(lower)
	q.scheduleQueue(&upper)
}
