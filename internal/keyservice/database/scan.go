package database

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

// scanBatchSize is the number of writes that a scan reads under one lock.
const scanBatchSize = 256

// bufferCursor reads a range of a write buffer that may change meanwhile.
type bufferCursor struct {
	buffer *writeBuffer
	// nextKey is where the next batch starts, or nil after the last one.
	nextKey, upper []byte
	// remaining is the part of batch after current.
	batch, remaining []keytree.Write
	// current has a nil Key at the end of the range.
	current keytree.Write
}

func (c *bufferCursor) copyBatch(mutex *sync.RWMutex) {
	mutex.RLock()
	defer mutex.RUnlock()
	lower := c.nextKey
	c.batch, c.nextKey = c.batch[:0], nil
	for write := range c.buffer.listWrites(lower, c.upper) {
		if len(c.batch) >= scanBatchSize {
			c.nextKey = write.Key
			break
		}
		c.batch = append(c.batch, write)
	}
	c.remaining = c.batch
}

func (c *bufferCursor) advanceRecord(mutex *sync.RWMutex) {
	if len(c.remaining) == 0 && c.nextKey != nil {
		c.copyBatch(mutex)
	}
	if c.current = (keytree.Write{}); len(c.remaining) > 0 {
		c.current, c.remaining = c.remaining[0], c.remaining[1:]
	}
}

// mergedScan reads a range of Pebble with the write buffers applied to it.
type mergedScan struct {
	mutex  *sync.RWMutex
	stored *pebble.Iterator
	// cursors are in the order of the buffers, newest first.
	cursors []bufferCursor
}

func (r *reader) startScan(lower, upper []byte) (*mergedScan, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	stored, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	scan := &mergedScan{mutex: &r.mutex, stored: stored}
	for _, buffer := range r.buffers {
		scan.cursors = append(scan.cursors, bufferCursor{buffer: buffer, nextKey: lower, upper: upper})
	}
	return scan, classifyError(err)
}

// findNextCursor returns the newest of the cursors at the smallest key, or nil. It
// advances the others past that key.
func (s *mergedScan) findNextCursor() (next *bufferCursor) {
	for index := range s.cursors {
		cursor := &s.cursors[index]
		if next != nil && bytes.Equal(cursor.current.Key, next.current.Key) {
			cursor.advanceRecord(s.mutex)
		} else if cursor.current.Key != nil && (next == nil || bytes.Compare(cursor.current.Key, next.current.Key) < 0) {
			next = cursor
		}
	}
	return next
}

// visitStored visits Pebble's records before bufferedKey, or all if that is nil,
// and skips the record of bufferedKey.
func (s *mergedScan) visitStored(bufferedKey []byte, visit func(key, value []byte) error) error {
	for ; s.stored.Valid(); s.stored.Next() {
		if order := bytes.Compare(s.stored.Key(), bufferedKey); bufferedKey == nil || order < 0 {
			if err := visit(s.stored.Key(), s.stored.Value()); err != nil {
				return err
			}
		} else if order > 0 {
			break
		}
	}
	return s.stored.Error()
}

func (s *mergedScan) visitRecords(visit func(key, value []byte) error) error {
	s.stored.First()
	for index := range s.cursors {
		s.cursors[index].advanceRecord(s.mutex)
	}
	for cursor := s.findNextCursor(); cursor != nil; cursor = s.findNextCursor() {
		err := s.visitStored(cursor.current.Key, visit)
		if err == nil && cursor.current.Value != nil {
			err = visit(cursor.current.Key, cursor.current.Value)
		}
		if err != nil {
			return err
		}
		cursor.advanceRecord(s.mutex)
	}
	return s.visitStored(nil, visit)
}

// Scan visits the records in [lower, upper), which must not be nil, and stops at the
// first error. Each record is as of some time during the call, and those times
// ascend with the keys.
func (r *reader) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	scan, err := r.startScan(lower, upper)
	if err != nil {
		return err
	}
	err = scan.visitRecords(visit)
	if closeErr := scan.stored.Close(); closeErr != nil {
		return classifyError(closeErr)
	}
	return err
}
