package engine

import (
	"hash/fnv"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	secondMillis = 1000
	// maxLeaderLagMillis is the most by which a new leader's time may be behind without a step of the clocks.
	maxLeaderLagMillis = secondMillis
	// maxDeletedDates bounds futureDates.deleted.
	maxDeletedDates = 256
)

// futureDates keeps the dates of each key increasing while some may be later than State.TimeMillis, as after a backward
// step of the clocks. Other keys get the correct time. It is zero once State.TimeMillis has passed those dates.
type futureDates struct {
	// latestMillis bounds the dates of all records.
	latestMillis int64
	// leadMillis is a whole number of seconds. No date exceeds State.TimeMillis by more, however often its key is written.
	leadMillis int64
	// secondIndex is the first entry in the current second of State.TimeMillis.
	secondIndex uint64
	// deleted has the future dates of the last deleted records, oldest first. Tombstones cannot keep them, because each
	// replica purges those at its own time. Copies of a State share the slice, so it is never modified.
	deleted []deletedDate
}

type deletedDate struct {
	keyHash uint64
	millis  int64
}

// AdvanceTime sets TimeMillis from the time in the header of the batch at entryIndex.
func (s *State) AdvanceTime(batchMillis int64, entryIndex uint64) {
	previousMillis := s.TimeMillis
	if lagMillis := previousMillis - batchMillis; lagMillis >= 0 && lagMillis <= maxLeaderLagMillis {
		return
	}
	s.TimeMillis = batchMillis
	future := &s.futureDates
	if batchMillis < previousMillis {
		future.latestMillis = max(future.latestMillis, previousMillis)
		future.leadMillis = computeLeadMillis(future.latestMillis, batchMillis)
	}
	if batchMillis/secondMillis > future.latestMillis/secondMillis {
		*future = futureDates{}
	} else if batchMillis/secondMillis != previousMillis/secondMillis {
		future.secondIndex = entryIndex
	}
}

// computeLeadMillis returns the whole seconds that take nowMillis into a later second than that of dateMillis.
func computeLeadMillis(dateMillis, nowMillis int64) int64 {
	return (dateMillis/secondMillis - nowMillis/secondMillis + 1) * secondMillis
}

// HasFutureDates reports whether a write needs ChooseDate, and a deletion RecordDeletedDate.
func (s *State) HasFutureDates() bool { return s.futureDates.latestMillis != 0 }

// RecordDate notes the date of a record that is stored. One that was restored may be in the future.
func (s *State) RecordDate(dateMillis int64) {
	if future := &s.futureDates; dateMillis > max(s.TimeMillis, future.latestMillis) {
		if dateMillis > s.TimeMillis+future.leadMillis {
			future.leadMillis = computeLeadMillis(dateMillis, s.TimeMillis)
		}
		future.latestMillis = dateMillis
	}
}

// RecordDeletedDate notes the date of deleted, the entry at key, if the next write of key must follow it.
func (s *State) RecordDeletedDate(user wire.StorageID, key []byte, deleted *Entry) {
	if !s.isFutureDate(deleted) {
		return
	}
	keyHash := hashKey(user, key)
	kept := slices.DeleteFunc(slices.Clone(s.futureDates.deleted), func(date deletedDate) bool {
		return date.keyHash == keyHash || date.millis/secondMillis < s.TimeMillis/secondMillis
	})
	kept = append(kept, deletedDate{keyHash, deleted.Attributes.ModifiedMillis})
	s.futureDates.deleted = kept[max(len(kept)-maxDeletedDates, 0):]
}

// ChooseDate returns the date of a write of key, whose entry is replaced. That is TimeMillis, unless the key has a future date.
func (s *State) ChooseDate(user wire.StorageID, key []byte, replaced *Entry) int64 {
	var previousMillis int64
	if s.isFutureDate(replaced) {
		previousMillis = replaced.Attributes.ModifiedMillis
	}
	keyHash := hashKey(user, key)
	for _, date := range s.futureDates.deleted {
		if date.keyHash == keyHash {
			previousMillis = max(previousMillis, date.millis)
		}
	}
	nextMillis := min(previousMillis+secondMillis, s.TimeMillis+s.futureDates.leadMillis)
	return max(s.TimeMillis, previousMillis, nextMillis)
}

// isFutureDate reports whether the date of entry is after TimeMillis, or is in its second although entry was written earlier.
func (s *State) isFutureDate(entry *Entry) bool {
	dateMillis, isEarlierWrite := entry.Attributes.ModifiedMillis, storageapi.GetEntryIndex(entry.Revision) < s.futureDates.secondIndex
	return dateMillis > s.TimeMillis || isEarlierWrite && dateMillis/secondMillis == s.TimeMillis/secondMillis
}

func hashKey(user wire.StorageID, key []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(user[:])
	hash.Write(key)
	return hash.Sum64()
}

func (f *futureDates) encode(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(f.latestMillis)), uint64(f.leadMillis))
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, f.secondIndex), uint64(len(f.deleted)))
	for _, date := range f.deleted {
		buffer = wire.AppendUvarint(wire.AppendUint64(buffer, date.keyHash), uint64(date.millis))
	}
	return buffer
}

func decodeFutureDates(decoder *wire.Decoder) futureDates {
	future := futureDates{latestMillis: int64(decoder.Uvarint()), leadMillis: int64(decoder.Uvarint()), secondIndex: decoder.Uvarint()}
	for range decoder.Count(1) {
		future.deleted = append(future.deleted, deletedDate{decoder.Uint64(), int64(decoder.Uvarint())})
	}
	return future
}
