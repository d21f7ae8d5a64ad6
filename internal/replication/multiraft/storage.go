package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// entryOverheadBytes bounds what etcd/raft adds to the size of an entry's data.
	entryOverheadBytes = 32
	// maxAppliedCacheBytes bounds the applied entries that a leader keeps in
	// memory for slow followers.
	maxAppliedCacheBytes = 8 << 20
	// fetchBytes is how much of the log one background read loads.
	fetchBytes = 4 << 20
	// maxFetchedCount is how many followers can catch up from different parts
	// of the log at the same time.
	maxFetchedCount    = 4
	fetchedExpiryTicks = 20
	// maxReadGapBytes is how many bytes of other groups a read may span, to
	// save a disk access.
	maxReadGapBytes = 32 << 10
	maxReadBytes    = 1 << 20
)

// entryCache holds the entries that are in memory.
type entryCache struct {
	// tail is a suffix of the log.
	tail      []raftpb.Entry
	tailBytes int
	// fetched holds runs of applied entries for followers that catch up.
	fetched            [][]raftpb.Entry
	fetchedUnusedTicks int
	isFetching         bool
}

// appendTail replaces the entries from entries[0].Index onward.
func (c *entryCache) appendTail(entries []raftpb.Entry) {
	for last := len(c.tail) - 1; last >= 0 && c.tail[last].Index >= entries[0].Index; last-- {
		c.tailBytes -= len(c.tail[last].Data)
		c.tail = c.tail[:last:last]
	}
	c.tail = append(c.tail, entries...)
	for index := range entries {
		c.tailBytes += len(entries[index].Data)
	}
}

// evictTail drops applied entries unless a follower still lacks them. It
// invalidates the slices that find has returned.
func (c *entryCache) evictTail(appliedIndex, replicatedIndex uint64) {
	count := 0
	for ; count < len(c.tail); count++ {
		entry := &c.tail[count]
		if entry.Index > appliedIndex || entry.Index > replicatedIndex && c.tailBytes <= maxAppliedCacheBytes {
			break
		}
		c.tailBytes -= len(entry.Data)
	}
	if 4*count >= len(c.tail) {
		c.tail = slices.Delete(c.tail, 0, count)
	} else {
		clear(c.tail[:count])
		c.tail = c.tail[count:]
	}
}

// find returns the cached entries from index onward, or nil.
func (c *entryCache) find(index uint64) []raftpb.Entry {
	if len(c.tail) > 0 && index >= c.tail[0].Index {
		return c.tail[index-c.tail[0].Index:]
	}
	for _, run := range c.fetched {
		if offset := index - run[0].Index; index >= run[0].Index && offset < uint64(len(run)) {
			c.fetchedUnusedTicks = 0
			return run[offset:]
		}
	}
	return nil
}

func (c *entryCache) finishFetch(entries []raftpb.Entry) {
	c.isFetching, c.fetchedUnusedTicks = false, 0
	if len(entries) > 0 {
		c.fetched = append(slices.Delete(c.fetched, 0, max(len(c.fetched)+1-maxFetchedCount, 0)), entries)
	}
}

func (c *entryCache) tick() {
	if c.fetchedUnusedTicks++; c.fetchedUnusedTicks > fetchedExpiryTicks {
		c.fetched = nil
	}
}

// readEntries loads and verifies the entries of slots.
func readEntries(store recordStore, firstIndex uint64, slots []entrySlot) ([]raftpb.Entry, error) {
	entries := make([]raftpb.Entry, 0, len(slots))
	totalBytes := 0
	for _, slot := range slots {
		totalBytes += int(slot.location.Length)
	}
	data := make([]byte, 0, totalBytes)
	var buffer []byte
	for len(slots) > 0 {
		count, length := measureRead(slots)
		start := slots[0].location
		buffer = slices.Grow(buffer[:0], length)[:length]
		if length > 0 {
			if err := store.ReadAt(start.Segment, int64(start.Offset), buffer); err != nil {
				return nil, err
			}
		}
		for _, slot := range slots[:count] {
			data = append(data[len(data):], buffer[slot.location.Offset-start.Offset:][:slot.location.Length]...)
			if err := slot.location.Verify(data); err != nil {
				return nil, err
			}
			index := firstIndex + uint64(len(entries))
			entries = append(entries, raftpb.Entry{Index: index, Term: slot.term, Type: slot.entryType, Data: slices.Clip(data)})
		}
		slots = slots[count:]
	}
	return entries, nil
}

// measureRead returns how many of the first slots one read of length bytes covers.
func measureRead(slots []entrySlot) (count, length int) {
	start := slots[0].location
	end := start.Offset + start.Length
	for count = 1; count < len(slots) && end-start.Offset < maxReadBytes; count++ {
		next := slots[count].location
		if next.Segment != start.Segment || next.Offset < end || next.Offset-end > maxReadGapBytes {
			break
		}
		end = next.Offset + next.Length
	}
	return count, int(end - start.Offset)
}

// raftStorage implements raft.Storage for a replica.
type raftStorage struct{ *replica }

func (s raftStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return s.log.hardState, s.membership.toConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.firstIndex, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.getPosition(index).Term, nil
}

// Snapshot returns a placeholder. The resulting MsgSnap only starts a transfer.
func (s raftStorage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: s.log.base.Index, Term: s.log.base.Term}}, nil
}

// Entries never waits for the disk on behalf of a follower. Only a leader that
// builds a MsgApp asks for applied entries, and it accepts an empty result;
// those entries are fetched in the background for its next attempt.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	if low < s.log.firstIndex {
		return nil, raft.ErrCompacted
	}
	if cached := s.cache.find(low); cached != nil {
		count := min(len(cached), len(s.log.getSlots(low, high, maxBytes)))
		return cached[:count:count], nil
	}
	if low <= s.appliedIndex {
		if !s.cache.isFetching {
			s.cache.isFetching = true
			s.environment.startFetch(low, slices.Clone(s.log.getSlots(low, s.appliedIndex+1, fetchBytes)))
		}
		return nil, nil
	}
	if len(s.cache.tail) > 0 {
		high = min(high, s.cache.tail[0].Index)
	}
	entries, err := readEntries(s.log.store, low, s.log.getSlots(low, high, maxBytes))
	if err != nil {
		s.abort(err)
	}
	return entries, nil
}
