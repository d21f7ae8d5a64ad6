package layers

import "cmp"

// BeforeAllWrites sorts before every ID, and has the zero time.
const BeforeAllWrites = "0"

// Completeness says which writes a copy has. It is the only interpretation of the fields of an Entry that record an omission.
type Completeness struct {
	// CompleteBefore is the ID of a backup or a round, or BeforeAllWrites. The copy has every write that was
	// acknowledged before the time of that ID, with its chunks, except for LostObjectCount objects.
	CompleteBefore string
	// PendingObjectCount counts the objects whose chunks were unavailable or late. They hold back CompleteBefore.
	PendingObjectCount int64
	// LostObjectCount counts the records of a restore point of which the cluster itself had no intact copy.
	LostObjectCount int64
}

// Join returns the completeness of both copies together.
func (c Completeness) Join(other Completeness) Completeness {
	return Completeness{
		CompleteBefore:     min(c.CompleteBefore, other.CompleteBefore),
		PendingObjectCount: c.PendingObjectCount + other.PendingObjectCount, LostObjectCount: c.LostObjectCount + other.LostObjectCount,
	}
}

// GetCompleteness describes e, an entry of the backup or restore point whose copying began with the job or round startID.
func (e *Entry) GetCompleteness(startID string) Completeness {
	head := &e.Chain
	before := min(cmp.Or(head.CopiedFrom, startID), cmp.Or(head.DeferredFrom, startID))
	if e.IsPartial() {
		before = min(before, cmp.Or(e.CarriedFrom, BeforeAllWrites))
	}
	if head.IsDamaged {
		before = BeforeAllWrites
	}
	return Completeness{CompleteBefore: before, PendingObjectCount: max(e.UnavailableObjects, head.DeferredObjects), LostObjectCount: head.LostObjects}
}
