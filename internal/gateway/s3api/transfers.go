package s3api

import (
	"hash/maphash"
	"sync"
)

var bucketHashSeed = maphash.MakeSeed()

// transferLimiter bounds streamed uploads, downloads and copies. A bucket gets a slot
// only while it holds fewer than are free. One bucket therefore holds at most half of
// them, and n greedy ones leave at least 1/(n+1) once their older transfers have ended.
type transferLimiter struct {
	limit int64

	mutex    sync.Mutex
	inFlight int64
	// byBucket is keyed by a hash, so that it keeps no user ID.
	byBucket map[uint64]int64
}

// transferSlot is one admitted transfer. The zero value is none.
type transferSlot struct {
	limiter    *transferLimiter
	bucketHash uint64
}

func (l *transferLimiter) tryAcquire(bucket string) (_ transferSlot, isAcquired bool) {
	bucketHash := maphash.String(bucketHashSeed, bucket)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byBucket[bucketHash] >= l.limit-l.inFlight {
		return transferSlot{}, false
	}
	l.inFlight++
	l.byBucket[bucketHash]++
	return transferSlot{limiter: l, bucketHash: bucketHash}, true
}

func (l *transferLimiter) countInFlight() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.inFlight
}

func (s transferSlot) release() {
	l := s.limiter
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inFlight--
	if l.byBucket[s.bucketHash]--; l.byBucket[s.bucketHash] == 0 {
		delete(l.byBucket, s.bucketHash)
	}
}

// beginTransfer moves the request from the limiter of requests to that of transfers,
// unless it is there already.
func (x *exchange) beginTransfer() error {
	if x.transfer.limiter != nil {
		return nil
	}
	var isAcquired bool
	if x.transfer, isAcquired = x.handler.transfers.tryAcquire(x.bucket); !isAcquired {
		return errSlowDown
	}
	x.releaseSlot()
	return nil
}
