package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/receipt"
)

// appendEvents adds batch to the event log. A command may call it once.
func (tx *transaction) appendEvents(batch *events.Batch) {
	if tx.next.Version >= wire.ClusterVersion2 {
		tx.setRecord(encodeIndexKey(eventPrefix, tx.next.GetPosition()), batch.AppendTo(nil))
	}
}

// RecordEvent logs a change that another command or the controller made.
type RecordEvent struct {
	keyapi.Event
	AtMillis int64 `json:"at_millis"`
}

func (c *RecordEvent) apply(tx *transaction) (any, error) {
	batch := &events.Batch{Type: c.Type, AtMillis: c.AtMillis, Actor: c.Actor, Details: c.Details}
	for subject := range slices.Chunk(c.Subjects, len(wire.Subject{})) {
		batch.Entries = append(batch.Entries, events.Entry{Subject: wire.Subject(subject)})
	}
	tx.appendEvents(batch)
	return nil, nil
}

// Event is one event of a batch.
type Event struct {
	*events.Batch
	// Entry is nil if the event concerns no user.
	Entry *events.Entry
	// Next is the point after the event.
	Next events.Cursor
}

// ListEvents returns the events after a cursor and the point at which to continue. It
// examines about limit entries, some of which may be no events.
func (s *State) ListEvents(after events.Cursor, limit uint64) (listed []Event, next events.Cursor, err error) {
	next = after
	err = s.scanIndexed(eventPrefix, after.Position, math.MaxInt, func(position uint64, value []byte) error {
		batch, err := events.DecodeBatch(bytes.Clone(value))
		if err != nil {
			return err
		}
		var start uint64
		if position == after.Position {
			start = min(after.Offset, batch.CountOffsets())
		}
		end := min(start+limit, batch.CountOffsets())
		if listed, err = s.appendBatchEvents(listed, batch, events.Cursor{Position: position, Offset: start}, end); err != nil {
			return err
		}
		if next, limit = (events.Cursor{Position: position, Offset: end}), limit-(end-start); end == batch.CountOffsets() {
			next = events.Cursor{Position: position + 1} // A poll need not read this batch again.
		}
		if limit == 0 {
			return errStopScan
		}
		return nil
	})
	return listed, next, err
}

func (s *State) appendBatchEvents(listed []Event, batch *events.Batch, cursor events.Cursor, endOffset uint64) (_ []Event, err error) {
	var logEntries []receipt.Entry
	if batch.LogEnd != 0 {
		if logEntries, err = s.ReadLog(batch.LogStart+cursor.Offset, int(endOffset-cursor.Offset)); err != nil {
			return nil, err
		}
	}
	for index := 0; cursor.Offset < endOffset; index++ {
		event := Event{Batch: batch}
		if len(batch.Entries) > 0 {
			event.Entry = &batch.Entries[cursor.Offset]
		} else if batch.LogEnd != 0 {
			event.Entry = &events.Entry{Subject: wire.Subject(logEntries[index].Subject)}
		}
		if cursor.Offset++; batch.LogEnd == 0 || logEntries[index].Kind == receipt.KindRemoval {
			event.Next = cursor
			listed = append(listed, event)
		}
	}
	return listed, nil
}
