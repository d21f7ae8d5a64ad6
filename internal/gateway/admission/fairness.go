package admission

import (
	"hash/maphash"
	"sync/atomic"
)

// bucketCounts counts the admitted requests of each bucket. Buckets share a count
// if their names collide, which only a bucket with very many requests makes felt.
type bucketCounts [1 << 14]atomic.Int32

var bucketSeed = maphash.MakeSeed()

// GetBucketCount returns the counter that a request of bucket raises while it holds a slot.
func (l *Requests) GetBucketCount(bucket string) *atomic.Int32 {
	return &l.byBucket[maphash.String(bucketSeed, bucket)%uint64(len(l.byBucket))]
}

// RefuseIfFull is a cheap preliminary to TryAcquire. A bucket gets a slot only while
// it holds fewer than remain free, so one user's flood leaves slots for the others.
func (l *Requests) RefuseIfFull(bucket string) (isRefused bool) {
	if isRefused = l.CountInFlight()+int64(l.GetBucketCount(bucket).Load()) >= l.limit.Load(); isRefused {
		l.refusalCount.Add(1)
	}
	return isRefused
}
