package wal

// The batches that wait for their sync are readable from memory, so a stalled write delays no read of their records.

// packAddress preserves the order of addresses.
func packAddress(id SegmentID, offset int64) uint64 { return uint64(id)<<32 + uint64(offset) }

// copyUnsynced copies the records of unsynced batches into buffer, which starts at offset in a segment. It
// returns the prefix of buffer that precedes those batches, and so must be read from the file.
func (l *Log) copyUnsynced(id SegmentID, offset int64, buffer []byte) (prefix []byte) {
	endOffset := offset + int64(len(buffer))
	if packAddress(id, endOffset) <= l.syncedEnd.Load() {
		return buffer
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	prefixEnd := endOffset
	copyRecords := func(source *batch) {
		if source == nil || source.start.Segment != id {
			return
		}
		start := int64(source.start.Offset)
		prefixEnd = min(prefixEnd, max(start, offset))
		// The writer changes the header without the mutex.
		if low, high := max(start+batchHeaderBytes, offset), min(start+int64(len(source.buffer)), endOffset); low < high {
			copy(buffer[low-offset:], source.buffer[low-start:high-start])
		}
	}
	copyRecords(l.queue.writing)
	for _, queued := range l.queue.batches {
		copyRecords(queued)
	}
	return buffer[:prefixEnd-offset]
}

// GetQueuedBytes returns the size of the batches whose write has not started.
func (l *Log) GetQueuedBytes() (sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queued := range l.queue.batches {
		sizeBytes += len(queued.buffer)
	}
	return sizeBytes
}

// WaitForSync is Sync, except that it writes nothing, and succeeds after Close, if every record is durable.
func (l *Log) WaitForSync() (err error) {
	l.mutex.Lock()
	sequence := l.queue.sequence
	l.mutex.Unlock()
	if l.syncedSequence.Load() < sequence {
		err = l.Sync()
	}
	if l.syncedSequence.Load() >= sequence {
		return nil
	}
	return err
}
