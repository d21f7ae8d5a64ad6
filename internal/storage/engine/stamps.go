package engine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// StampHistory turns a partition's revisions into stamps, so that a plain write stores none. Its slices are never modified in place.
type StampHistory struct {
	// Terms holds the last stamp of each term before that of Last. Its first has term zero, and precedes all stamped entries.
	Terms storageapi.Vector
	// Last is that of the last entry with data. It is zero until the first entry of wire.ClusterVersion5.
	Last storageapi.Stamp
	// Merged is the coverage that was added after the incarnation began.
	Merged storageapi.Coverage
	// Departures are the splits that a stopped replica has skipped while it applied the end of its log.
	Departures []Departure
}

// Departure says that another log continues for Users after the entry at Index.
type Departure struct {
	Users wire.Range
	Index uint64
}

// HasStamps reports whether the partition gives stamps to its entries.
func (s *State) HasStamps() bool { return !s.Stamps.Last.IsZero() }

// RecordEntry notes the entry that is about to be applied. Each later entry with data must be recorded too.
func (s *State) RecordEntry(term, index uint64) {
	history, next := &s.Stamps, storageapi.NewEntryStamp(s.Incarnation, term, index)
	if !s.HasStamps() {
		history.Terms = storageapi.Vector{storageapi.NewEntryStamp(s.Incarnation, 0, index-1)}
	} else if history.Last.Incarnation != next.Incarnation || history.Last.Term != next.Term {
		history.Terms = append(slices.Clip(history.Terms), history.Last)
	}
	history.Last = next
}

// RecordDeparture adds to StampHistory.Departures.
func (s *State) RecordDeparture(users wire.Range, index uint64) {
	s.Stamps.Departures = append(slices.Clip(s.Stamps.Departures), Departure{Users: users, Index: index})
}

// GetStamp returns the stamp of the command at revision in this partition's log.
func (s *State) GetStamp(revision storageapi.Revision) storageapi.Stamp {
	stamp := s.Stamps.Last
	index, _ := slices.BinarySearchFunc(s.Stamps.Terms, revision, func(last storageapi.Stamp, revision storageapi.Revision) int {
		return cmp.Compare(last.Revision, revision)
	})
	if index < len(s.Stamps.Terms) {
		stamp = s.Stamps.Terms[index]
	} else if !s.HasStamps() {
		stamp.Incarnation = s.Incarnation
	}
	stamp.Revision = revision
	return stamp
}

// resolveStamps returns the stamps of a record, tombstone or config of user, whether or not it stores them.
// findFirstWrite returns the argument of storageapi.RecoveryState.GetFilledIndex, which only a record of an earlier release needs.
func (s *State) resolveStamps(user wire.StorageID, record *storageapi.Record, findFirstWrite func() (storageapi.Revision, error)) (storageapi.Stamps, error) {
	if !record.Attributes.Stamps.IsZero() {
		return record.Attributes.Stamps, nil
	}
	switch stamp := s.GetStamp(record.GetChangeRevision()); {
	case stamp.Term != 0:
		return storageapi.Stamps{Write: stamp}, nil
	case stamp.Incarnation != s.Incarnation || s.Incarnation == 0:
		return storageapi.NewLegacyStamps(stamp.Incarnation, record), nil
	}
	firstWrite, err := findFirstWrite()
	return s.Fill.DeriveLegacyStamps(s.Incarnation, user, record, s.Fill.GetFilledIndex(firstWrite)), err
}

// mayHavePurged reports whether a tombstone of the current incarnation may be missing. An incarnation
// starts with a tombstone horizon, and its partition purges only once the earlier replicas are abandoned.
func (s *State) mayHavePurged() bool {
	fill := &s.Fill
	isWithinFill := fill.AreReplicasAbandoned && fill.BackupID != "" && s.TombstoneHorizon >= storageapi.GetEntryIndex(fill.Revision)
	return !fill.IsActive && (isWithinFill || s.TombstoneHorizon > storageapi.GetEntryIndex(fill.EndRevision))
}

// getLogCoverage returns the coverage of the current incarnation's own entries. Its arguments are those of getCoverage.
func (s *State) getLogCoverage(lastTerm uint64, isCommitted bool) storageapi.Coverage {
	var purgedIncarnation uint64
	if s.mayHavePurged() {
		purgedIncarnation = s.Incarnation
	}
	if !s.HasStamps() {
		return storageapi.NewLegacyCoverage(s.Range, storageapi.NewEntryStamp(s.Incarnation, lastTerm, s.AppliedIndex), isCommitted, purgedIncarnation)
	}
	part := storageapi.CoveragePart{Spans: storageapi.NewRangeSpans(s.Range), PurgedIncarnation: purgedIncarnation}
	part.Vector = slices.DeleteFunc(append(slices.Clone(s.Stamps.Terms), s.Stamps.Last), func(last storageapi.Stamp) bool {
		return last.Incarnation != s.Incarnation
	})
	if len(part.Vector) > 1 && part.Vector[0].Term == 0 {
		last := part.Vector[0]
		last.Term = part.Vector[1].Term
		part.Prefixes = []storageapi.LegacyPrefix{{Last: last, IsCommitted: isCommitted}}
	}
	coverage := storageapi.Coverage{part}
	for _, departure := range s.Stamps.Departures {
		departed := part
		departed.Spans, departed.Vector = storageapi.NewRangeSpans(departure.Users), slices.Clone(part.Vector)
		for index := range departed.Vector {
			departed.Vector[index].Revision = min(departed.Vector[index].Revision, storageapi.NewRevision(departure.Index, 0))
		}
		coverage = append(coverage.Subtract(departed.Spans), departed)
	}
	return coverage
}

// getCoverage returns what the state reflects. lastTerm is a term whose leader had all applied entries, or zero. isCommitted
// says that those are known to be committed.
func (s *State) getCoverage(lastTerm uint64, isCommitted bool) storageapi.Coverage {
	return slices.Concat(s.getLogCoverage(lastTerm, isCommitted), s.Fill.GetCoverage(), s.Stamps.Merged).SelectUsers(s.Range)
}

// GetCoverage is Partition.GetCoverage.
func (s *State) GetCoverage() storageapi.Coverage { return s.getCoverage(0, true) }

// inheritCoverage keeps the coverage of a survivor whose next incarnation has source, or continues its fill.
func (s *State) inheritCoverage(source *storageapi.FillSource) {
	if s.HasStamps() && s.Fill.IsActive {
		s.Stamps.Merged = s.Stamps.Merged.Join(s.getLogCoverage(0, false))
	} else if s.HasStamps() {
		source.Coverage, s.Stamps.Merged = s.getCoverage(0, false), nil
	}
	s.Stamps.Departures = nil
}

func (h *StampHistory) isZero() bool { return h.Last.IsZero() && len(h.Merged) == 0 }

func (h *StampHistory) encode(buffer []byte) []byte {
	buffer = wire.AppendUvarint(h.Merged.Append(h.Last.Append(h.Terms.Append(buffer))), uint64(len(h.Departures)))
	for _, departure := range h.Departures {
		buffer = wire.AppendUvarint(departure.Users.Append(buffer), departure.Index)
	}
	return buffer
}

func decodeStampHistory(decoder *wire.Decoder) StampHistory {
	history := StampHistory{Terms: storageapi.DecodeVector(decoder), Last: storageapi.DecodeStamp(decoder), Merged: storageapi.DecodeCoverage(decoder)}
	for range decoder.Count(2 * len(wire.StorageID{})) {
		history.Departures = append(history.Departures, Departure{Users: decoder.Range(), Index: decoder.Uvarint()})
	}
	return history
}

// GetCoverage returns what the replica reflects. It lacks the term of an incarnation that has no stamps yet.
func (p *Partition) GetCoverage() storageapi.Coverage {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.GetCoverage()
}

// GetCoverage returns what the view reflects. lastTerm is a term whose leader had all
// entries of the view, and isCommitted says that those are known to be committed.
func (v *View) GetCoverage(lastTerm uint64, isCommitted bool) storageapi.Coverage {
	return v.state.getCoverage(lastTerm, isCommitted)
}

// HasStamps is State.HasStamps.
func (v *View) HasStamps() bool { return v.state.HasStamps() }

// GetStamp is State.GetStamp.
func (v *View) GetStamp(revision storageapi.Revision) storageapi.Stamp {
	return v.state.GetStamp(revision)
}

// configStampsKey is the key of the entry of KindHold with the stamps of a config that do not follow from
// its revision. They count only while the entry has the revision of the config.
var configStampsKey = []byte{'c'}

// newConfigRecord returns the config at revision as a record, given the user's entry at configStampsKey.
func newConfigRecord(revision storageapi.Revision, stampsEntry *Entry) *storageapi.Record {
	record := &storageapi.Record{Revision: revision}
	if revision != 0 && stampsEntry.Revision == revision {
		record.Attributes.Stamps = storageapi.DecodeStamps(wire.NewDecoder(stampsEntry.Inline))
	}
	return record
}

// ResolveStamps returns the stamps of entry, a record or a tombstone of user.
func (t Transaction) ResolveStamps(user wire.StorageID, entry *Entry) (storageapi.Stamps, error) {
	return t.resolveStamps(user, &storageapi.Record{Revision: entry.Revision, Deleted: entry.Deleted, Expiry: entry.Expiry, Attributes: entry.Attributes})
}

func (t Transaction) resolveStamps(user wire.StorageID, record *storageapi.Record) (storageapi.Stamps, error) {
	return t.GetState().resolveStamps(user, record, func() (storageapi.Revision, error) {
		firstWrite, err := t.GetEntry(KindHold, user, firstWriteKey)
		return firstWrite.Revision, err
	})
}

// GetTombstone returns the tombstone at key, with a zero Revision if there is none. Each replica purges its own.
func (t Transaction) GetTombstone(user wire.StorageID, key []byte) (tombstone Entry, _ error) {
	value, err := t.getValue(KindRecord, user, key)
	if err == nil && len(value) > 0 {
		err = tombstone.decode(value)
	}
	if !tombstone.Deleted {
		return Entry{}, err
	}
	return tombstone, err
}

// GetConfigWithStamps returns the config of user, which is empty if there is none.
func (t Transaction) GetConfigWithStamps(user wire.StorageID) (config []byte, stamps storageapi.Stamps, err error) {
	key := appendUserKey(nil, user)
	value, isBuffered := t.partition.getBufferedValue(key)
	if !isBuffered {
		value, err = readValue(t.partition.engine.database, key)
	}
	if err != nil || len(value) == 0 {
		return nil, stamps, err
	}
	state, config, decodeErr := decodeUser(value)
	stampsEntry, err := t.GetEntry(KindHold, user, configStampsKey)
	if err = cmp.Or(decodeErr, err); err == nil {
		stamps, err = t.resolveStamps(user, newConfigRecord(state.GetRevision(), &stampsEntry))
	}
	return config, stamps, err
}

// SetConfigStamps gives stamps to the config that the command at revision sets.
func (t Transaction) SetConfigStamps(user wire.StorageID, revision uint64, stamps storageapi.Stamps) {
	t.PutEntry(KindHold, user, configStampsKey, &Entry{Revision: revision, Inline: stamps.Append(nil)})
}

// GetConfigStamps returns the stamps of the config of user at revision, unless that has been replaced since.
func (p *Partition) GetConfigStamps(user wire.StorageID, revision storageapi.Revision) (storageapi.Stamps, error) {
	stampsEntry, _, err := p.GetEntry(KindHold, user, configStampsKey)
	records := []storageapi.Record{*newConfigRecord(revision, &stampsEntry)}
	if err == nil {
		err = p.resolveStamps(user, records)
	}
	return records[0].Attributes.Stamps, err
}

// resolveStamps sets the stamps of records, which have been read before.
func (p *Partition) resolveStamps(user wire.StorageID, records []storageapi.Record) (err error) {
	p.mutex.RLock()
	state := p.state
	p.mutex.RUnlock()
	for index := 0; index < len(records) && err == nil; index++ {
		records[index].Attributes.Stamps, err = state.resolveStamps(user, &records[index], func() (storageapi.Revision, error) {
			firstWrite, _, err := p.GetEntry(KindHold, user, firstWriteKey)
			return firstWrite.Revision, err
		})
	}
	return err
}

// StampResolver finds the stamps of the items of a view.
type StampResolver struct {
	state        *State
	firstWrites  map[wire.StorageID]storageapi.Revision
	configStamps map[wire.StorageID]Entry
}

// NewStampResolver reads the entries of KindHold.
func (v *View) NewStampResolver() (*StampResolver, error) {
	r := &StampResolver{state: &v.state, firstWrites: map[wire.StorageID]storageapi.Revision{}, configStamps: map[wire.StorageID]Entry{}}
	return r, v.VisitEntries(KindHold, wire.StorageID{}, 0, false, func(item *Item) error {
		if bytes.Equal(item.Key, firstWriteKey) {
			r.firstWrites[item.User] = item.Revision
		} else if bytes.Equal(item.Key, configStampsKey) {
			r.configStamps[item.User] = Entry{Revision: item.Revision, Inline: bytes.Clone(item.Inline)}
		}
		return nil
	})
}

// SetStamps stores the stamps of record in it. It is a record or a tombstone of user, or with an empty key the config.
func (r *StampResolver) SetStamps(user wire.StorageID, record *storageapi.Record) {
	if len(record.Key) == 0 {
		record.Attributes = newConfigRecord(record.Revision, new(r.configStamps[user])).Attributes
	}
	// Only the callback could fail.
	record.Attributes.Stamps, _ = r.state.resolveStamps(user, record, func() (storageapi.Revision, error) { return r.firstWrites[user], nil })
}
