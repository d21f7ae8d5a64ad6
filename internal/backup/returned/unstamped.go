package returned

import (
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned/stampmerge"
)

// This file decides how far stamps order two copies. Those from before wire.ClusterVersion5 have no term, so the same
// stamp can name different entries in a deposed leader and in its successor. What is not proved is left for an export.

// unknownHorizon means that any tombstone may have been purged.
const unknownHorizon = math.MaxUint64

// order says what the stamps of a replica and of a partition prove. A higher value proves less.
type order int

const (
	orderByStamps order = iota
	// orderSuperseded means that the partition's backup has every committed entry of the replica.
	orderSuperseded
	// orderByLowerBound means that the backup, of release 0.4.0, may have had later entries than it says.
	orderByLowerBound
	// orderOnlyAbsent means that the partition's stamps are those of an unrelated log, but the replica has all that its backup had.
	orderOnlyAbsent
	orderUnknown
)

type rangeOrder struct {
	users wire.Range
	order order
}

func (d *Description) hasStamps() bool { return len(d.Coverage) > 0 }

// getCoverage derives the coverage of a file without stamps from its position and its fill.
func (d *Description) getCoverage() storageapi.Coverage {
	if d.hasStamps() {
		return d.Coverage
	}
	var purgedIncarnation uint64
	if d.fill.AreReplicasAbandoned || d.TombstoneHorizon > storageapi.GetEntryIndex(d.fill.EndRevision) {
		purgedIncarnation = d.IncarnationOrder
	}
	last := storageapi.NewEntryStamp(d.IncarnationOrder, d.LastTerm, d.LastIndex)
	return append(storageapi.NewLegacyCoverage(d.Range, last, false, purgedIncarnation), d.fill.GetCoverage()...)
}

// addStamps gives stamps to an item of a file without them.
func (d *Description) addStamps(item *export.Item) {
	if d.hasStamps() {
		return
	}
	var filledIndex uint64 // The file marks what came from a backup with storageapi.InitialRevision.
	if d.fill.BackupID == "" {
		filledIndex = d.fill.GetFilledIndex(0)
	}
	item.Record.Attributes.Stamps = d.fill.DeriveLegacyStamps(d.IncarnationOrder, item.User, &item.Record, filledIndex)
}

// mayLackTombstones reports whether the absence of a record in the replica can mean a deletion that a partition with fill lacks.
func (d *Description) mayLackTombstones(fill *storageapi.RecoveryState, user wire.StorageID) bool {
	source, _ := fill.FindSource(user)
	return source.Position.Incarnation != d.IncarnationOrder || min(d.TombstoneHorizon, d.LastIndex) > source.Position.Index
}

func (m *Merge) getOrder(user wire.StorageID) order {
	if index := slices.IndexFunc(m.orders, func(candidate rangeOrder) bool { return candidate.users.Contains(user) }); index >= 0 {
		return m.orders[index].order
	}
	return orderUnknown
}

// findOrders omits the users whose restore has recorded no source.
func (m *Merge) findOrders() (orders []rangeOrder) {
	incarnation := m.Target.GetIncarnationOrder()
	if m.IsOnlyUnorderedRestore && incarnation == 0 && m.IsNewestOfMajority {
		return []rangeOrder{{m.Users, orderOnlyAbsent}}
	} else if m.Replica.IncarnationOrder >= incarnation {
		return nil // The replica's log has diverged, or the partition was restored below wire.ClusterVersion3.
	}
	for _, source := range m.Fill.Sources {
		if source.Range.Overlaps(m.Users) {
			users := source.Range.Intersect(m.Users)
			orders = append(orders, rangeOrder{users, m.compareCoverages(m.storedCoverage.SelectUsers(users), m.returnedCoverage.SelectUsers(users))})
		}
	}
	return orders
}

// logPrefix is a storageapi.LegacyPrefix, and whether its copy continues with stamped entries.
type logPrefix struct {
	storageapi.LegacyPrefix
	isContinued bool
	// spans are the addresses that the log has written.
	spans storageapi.SpanSet
}

func listPrefixes(coverage storageapi.Coverage) (prefixes []logPrefix) {
	for _, part := range coverage {
		for _, prefix := range part.Prefixes {
			isContinued := slices.ContainsFunc(part.Vector, func(stamp storageapi.Stamp) bool {
				return stamp.Incarnation == prefix.Last.Incarnation && stamp.Term != 0
			})
			prefixes = append(prefixes, logPrefix{prefix, isContinued, part.Spans})
		}
	}
	return prefixes
}

// compareCoverages returns the weakest order of any two prefixes of one incarnation and of common addresses. Other prefixes
// may be those of unrelated logs, whose ranges a later incarnation has joined.
func (m *Merge) compareCoverages(stored, returned storageapi.Coverage) (weakest order) {
	for _, storedPrefix := range listPrefixes(stored) {
		for _, returnedPrefix := range listPrefixes(returned) {
			if storedPrefix.Last.Incarnation == returnedPrefix.Last.Incarnation && slices.ContainsFunc(storedPrefix.spans, returnedPrefix.spans.Overlaps) {
				weakest = max(weakest, m.comparePrefixes(storedPrefix, returnedPrefix))
			}
		}
	}
	if weakest == orderSuperseded && slices.ContainsFunc(stored, func(part storageapi.CoveragePart) bool { return part.IsInexact }) {
		return orderUnknown
	}
	return weakest
}

// comparePrefixes returns orderByStamps if the longer of the two has every entry of the shorter.
func (m *Merge) comparePrefixes(stored, returned logPrefix) order {
	isReturnedShorter := returned.Last.Revision < stored.Last.Revision
	shorter, longer := stored, returned
	if isReturnedShorter {
		shorter, longer = returned, stored
	}
	isOwnLog := returned.Last.Incarnation == m.Replica.IncarnationOrder && !returned.isContinued
	switch {
	case shorter.isContinued && shorter.Last.Revision < longer.Last.Revision:
		return orderUnknown
	case stored.IsCommitted && returned.IsCommitted, shorter.Last.Term != 0 && shorter.Last.Term == longer.Last.Term:
		return orderByStamps
	case shorter.IsCommitted && shorter.Last.Term != 0 && longer.Last.Term > shorter.Last.Term:
		return orderByStamps // A leader has every entry that was committed in an earlier term.
	case stored.IsCommitted && isOwnLog && returned.Last.Revision <= stored.Last.Revision:
		return orderSuperseded
	case stored.IsCommitted && stored.Last.Term == 0 && !isReturnedShorter && m.IsNewestOfMajority:
		return orderByStamps
	case stored.IsCommitted && stored.Last.Term == 0 && !isReturnedShorter:
		return orderByLowerBound
	default:
		return orderUnknown
	}
}

// mergeInOrder is stampmerge.MergeObject, but makes only the changes that order proves.
func (m *Merge) mergeInOrder(order order, input *stampmerge.Input) (stampmerge.Result, error) {
	stored, returned := input.Stored.Records, input.Returned.Records
	switch {
	case order == orderSuperseded:
		return stampmerge.Result{}, nil
	case order == orderOnlyAbsent && len(stored) == 0:
		input.Stored.Coverage = nil
	case order >= orderOnlyAbsent:
		isLater := func(record storageapi.Record) bool {
			return record.Deleted || record.Attributes.Stamps.Write.Incarnation > m.Replica.IncarnationOrder
		}
		mayBeDeleted := m.Replica.TombstoneHorizon > 0 && slices.ContainsFunc(stored, func(record storageapi.Record) bool { return !isLater(record) })
		if hasSameRecords(stored, returned) || len(returned) == 0 && !mayBeDeleted {
			return stampmerge.Result{}, nil
		}
		return stampmerge.Result{}, export.ErrUnordered
	}
	result, err := stampmerge.MergeObject(input)
	isAbsenceUnproved := len(returned) == 0 && m.Replica.TombstoneHorizon == unknownHorizon
	if len(result.Changes) > 0 && (isAbsenceUnproved || order == orderByLowerBound && slices.ContainsFunc(stored, isLive)) {
		return stampmerge.Result{}, export.ErrUnordered
	}
	return result, err
}
