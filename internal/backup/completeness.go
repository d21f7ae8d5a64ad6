package backup

import (
	"cmp"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

// getStartID returns the round of a restore point, or the job of a backup. Every user was copied after its time.
func (m *Manifest) getStartID() string { return cmp.Or(m.RoundID, m.ID) }

// getCompleteness returns which writes m has of the users of ranges. Whatever judges a copy must use it.
func (m *Manifest) getCompleteness(ranges ...wire.Range) layers.Completeness {
	completeness := layers.Completeness{CompleteBefore: m.getStartID()}
	for index := range m.Entries {
		if entry := &m.Entries[index]; overlapsAny(ranges, entry.Range) {
			completeness = completeness.Join(entry.GetCompleteness(m.getStartID()))
		}
	}
	return completeness
}

// isLagging reports whether m may lack a write from before its start, of some user of ranges.
func (m *Manifest) isLagging(ranges []wire.Range) bool {
	return m.getCompleteness(ranges...).CompleteBefore < m.getStartID()
}

// getRecoveryPoint returns a time before which m has every write, or zero.
func (m *Manifest) getRecoveryPoint() time.Time {
	if before := m.getCompleteness(wire.Range{}).CompleteBefore; before < m.getStartID() || m.StartedAt.IsZero() {
		return parseID(before)
	}
	return m.StartedAt
}

// markLaggingEntries makes the entries of a restore point that lack some write from before its round those of a partial
// backup. That does not change their completeness.
func (m *Manifest) markLaggingEntries() {
	for index := range m.Entries {
		entry := &m.Entries[index]
		completeness := entry.GetCompleteness(m.RoundID)
		if completeness.CompleteBefore >= m.RoundID || entry.IsMissing() {
			continue
		}
		entry.CarriedFrom, entry.UnavailableObjects = completeness.CompleteBefore, completeness.PendingObjectCount
		if entry.Chain.CopiedFrom < m.RoundID || completeness.PendingObjectCount == 0 {
			entry.IsUnavailable = true
		}
	}
}
