package schedule

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

// MaxCaseCount bounds the holds that are in force for one user.
const MaxCaseCount = 32

// Case is the legal hold of one reference, which may be empty.
type Case struct {
	Reference                     events.Reference
	SetAtMillis, ReleasedAtMillis int64
}

func (c Case) isReleased() bool { return c.ReleasedAtMillis != 0 }

// ListCases returns the user's holds, released ones included. A hold that was stored before
// wire.ClusterVersion5 may stand for any number of references, so it counts as one without a reference.
func (r *Record) ListCases() []Case {
	if len(r.Cases) == 0 && r.Hold.SetAtMillis != 0 {
		return []Case{{SetAtMillis: r.Hold.SetAtMillis, ReleasedAtMillis: r.Hold.ReleasedAtMillis}}
	}
	return r.Cases
}

func (r *Record) listOpenCases() []Case {
	return slices.DeleteFunc(slices.Clone(r.ListCases()), Case.isReleased)
}

// HoldChange describes the command that sets or releases a hold.
type HoldChange struct {
	Reference events.Reference
	StorageID wire.StorageID
	AtMillis  int64
	Position  uint64
}

func (c HoldChange) matches(held Case) bool {
	return bytes.Equal(held.Reference.Hash, c.Reference.Hash)
}

// SetHold adds the hold of change.Reference, and reports whether the user lacked it.
func (r *Record) SetHold(change HoldChange) (isChanged bool, _ error) {
	openCases := r.listOpenCases()
	if slices.ContainsFunc(openCases, change.matches) {
		return false, nil
	}
	if len(openCases) >= MaxCaseCount {
		return false, fmt.Errorf("a user has %d holds, which is the limit; nothing was changed: %w", len(openCases), wire.ErrConflict)
	}
	r.Cases = append(slices.Clip(r.ListCases()), Case{Reference: change.Reference, SetAtMillis: change.AtMillis})
	r.ChangeHold(true, change.StorageID, change.AtMillis, change.Position)
	return true, nil
}

// ReleaseHolds ends the hold of change.Reference, or every hold if releasesAll, and reports whether there
// was one. Without a reference it ends the user's only hold, and fails with wire.ErrConflict if there are several.
func (r *Record) ReleaseHolds(change HoldChange, releasesAll bool) (isChanged bool, _ error) {
	openCount, hasReference := len(r.listOpenCases()), len(change.Reference.Hash) > 0
	if openCount > 1 && !hasReference && !releasesAll {
		return false, fmt.Errorf("a user has %d holds, so the release must name a reference or all holds; nothing was changed: %w", openCount, wire.ErrConflict)
	}
	var released, open []Case
	for _, held := range r.ListCases() {
		if !held.isReleased() && (releasesAll || !hasReference || change.matches(held)) {
			held.ReleasedAtMillis, isChanged = change.AtMillis, true
		}
		if held.isReleased() {
			released = append(released, held)
		} else {
			open = append(open, held)
		}
	}
	if isChanged {
		r.Cases = slices.Concat(trimHistory(released), open)
		r.ChangeHold(len(open) > 0, change.StorageID, change.AtMillis, change.Position)
	}
	return isChanged, nil
}

// ChangeHold makes the user held or not by the command at position, and reports whether that is
// a change. Before wire.ClusterVersion5 it is the whole effect of a hold or release.
func (r *Record) ChangeHold(isHeld bool, storageID wire.StorageID, nowMillis int64, position uint64) bool {
	switch {
	case isHeld == r.IsHeld():
		return false
	case isHeld:
		r.Hold = Hold{StorageID: storageID, SetAtMillis: nowMillis}
	default:
		r.Hold.ReleasedAtMillis = nowMillis
	}
	r.Hold.UnconfirmedPosition = position
	return true
}
