package database

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/heap"
)

const (
	// loadStepBucketCount bounds how long loading delays Clear and Close: some 10,000
	// users of 40 million.
	loadStepBucketCount = 2048
	// maxScanBucketCount exceeds the at most 8 buckets of a leaf.
	maxScanBucketCount = 64
)

var errTableFull = errors.New("the table of wrapped keys is full")

// GetDefaultCachedUserCount uses at most half of the memory of the machine or control group.
func GetDefaultCachedUserCount() int {
	return int(min(math.MaxInt32, heap.ReadMemoryLimit()/2/int64(userEntryBytes)))
}

func isUserKey(key []byte) bool { return len(key) > 0 && key[0] == keytree.UserRecordPrefix }

// parseSubject returns nil unless key is that of a user record.
func parseSubject(key []byte) *wire.Subject {
	if !isUserKey(key) || len(key) != 1+len(wire.Subject{}) {
		return nil
	}
	return (*wire.Subject)(key[1:])
}

// Get appends the value of key to destination.
func (d *Database) Get(destination, key []byte) (value []byte, found bool, err error) {
	if subject := parseSubject(key); subject != nil {
		if value, found, isKnown := d.users.findUser(destination, subject); isKnown {
			return value, found, nil
		}
	}
	if value, found, isKnown := d.getBuffered(destination, key); isKnown {
		return value, found, nil
	}
	return d.getStored(destination, key)
}

// userScan is the reusable memory of a scan of the user table.
type userScan struct {
	users []keytree.UserEntry
	key   []byte
}

var userScans = sync.Pool{New: func() any { return &userScan{key: []byte{keytree.UserRecordPrefix}} }}

// Scan visits the records in [lower, upper) and stops at the first error.
func (d *Database) Scan(lower, upper []byte, visit func(key, value []byte) error) (err error) {
	scan := userScans.Get().(*userScan)
	defer userScans.Put(scan)
	var isKnown bool
	if scan.users, isKnown = d.appendCachedUsers(scan.users[:0], lower, upper); !isKnown {
		return d.reader.Scan(lower, upper, visit)
	}
	for index := 0; index < len(scan.users) && err == nil; index++ {
		user := &scan.users[index]
		scan.key = append(scan.key[:1], user.Subject[:]...)
		if bytes.Compare(scan.key, lower) >= 0 && bytes.Compare(scan.key, upper) < 0 {
			err = visit(scan.key, user.Wrapped[:])
		}
	}
	return err
}

// appendCachedUsers appends a superset of a short range of user records.
func (d *Database) appendCachedUsers(users []keytree.UserEntry, lower, upper []byte) (_ []keytree.UserEntry, isKnown bool) {
	// The scan of the last leaf must not miss the table either, since it would sort the buffered users.
	endsAtLastBucket := len(upper) == 1 && upper[0] == keytree.UserRecordPrefix+1
	if !isUserKey(lower) || (!isUserKey(upper) && !endsAtLastBucket) {
		return users, false
	}
	first, end := locateBucket(lower[1:]), locateBucket(upper[1:])
	if endsAtLastBucket {
		end = bucketCount
	} else if !bytes.Equal(upper, encodeBucketBound(end)) {
		end++
	}
	isKnown = end-first <= maxScanBucketCount
	for bucket := first; bucket < end && isKnown; bucket++ {
		users, isKnown = d.users.appendBucket(users, bucket)
	}
	return users, isKnown
}

// encodeBucketBound returns the shortest key that separates bucket from its predecessor.
func encodeBucketBound(bucket uint32) []byte {
	// The bound after the last bucket carries into the prefix.
	return bytes.TrimRight(binary.BigEndian.AppendUint64(nil, keytree.UserRecordPrefix<<56+uint64(bucket)<<(56-bucketBits)), "\x00")
}

// loadUsers fills the table while the database serves. A failed read ends it, and
// corruption is also reported to the callback of Open.
func (d *Database) loadUsers(ctx context.Context) {
	for hasMore := true; hasMore && ctx.Err() == nil; {
		hasMore = d.loadNextBuckets()
	}
	d.isLoaded.Store(true)
}

// IsLoading reports whether wrapped user keys are still being read into memory.
func (d *Database) IsLoading() bool { return !d.isLoaded.Load() }

// loadStep is the range of buckets that the loader is reading.
type loadStep struct {
	first, end uint32
	// concurrentWrites lists the writes to that range, which the loader's scan may miss.
	concurrentWrites []keytree.Write
}

func (s *loadStep) recordWrite(write keytree.Write) {
	if bucket := locateBucket(write.Key[1:]); bucket >= s.first && bucket < s.end {
		s.concurrentWrites = append(s.concurrentWrites, keytree.Write{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)})
	}
}

// loadNextBuckets holds writeMutex for one user at a time. If each Write waited for a whole
// step, a restarted replica would apply its log more slowly than the log grows (journal/catch-up.md).
func (d *Database) loadNextBuckets() (hasMore bool) {
	d.loadMutex.Lock()
	defer d.loadMutex.Unlock()
	d.writeMutex.Lock()
	first := d.users.completeCount.Load()
	end := min(first+loadStepBucketCount, bucketCount)
	d.loading = loadStep{first: first, end: end}
	d.writeMutex.Unlock()
	err := d.reader.Scan(encodeBucketBound(first), encodeBucketBound(end), func(key, value []byte) error {
		d.writeMutex.Lock()
		defer d.writeMutex.Unlock()
		if !d.users.setUser(parseSubject(key), value) {
			return errTableFull
		}
		return nil
	})
	return d.finishLoadStep(err == nil) && end < bucketCount
}

// finishLoadStep reports whether the buckets of the step are complete, and empties them otherwise.
func (d *Database) finishLoadStep(isScanComplete bool) (isComplete bool) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	step, completeCount := d.loading, d.users.completeCount.Load()
	d.loading = loadStep{}
	// A write to a full table may have dropped the buckets before the step.
	isComplete = isScanComplete && completeCount == step.first
	for _, write := range step.concurrentWrites {
		isComplete = isComplete && d.users.setUser(parseSubject(write.Key), write.Value)
	}
	if isComplete {
		d.users.completeCount.Store(step.end)
	} else {
		d.users.dropBuckets(completeCount, step.end)
	}
	return isComplete
}
