package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// This file gives stamps and coverage to the data that was written before wire.ClusterVersion5. Such a stamp has term
// zero. Its revision is that of the record's last change, so it may be later than the version's write.

// LegacyPrefix is the start of a log whose entries have stamps with term zero. Those
// stamps compare between two copies only if one prefix is proved to contain the other.
type LegacyPrefix struct {
	// Last has the revision at which the prefix ends, and a Raft term whose leader had all of it. That is zero if it is unknown.
	Last Stamp
	// IsCommitted means that the prefix is that of a backup, and so has no entry that a later leader may have replaced.
	IsCommitted bool
}

// NewLegacyCoverage returns the coverage of a state of users that has applied the entries up to last, all without stamps.
func NewLegacyCoverage(users wire.Range, last Stamp, isCommitted bool, purgedIncarnation uint64) Coverage {
	return Coverage{{
		Spans: NewRangeSpans(users), Vector: Vector{{Incarnation: last.Incarnation, Revision: last.Revision}},
		PurgedIncarnation: purgedIncarnation, Prefixes: []LegacyPrefix{{Last: last, IsCommitted: isCommitted}},
	}}
}

// NewLegacyStamps returns the stamps of a record of incarnation, of which nothing else is known.
func NewLegacyStamps(incarnation uint64, record *Record) Stamps {
	revision := record.GetChangeRevision()
	if revision == RestoredRevision {
		revision = record.Revision
	}
	isDerived := record.Deleted && record.Expiry.PayloadRevision != 0
	return Stamps{Write: Stamp{Incarnation: incarnation, Revision: revision}, IsDerived: isDerived}
}

// DeriveLegacyStamps returns the stamps of a record of user in the incarnation that began with f. filledIndex is a result of GetFilledIndex.
func (f *RecoveryState) DeriveLegacyStamps(incarnation uint64, user wire.StorageID, record *Record, filledIndex uint64) Stamps {
	stamps := NewLegacyStamps(incarnation, record)
	source, hasSource := f.FindSource(user)
	switch {
	case !hasSource || record.IsChangedAfter(filledIndex) || record.GetChangeRevision() == RestoredRevision:
	case f.BackupID == "":
		stamps.Write.Incarnation = source.Position.Incarnation // A survivor keeps its revisions.
	case record.Deleted && !stamps.IsDerived:
		return Stamps{IsVacated: true}
	default:
		stamps.Write = NewEntryStamp(source.Position.Incarnation, 0, source.Position.Index)
	}
	return stamps
}
