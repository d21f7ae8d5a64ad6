package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

const (
	outcomePrefix       = 0x90 + iota // Key: request ID. Value: RequestOutcome.
	outcomeQueuePrefix                // Key: expiry time and request ID. Value: empty.
	outcomeCursorPrefix               // Value: a time before which the queue has no entry.
)

const (
	// maxPrunedOutcomeCount bounds how many more outcomes one ApplyOnce deletes than it stores.
	maxPrunedOutcomeCount = 1024
	// outcomePruneDelayMillis lets expired outcomes accumulate, so that few commands scan the queue.
	outcomePruneDelayMillis = 1000
)

// RequestOutcome is what the state keeps of a request that was applied or refused.
type RequestOutcome struct {
	ExpiresAtMillis int64
	Refusal         wire.Refusal
	// Latest is of the requests whose ContentID, or one of whose changes (order.go), is the record's key.
	Latest wire.RequestTime
	// Position is that of the last such change at wire.ClusterVersion5 or later, or 0.
	Position uint64
}

// outcomeSet holds the records that one ApplyOnce stores.
type outcomeSet = map[wire.RequestID]RequestOutcome

func (o *RequestOutcome) encode() []byte {
	buffer := wire.AppendBytes(wire.AppendUvarint(nil, uint64(o.ExpiresAtMillis)), o.Refusal)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(o.Latest.SignedAtMillis)), uint64(o.Latest.ReceivedAtMillis))
	if o.Position == 0 {
		return buffer
	}
	return wire.AppendUvarint(buffer, o.Position)
}

// GetRequestOutcome returns the outcome of the request called id, unless it has expired.
func (s *State) GetRequestOutcome(id wire.RequestID) (outcome RequestOutcome, found bool, err error) {
	if !s.outcomes.mayContain(id[:]) {
		return outcome, false, nil
	}
	value, found, err := s.store.Get(nil, encodeKey(outcomePrefix, id[:]))
	if err != nil || !found {
		return outcome, false, err
	}
	decoder := wire.NewDecoder(value)
	outcome = RequestOutcome{ExpiresAtMillis: int64(decoder.Uvarint()), Refusal: decoder.Bytes()}
	outcome.Latest = wire.RequestTime{SignedAtMillis: int64(decoder.Uvarint()), ReceivedAtMillis: int64(decoder.Uvarint())}
	if decoder.Remaining() > 0 {
		outcome.Position = decoder.Uvarint()
	}
	if decoder.Finish() != nil {
		return outcome, false, newCorruptRecordError("request outcome", value)
	}
	return outcome, true, nil
}

// ApplyOnce applies Command unless the state has an outcome of Request, and stores the outcome.
// Its value is that of Command.
type ApplyOnce struct {
	Request wire.RequestIdentity
	// Now.UpcomingMillis starts the retention of the outcome, and Now.PassedMillis ends that of others.
	Now schedule.AgreedTime
	// Command is nil if the leader answered without one. The outcome is then Refusal.
	Command Command
	Refusal wire.Refusal
}

// repeatableCommand is a Command whose repetition has a value or can be refused.
type repeatableCommand interface {
	// replayOutcome must change nothing.
	replayOutcome(tx *transaction, first RequestOutcome) (any, error)
}

// committedRejection is the value of a command that is rejected, but whose writes must commit.
type committedRejection struct{ err error }

// Unwrap returns the command inside an ApplyOnce, which may be nil, or inside a MergedErasures, or else command.
func Unwrap(command Command) Command {
	switch wrapper := command.(type) {
	case *ApplyOnce:
		return wrapper.Command
	case *MergedErasures:
		return &wrapper.Erasures
	}
	return command
}

func (c *ApplyOnce) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(c.Request.AppendTo(buffer), uint64(c.Now.PassedMillis)), uint64(c.Now.UpcomingMillis))
	if buffer = wire.AppendBytes(buffer, c.Refusal); c.Command == nil {
		return buffer
	}
	return append(buffer, Encode(c.Command)...)
}

func (c *ApplyOnce) decodeFrom(decoder *wire.Decoder) (err error) {
	c.Request = decoder.RequestIdentity()
	c.Now = schedule.AgreedTime{PassedMillis: int64(decoder.Uvarint()), UpcomingMillis: int64(decoder.Uvarint())}
	if c.Refusal = decoder.Bytes(); decoder.Err() != nil || decoder.Remaining() == 0 {
		return decoder.Err()
	}
	c.Command, err = Decode(decoder.Next(decoder.Remaining()))
	return err
}

func (c *ApplyOnce) apply(tx *transaction) (value any, _ error) {
	outcome, isRepeated, err := tx.GetRequestOutcome(c.Request.ID)
	var content RequestOutcome
	if err == nil && c.Request.HasContentID() {
		content, _, err = tx.GetRequestOutcome(c.Request.ContentID)
	}
	outcomes := outcomeSet{}
	switch {
	case err != nil:
		return nil, err
	case isRepeated:
		value, err = c.repeatOutcome(tx, outcome)
	case c.Command != nil && c.Request.SignedAtMillis < content.Latest.SignedAtMillis:
		return nil, wire.ErrSuperseded
	default:
		value, err = c.applyFirstCopy(tx, outcomes)
		outcome.Refusal = wire.EncodeRefusal(err)
	}
	if !wire.IsFinalOutcome(err) {
		return nil, err
	} else if err != nil {
		value = committedRejection{err}
	}
	c.addOutcome(outcomes, outcome, content)
	return value, c.storeOutcomes(tx, outcomes)
}

// addOutcome takes the request's outcome, and the stored one of its ContentID.
func (c *ApplyOnce) addOutcome(outcomes outcomeSet, outcome, content RequestOutcome) {
	if outcomes[c.Request.ID] = outcome; c.Request.HasContentID() {
		content.Latest.SignedAtMillis = max(content.Latest.SignedAtMillis, c.Request.SignedAtMillis)
		outcomes[c.Request.ContentID] = content
	}
}

func (c *ApplyOnce) storeOutcomes(tx *transaction, outcomes outcomeSet) error {
	for _, id := range slices.SortedFunc(maps.Keys(outcomes), func(a, b wire.RequestID) int { return bytes.Compare(a[:], b[:]) }) {
		c.storeOutcome(tx, id, outcomes[id])
	}
	return c.advanceCursor(tx, outcomes)
}

func (c *ApplyOnce) repeatOutcome(tx *transaction, first RequestOutcome) (any, error) {
	if command, isRepeatable := c.Command.(repeatableCommand); isRepeatable && len(first.Refusal) == 0 {
		return command.replayOutcome(tx, first)
	}
	return nil, first.Refusal.Err()
}

// applyFirstCopy leaves tx and outcomes unchanged if it refuses the command.
func (c *ApplyOnce) applyFirstCopy(tx *transaction, outcomes outcomeSet) (any, error) {
	if c.Command == nil {
		return nil, c.Refusal.Err()
	}
	// An event describes a completed change, which may be the revocation of the request's own key.
	if _, isEvent := c.Command.(*RecordEvent); !isEvent {
		if err := tx.next.CheckAccessKey(c.Request.AccessKeyID); err != nil {
			return nil, err
		}
	}
	requested, conflicting := listChangeIDs(c.Command, tx.next.Version)
	if err := c.checkOrder(tx, conflicting); err != nil {
		return nil, err
	}
	attempt := *tx
	value, err := c.Command.apply(&attempt)
	if err != nil {
		return value, err
	}
	*tx = attempt
	return value, c.addChangeTimes(tx, requested, outcomes)
}

func (c *ApplyOnce) getExpiryMillis() int64 {
	return max(c.Now.UpcomingMillis, c.Request.ReceivedAtMillis) + wire.RequestRetention.Milliseconds()
}

// storeOutcome restarts the retention with each copy, since a client may repeat one request for hours.
func (c *ApplyOnce) storeOutcome(tx *transaction, id wire.RequestID, outcome RequestOutcome) {
	if previousMillis := outcome.ExpiresAtMillis; previousMillis < c.getExpiryMillis() {
		outcome.ExpiresAtMillis = c.getExpiryMillis()
		tx.updateIndex(encodeOutcomeQueueKey(previousMillis, id), previousMillis != 0, false)
		tx.updateIndex(encodeOutcomeQueueKey(outcome.ExpiresAtMillis, id), false, true)
	}
	tx.setRecord(encodeKey(outcomePrefix, id[:]), outcome.encode())
}

// advanceCursor prunes the queue if that is due, and keeps the cursor at or before the command's own entries.
func (c *ApplyOnce) advanceCursor(tx *transaction, stored outcomeSet) error {
	storedMillis, _, err := readFixed[int64](tx.store, []byte{outcomeCursorPrefix})
	cursorMillis := storedMillis
	if err == nil && cursorMillis != 0 && cursorMillis+outcomePruneDelayMillis < c.Now.PassedMillis {
		cursorMillis, err = c.pruneOutcomes(tx, cursorMillis, stored)
	}
	if cursorMillis = selectEarlier(cursorMillis, c.getExpiryMillis()); cursorMillis != storedMillis {
		tx.setRecord([]byte{outcomeCursorPrefix}, encodeFixed(cursorMillis))
	}
	return err
}

func encodeOutcomeQueueKey(expiresAtMillis int64, id wire.RequestID) []byte {
	return append(encodeIndexKey(outcomeQueuePrefix, uint64(expiresAtMillis)), id[:]...)
}

// pruneOutcomes deletes the expired outcomes that are not in stored, and returns the next cursor.
func (c *ApplyOnce) pruneOutcomes(tx *transaction, cursorMillis int64, stored outcomeSet) (nextMillis int64, _ error) {
	lower, upper := encodeIndexKey(outcomeQueuePrefix, uint64(cursorMillis)), encodeIndexKey(outcomeQueuePrefix, uint64(c.Now.PassedMillis))
	visitedCount, maxCount := 0, maxPrunedOutcomeCount+len(stored)
	err := tx.scanRange(lower, upper, maxCount, func(key, _ []byte) error {
		id := wire.RequestID(key[len(lower):])
		if _, isStored := stored[id]; !isStored {
			tx.deleteRecord(slices.Clone(key))
			tx.deleteRecord(encodeKey(outcomePrefix, id[:]))
		}
		if visitedCount++; visitedCount == maxCount {
			nextMillis = int64(binary.BigEndian.Uint64(key[1:]))
		}
		return nil
	})
	return cmp.Or(nextMillis, c.Now.PassedMillis), err
}
