package state

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

// The prefixes of the records of schedules, holds and events.
const (
	activeSchedulePrefix   = checksumPrefix + 1 + iota // Key: subject. Value: schedule.Record that IsActive.
	inactiveSchedulePrefix                             // Key: subject. Value: any other schedule.Record.
	startQueuePrefix                                   // Key: start time and subject. Value: empty.
	unconfirmedHoldPrefix                              // Key: subject. Value: empty.
	everHeldPrefix                                     // Key: subject. Value: empty.
	scheduleSummaryPrefix                              // Value: schedule.Summary.
	eventPrefix                                        // Key: position. Value: events.Batch.
)

// GetPosition returns the position of the last command. Unlike its sequence, it is
// never used again after a recovery.
func (v *View) GetPosition() uint64 { return v.getCounterBase() + v.Mark.Sequence }

func (s *State) readSchedule(prefix byte, subject wire.Subject) (record schedule.Record, found bool, err error) {
	value, found, err := s.store.Get(nil, encodeKey(prefix, subject[:]))
	if found {
		record, err = schedule.DecodeRecord(value)
	}
	return record, found, err
}

// GetActiveSchedule is GetSchedule, but returns an empty record for one that is not
// active. It reads nothing while the cluster has no schedule or hold.
func (s *State) GetActiveSchedule(subject wire.Subject) (record schedule.Record, err error) {
	if s.View().Schedules.HasActiveRecords() {
		record, _, err = s.readSchedule(activeSchedulePrefix, subject)
	}
	return record, err
}

// GetSchedule returns the record of subject, which is empty if there is none.
func (s *State) GetSchedule(subject wire.Subject) (schedule.Record, error) {
	// An active record hides the inactive one, which is never deleted, so a concurrent
	// command cannot make both reads miss.
	record, found, err := s.readSchedule(activeSchedulePrefix, subject)
	if found || err != nil {
		return record, err
	}
	record, _, err = s.readSchedule(inactiveSchedulePrefix, subject)
	return record, err
}

// StartKey is a position in the queue of scheduled erasures.
type StartKey struct {
	StartMillis int64
	Subject     wire.Subject
}

func (k StartKey) encode() []byte {
	return append(encodeIndexKey(startQueuePrefix, uint64(k.StartMillis)), k.Subject[:]...)
}

// updateSchedule stores a changed record and maintains its indexes.
func (tx *transaction) updateSchedule(subject wire.Subject, before, after *schedule.Record) {
	tx.next.Schedules.CountChange(before, after)
	if after.IsActive() {
		tx.setRecord(encodeKey(activeSchedulePrefix, subject[:]), after.AppendTo(nil))
	} else {
		tx.deleteRecord(encodeKey(activeSchedulePrefix, subject[:]))
		tx.setRecord(encodeKey(inactiveSchedulePrefix, subject[:]), after.AppendTo(nil))
	}
	if oldMillis, newMillis := before.GetStartMillis(), after.GetStartMillis(); oldMillis != newMillis {
		tx.updateIndex(StartKey{oldMillis, subject}.encode(), oldMillis != 0, false)
		tx.updateIndex(StartKey{newMillis, subject}.encode(), false, newMillis != 0)
	}
	tx.updateIndex(encodeKey(unconfirmedHoldPrefix, subject[:]), before.HasUnconfirmedHold(), after.HasUnconfirmedHold())
	tx.updateIndex(encodeKey(everHeldPrefix, subject[:]), before.Hold.SetAtMillis != 0, after.Hold.SetAtMillis != 0)
}

func (tx *transaction) updateIndex(key []byte, wasPresent, isPresent bool) {
	if isPresent && !wasPresent {
		tx.setRecord(key, []byte{})
	} else if wasPresent && !isPresent {
		tx.deleteRecord(key)
	}
}

// recordScheduleSummary writes the summary if the command changed it.
func (tx *transaction) recordScheduleSummary() {
	if tx.next.Schedules != tx.View().Schedules {
		tx.setRecord([]byte{scheduleSummaryPrefix}, encodeFixed(&tx.next.Schedules))
	}
}

// scanAfter is scanRange without the record at after.
func (s *State) scanAfter(after, upper []byte, limit int, visit func(key, value []byte) error) error {
	return s.scanRange(append(after, 0), upper, limit, visit)
}

// ListDue returns at most limit erasures after the given one that may start at nowMillis.
func (s *State) ListDue(after StartKey, nowMillis int64, limit int) (due []StartKey, err error) {
	if after.StartMillis > nowMillis {
		return nil, nil
	}
	err = s.scanAfter(after.encode(), encodeIndexKey(startQueuePrefix, uint64(nowMillis+1)), limit, func(key, _ []byte) error {
		decoder := wire.NewDecoder(key[1:])
		due = append(due, StartKey{StartMillis: int64(decoder.Uint64()), Subject: wire.Subject(decoder.Next(len(wire.Subject{})))})
		return nil
	})
	return due, err
}

// SubjectSchedule is the record of one subject.
type SubjectSchedule struct {
	Subject wire.Subject
	schedule.Record
}

// ListActiveSchedules returns at most limit active records in the order of their
// subjects, which follow after.
func (s *State) ListActiveSchedules(after wire.Subject, limit int) (listed []SubjectSchedule, err error) {
	err = s.scanAfter(encodeKey(activeSchedulePrefix, after[:]), []byte{activeSchedulePrefix + 1}, limit, func(key, value []byte) error {
		record, err := schedule.DecodeRecord(value)
		listed = append(listed, SubjectSchedule{Subject: wire.Subject(key[1:]), Record: record})
		return err
	})
	return listed, err
}

// ListUnconfirmedHolds is ListActiveSchedules for the records that may have an unconfirmed hold.
func (s *State) ListUnconfirmedHolds(after wire.Subject, limit int) ([]SubjectSchedule, error) {
	return s.listIndexedSchedules(unconfirmedHoldPrefix, after, limit)
}

// ListEverHeld is ListActiveSchedules for the records that have or had a hold.
func (s *State) ListEverHeld(after wire.Subject, limit int) ([]SubjectSchedule, error) {
	return s.listIndexedSchedules(everHeldPrefix, after, limit)
}

func (s *State) listIndexedSchedules(prefix byte, after wire.Subject, limit int) (listed []SubjectSchedule, err error) {
	err = s.scanAfter(encodeKey(prefix, after[:]), []byte{prefix + 1}, limit, func(key, _ []byte) error {
		listed = append(listed, SubjectSchedule{Subject: wire.Subject(key[1:])})
		return nil
	})
	for index := 0; index < len(listed) && err == nil; index++ {
		listed[index].Record, err = s.GetSchedule(listed[index].Subject)
	}
	return listed, err
}
