package s3api

import (
	"hash/maphash"
	"sync/atomic"
)

// bucketCounts counts the admitted requests of each bucket. Buckets share a count
// if their names collide, which only a bucket with very many requests makes felt.
type bucketCounts [1 << 14]atomic.Int32

var bucketSeed = maphash.MakeSeed()

func (c *bucketCounts) getCount(bucket string) *atomic.Int32 {
	return &c[maphash.String(bucketSeed, bucket)%uint64(len(c))]
}

// refuseIfFull is a cheap preliminary to tryAcquire. A bucket gets a slot only while
// it holds fewer than remain free, so one user's flood leaves slots for the others.
func (l *adaptiveLimiter) refuseIfFull(bucket string) (isRefused bool) {
	if isRefused = l.countInFlight()+int64(l.byBucket.getCount(bucket).Load()) >= l.limit.Load(); isRefused {
		l.refusalCount.Add(1)
	}
	return isRefused
}

// releaseSlot ends the request's admission by its current limiter, if any.
func (x *exchange) releaseSlot() {
	if x.slot.release(); x.bucketCount != nil {
		x.bucketCount.Add(-1)
	}
	x.slot, x.bucketCount = nil, nil
}
