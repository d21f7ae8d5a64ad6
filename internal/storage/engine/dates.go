package engine

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	secondMillis = 1000
	// maxLeaderLagMillis is the most by which a new leader's time may be behind without a step of the clocks.
	maxLeaderLagMillis = secondMillis
	// minSkippedSeconds is the shortest pause between batches that State.skippedDates records.
	minSkippedSeconds = 60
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
	// beforeStep holds the dates that were given before the last backward step and that the time had not reached after
	// it. A key that was deleted before the step may have had any of them.
	beforeStep storageapi.DateRange
	// replaced includes the dates that Transaction.KeepReplacedDate has stored.
	replaced storageapi.DateRange
}

// AdvanceTime sets TimeMillis from the time in the header of the batch at entryIndex.
func (s *State) AdvanceTime(batchMillis int64, entryIndex uint64) {
	previousMillis := s.TimeMillis
	if lagMillis := previousMillis - batchMillis; lagMillis >= 0 && lagMillis <= maxLeaderLagMillis {
		return
	}
	s.TimeMillis = batchMillis
	s.trimSkippedDates(previousMillis / secondMillis)
	future := &s.futureDates
	if batchMillis < previousMillis {
		future.latestMillis = max(future.latestMillis, previousMillis)
		future.leadMillis = computeLeadMillis(future.latestMillis, batchMillis)
		s.recordBackwardStep(previousMillis / secondMillis)
	} else {
		s.recordSkippedDates(max(previousMillis, future.latestMillis) / secondMillis)
	}
	if batchMillis/secondMillis > future.latestMillis/secondMillis {
		*future = futureDates{}
	} else if batchMillis/secondMillis != previousMillis/secondMillis {
		future.secondIndex = entryIndex
	}
}

// trimSkippedDates removes the dates up to given, in seconds, from State.skippedDates if a backward step has led into it.
func (s *State) trimSkippedDates(given int64) {
	if skipped := &s.skippedDates; given == skipped.Last {
		*skipped = storageapi.DateRange{}
	} else if given >= skipped.First && given < skipped.Last {
		skipped.First = given + 1
	}
}

// recordSkippedDates notes that no date is between lastGiven, in seconds, and TimeMillis. If clocks that jumped over a
// range are corrected, they return into it only until they have run for its length. So the range for which that lasts
// longest is kept. The range before the first batch has no known length, and yields to any other.
func (s *State) recordSkippedDates(lastGiven int64) {
	skipped, kept := storageapi.DateRange{First: lastGiven + 1, Last: s.TimeMillis/secondMillis - 1}, s.skippedDates
	if skipped.Last-skipped.First >= minSkippedSeconds && (kept.First <= 1 || 2*skipped.Last-skipped.First > 2*kept.Last-kept.First) {
		s.skippedDates = skipped
	}
}

// recordBackwardStep sets futureDates.beforeStep after a step from previous, in seconds, to TimeMillis.
func (s *State) recordBackwardStep(previous int64) {
	now, future := s.TimeMillis/secondMillis, &s.futureDates
	first := now
	// The second before skippedDates is no exception, because a write in it would have that date without any step.
	if skipped := s.skippedDates; now >= skipped.First-1 && now <= skipped.Last {
		first = skipped.Last + 1
	}
	future.beforeStep = storageapi.DateRange{First: first, Last: max(previous, future.beforeStep.Last)}
}

// GetEarlierDates returns the WriteAttributes.EarlierDates of a version that is dated dateMillis.
func (s *State) GetEarlierDates(dateMillis int64) storageapi.DateRange {
	if beforeStep := s.futureDates.beforeStep; dateMillis/secondMillis <= beforeStep.Last {
		return beforeStep
	}
	return storageapi.DateRange{}
}

// GetDateHistory is State.getDateHistory.
func (v *View) GetDateHistory() storageapi.DateHistory { return v.state.getDateHistory() }

// getDateHistory returns the dates that deleted versions may have had.
func (s *State) getDateHistory() storageapi.DateHistory {
	now, deleted := s.TimeMillis/secondMillis, s.futureDates.beforeStep.Join(s.futureDates.replaced)
	if deleted.Last <= now {
		return storageapi.DateHistory{LastMillis: s.TimeMillis, Unused: s.skippedDates}
	}
	return storageapi.DateHistory{LastMillis: deleted.Last * secondMillis, Unused: storageapi.DateRange{First: now + 1, Last: deleted.First - 1}}
}

// InheritDates continues the history of the backup that begins to fill the partition at entryIndex. The time starts
// at the end of that history, so an earlier current time counts as a backward step of the clocks.
func (s *State) InheritDates(history storageapi.DateHistory, entryIndex uint64) {
	if history.LastMillis == 0 {
		return
	}
	// The partition has dated versions itself only if another backup has filled some of its users.
	if s.Fill.HasLeftovers {
		history = history.Join(s.getDateHistory())
	}
	nowMillis := s.TimeMillis
	s.TimeMillis, s.skippedDates = history.LastMillis, history.Unused
	if nowMillis != 0 {
		s.AdvanceTime(nowMillis, entryIndex)
	}
}

// computeLeadMillis returns the whole seconds that take nowMillis into a later second than that of dateMillis.
func computeLeadMillis(dateMillis, nowMillis int64) int64 {
	return (dateMillis/secondMillis - nowMillis/secondMillis + 1) * secondMillis
}

// HasFutureDates reports whether a write needs Transaction.ChooseDate and Transaction.RecordReplacedDate.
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

// newReplacedDateKey returns the key of the entry of KindHold with the latest future date that the record at recordKey
// had and no longer has. A tombstone cannot keep that date, because each replica purges those at its own time.
func newReplacedDateKey(recordKey []byte) []byte { return append([]byte{'t'}, recordKey...) }

// getReplacedDate returns the date at newReplacedDateKey, or zero.
func (t Transaction) getReplacedDate(user wire.StorageID, key []byte) (dateMillis int64, _ error) {
	entry, err := t.GetEntry(KindHold, user, newReplacedDateKey(key))
	if err != nil || entry.Revision == 0 {
		return 0, err
	}
	decoder := wire.NewDecoder(entry.Inline)
	dateMillis = int64(decoder.Uvarint())
	return dateMillis, finishDecoding(decoder, "replaced date")
}

// RecordReplacedDate keeps a future date of the record at key, unless successor, which is about to replace that
// record, has one that is as late. A tombstone and the delete marker of an expiry have no date, and a version that
// becomes current again has an earlier one.
func (t Transaction) RecordReplacedDate(user wire.StorageID, key []byte, successor *Entry) error {
	replaced, err := t.Get(user, key)
	dateMillis := replaced.Attributes.ModifiedMillis
	if err != nil || dateMillis <= successor.Attributes.ModifiedMillis || !t.GetState().isFutureDate(&replaced) {
		return err
	}
	return t.KeepReplacedDate(user, key, dateMillis, successor.Revision)
}

// KeepReplacedDate makes the next write of key follow dateMillis.
func (t Transaction) KeepReplacedDate(user wire.StorageID, key []byte, dateMillis int64, revision storageapi.Revision) error {
	recordedMillis, err := t.getReplacedDate(user, key)
	if err == nil && dateMillis > recordedMillis {
		entry := Entry{Revision: revision, Inline: wire.AppendUvarint(nil, uint64(dateMillis))}
		t.PutEntry(KindHold, user, newReplacedDateKey(key), &entry)
		if future, date := &t.GetState().futureDates, dateMillis/secondMillis; future.latestMillis != 0 {
			future.replaced = future.replaced.Join(storageapi.DateRange{First: date, Last: date})
		}
	}
	return err
}

// ChooseDate returns the date of a write of key. That is State.TimeMillis, unless the key has or had a future date.
func (t Transaction) ChooseDate(user wire.StorageID, key []byte) (dateMillis int64, _ error) {
	state := t.GetState()
	replaced, err := t.Get(user, key)
	if err != nil {
		return 0, err
	}
	previousMillis, err := t.getReplacedDate(user, key)
	if state.isFutureDate(&replaced) {
		previousMillis = max(previousMillis, replaced.Attributes.ModifiedMillis)
	}
	if previousMillis+secondMillis > state.TimeMillis {
		// The key is dated in the future anyway, so it also follows its versions that were deleted before the step.
		previousMillis = max(previousMillis, state.futureDates.beforeStep.Last*secondMillis)
	}
	nextMillis := min(previousMillis+secondMillis, state.TimeMillis+state.futureDates.leadMillis)
	return max(state.TimeMillis, previousMillis, nextMillis), err
}

// isFutureDate reports whether the date of entry is after TimeMillis, or is in its second although entry was written earlier.
func (s *State) isFutureDate(entry *Entry) bool {
	dateMillis, isEarlierWrite := entry.Attributes.ModifiedMillis, storageapi.GetEntryIndex(entry.Revision) < s.futureDates.secondIndex
	return dateMillis > s.TimeMillis || isEarlierWrite && dateMillis/secondMillis == s.TimeMillis/secondMillis
}

func (f *futureDates) encode(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(f.latestMillis)), uint64(f.leadMillis))
	return f.replaced.Append(f.beforeStep.Append(wire.AppendUvarint(buffer, f.secondIndex)))
}

func decodeFutureDates(decoder *wire.Decoder) futureDates {
	return futureDates{
		latestMillis: int64(decoder.Uvarint()), leadMillis: int64(decoder.Uvarint()), secondIndex: decoder.Uvarint(),
		beforeStep: storageapi.DecodeDateRange(decoder), replaced: storageapi.DecodeDateRange(decoder),
	}
}
