package engine

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The change index finds the entries that have changed after a log index. Each entry has its revision, so a scan
// with a filter always gives the answer, and the change index only tells that scan which keys to skip:
//  1. The list of ingestions has the users that each table has changed. A checkpoint maps the durable
//     indexes of the partitions to a position in that list.
//  2. The zone map of a large user has the highest revision in each run of about zoneEntryCount records.
//
// Both are derived from the ingested tables, belong to no partition, and are kept only in memory. A write therefore
// pays nothing, and a split changes nothing. See journal/change-index.md.
const (
	// checkpointLifetime covers several rounds of a reader that runs every 15 s.
	checkpointLifetime = 2 * time.Minute
	// maxCheckpointIntervals bounds the memory that checkpoints keep alive to 64 MiB.
	maxCheckpointIntervals = 4 << 20
)

var allUsers = userInterval{0, math.MaxUint64}

// checkpoint says that every entry after the index of its partition is in nextIngestion or a later one.
type checkpoint struct {
	createdAt     time.Time
	nextIngestion *ingestion
	partitions    []durableRange
}

type durableRange struct {
	users wire.Range
	index uint64
}

// addCheckpoint describes the index before the next ingestion, and drops old checkpoints. It requires ingestMutex.
func (e *Engine) addCheckpoint(now time.Time) {
	added := checkpoint{createdAt: now, nextIngestion: e.nextIngestion.Load()}
	for _, partition := range e.ListPartitions() {
		if descriptor, exists := partition.GetDescriptor(); exists {
			added.partitions = append(added.partitions, durableRange{descriptor.Range, partition.GetDurableIndex()})
		}
	}
	e.checkpoints = append(slices.DeleteFunc(e.checkpoints, func(old checkpoint) bool {
		intervalCount := added.nextIngestion.earlierIntervalCount - old.nextIngestion.earlierIntervalCount
		return now.Sub(old.createdAt) > checkpointLifetime || intervalCount > maxCheckpointIntervals
	}), added)
}

// listChangedUsers returns, in order, intervals that include each of users who has a flushed entry after sinceIndex.
func (e *Engine) listChangedUsers(users wire.Range, sinceIndex uint64) []userInterval {
	var first *ingestion
	e.ingestMutex.Lock()
	for _, candidate := range slices.Backward(e.checkpoints) {
		if slices.ContainsFunc(candidate.partitions, func(durable durableRange) bool { return durable.index <= sinceIndex && durable.users.Covers(users) }) {
			first = candidate.nextIngestion
			break
		}
	}
	end := e.nextIngestion.Load()
	e.ingestMutex.Unlock()
	if first == nil {
		return []userInterval{allUsers}
	}
	return mergeIntervals(first.listChangesUntil(end, newUserInterval(users)))
}

// changeIterator is an iterator over one section that skips keys which have not changed.
// It does not skip all of them, so its caller must still compare the revisions.
type changeIterator struct {
	*pebble.Iterator
	section section
	// users holds the intervals that the iterator has not passed yet.
	users []userInterval
	// findKeys returns the changed key prefixes of a user. It is nil if all keys are visited.
	findKeys func(wire.StorageID) []keyInterval
	// keys holds those intervals of user that the iterator has not passed yet, if hasUser is set.
	user    wire.StorageID
	hasUser bool
	keys    []keyInterval
	seekKey []byte
}

// newChangeIterator wraps iterator, whose snapshot of the index includes all ingestions before nextIngestion.
func (e *Engine) newChangeIterator(iterator *pebble.Iterator, section section, nextIngestion *ingestion, minRevision uint64) *changeIterator {
	changes := &changeIterator{Iterator: iterator, section: section, users: []userInterval{allUsers}}
	if section == sectionRecords && minRevision > 1 {
		changes.findKeys = func(user wire.StorageID) []keyInterval {
			return e.zoneMaps.findChangedKeys(user, minRevision, nextIngestion.number)
		}
	}
	return changes
}

// First moves to the first key that may have changed.
func (i *changeIterator) First() bool { return i.skipUnchanged(i.Iterator.First()) }

// Next moves to the next key that may have changed.
func (i *changeIterator) Next() bool { return i.skipUnchanged(i.Iterator.Next()) }

func (i *changeIterator) skipUnchanged(isValid bool) bool {
	for ; isValid; isValid = i.SeekGE(i.seekKey) {
		userPrefix := decodeUserPrefix(i.Key())
		for len(i.users) > 0 && i.users[0].last < userPrefix {
			i.users = i.users[1:]
		}
		switch {
		case len(i.users) == 0:
			return false
		case userPrefix < i.users[0].first:
			i.seekKey = binary.BigEndian.AppendUint64(append(i.seekKey[:0], byte(i.section)), i.users[0].first)
		case i.findKeys == nil || !i.planKeySeek():
			return true
		}
	}
	return false
}

// planKeySeek sets seekKey and returns true if the current key is in an unchanged zone.
func (i *changeIterator) planKeySeek() bool {
	if user := decodeKeyUser(i.Key()); !i.hasUser || user != i.user {
		i.user, i.hasUser, i.keys = user, true, i.findKeys(user)
	}
	keyPrefix := decodeKeyPrefix(i.Key())
	for len(i.keys) > 0 && i.keys[0].last < keyPrefix {
		i.keys = i.keys[1:]
	}
	switch {
	case len(i.keys) == 0:
		i.seekKey = appendEntryKey(i.seekKey[:0], KindRecord, i.user, keyUpperBound)
	case keyPrefix < i.keys[0].first:
		// A key may be shorter than its prefix, which decodeKeyPrefix pads with zeros.
		start := bytes.TrimRight(binary.BigEndian.AppendUint64(nil, i.keys[0].first), "\x00")
		i.seekKey = appendEntryKey(i.seekKey[:0], KindRecord, i.user, start)
	default:
		return false
	}
	return true
}
