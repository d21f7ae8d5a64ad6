package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

const (
	// maxAppliedCacheBytes bounds the applied entries that a leader keeps in
	// memory for slow followers.
	maxAppliedCacheBytes = 8 << 20
	// FetchBytes is how much of the log one background read loads.
	FetchBytes = 4 << 20
	// maxFetchedCount is how many followers can catch up from different parts
	// of the log at the same time.
	maxFetchedCount    = 4
	fetchedExpiryTicks = 20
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

// raftStorage implements raft.Storage for a replica.
type raftStorage struct{ *Replica }

func (s raftStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return s.log.HardState, s.membership.ToConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.FirstIndex, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.GetLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.Base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.GetPosition(index).Term, nil
}

// Snapshot returns a placeholder. The resulting MsgSnap only starts a transfer.
func (s raftStorage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: s.log.Base.Index, Term: s.log.Base.Term}}, nil
}

// Entries never waits for the disk on behalf of a follower. Only a leader that
// builds a MsgApp asks for applied entries, and it accepts an empty result;
// those entries are fetched in the background for its next attempt.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	if low < s.log.FirstIndex {
		return nil, raft.ErrCompacted
	}
	if cached := s.cache.find(low); cached != nil {
		count := min(len(cached), len(s.log.GetSlots(low, high, maxBytes)))
		return cached[:count:count], nil
	}
	if low <= s.appliedIndex {
		if !s.cache.isFetching {
			s.cache.isFetching = true
			s.environment.StartFetch(low, slices.Clone(s.log.GetSlots(low, s.appliedIndex+1, FetchBytes)))
		}
		return nil, nil
	}
	if len(s.cache.tail) > 0 {
		high = min(high, s.cache.tail[0].Index)
	}
	entries, err := raftlog.LoadEntries(s.log.Store, low, s.log.GetSlots(low, high, maxBytes))
	if err != nil {
		s.Abort(err)
	}
	return entries, nil
}
