package state

import (
	"crypto/sha256"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// changeKind is the first byte of an ID from encodeChangeID. Append only.
type changeKind byte

const (
	changeErasure changeKind = iota
	changeCancellation
	changeHold
	changeRelease
	changeRequesterCancellation
	changePolicy
)

// encodeChangeID returns the key of the RequestOutcome that has the wire.RequestTime of the latest change of one kind to target.
func encodeChangeID(kind changeKind, target []byte) wire.RequestID {
	id := wire.RequestID{byte(kind)}
	copy(id[1:], target)
	return id
}

func encodeRequesterCancellationID(accessKeyID string) wire.RequestID {
	digest := sha256.Sum256([]byte(accessKeyID))
	return encodeChangeID(changeRequesterCancellation, digest[:])
}

// listChangeIDs returns the changes that command requests, and those that it could undo.
func listChangeIDs(command Command) (requested, conflicting []wire.RequestID) {
	switch c := command.(type) {
	case *RequestErasures:
		for index := range c.Targets {
			target := &c.Targets[index]
			conflicting = append(conflicting, encodeChangeID(changeCancellation, target.Subject[:]))
			if target.IsDeferred { // Nothing undoes an erasure that has started.
				requested = append(requested, encodeChangeID(changeErasure, target.Subject[:]))
			}
		}
		conflicting = append(conflicting, encodeRequesterCancellationID(c.AccessKeyID))
	case *CancelErasures:
		requested, conflicting = c.encodeChangeIDs(changeCancellation), c.encodeChangeIDs(changeErasure)
		if c.RequesterID != "" {
			requested = append(requested, encodeRequesterCancellationID(c.RequesterID))
		}
	case *ChangeHolds:
		if requested, conflicting = c.encodeChangeIDs(changeHold), c.encodeChangeIDs(changeRelease); !c.IsHeld {
			return conflicting, requested
		}
	case *UpdateErasurePolicy:
		requested = []wire.RequestID{encodeChangeID(changePolicy, nil)}
		conflicting = requested
	}
	return requested, conflicting
}

func (c *ScheduleChange) encodeChangeIDs(kind changeKind) []wire.RequestID {
	ids := make([]wire.RequestID, len(c.Targets))
	for index, target := range c.Targets {
		ids[index] = encodeChangeID(kind, target.Subject)
	}
	return ids
}

// checkOrder fails with wire.ErrOutOfOrder if one of the conflicting changes was requested after c.Request.
func (c *ApplyOnce) checkOrder(tx *transaction, conflicting []wire.RequestID) error {
	for _, id := range conflicting {
		outcome, found, err := tx.GetRequestOutcome(id)
		if found {
			err = c.Request.CheckOrder(outcome.Latest, c.Now.UpcomingMillis)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addChangeTimes adds the records of the requested changes to outcomes. A change that had no effect
// counts too, because the request that it should have undone may still arrive.
func (c *ApplyOnce) addChangeTimes(tx *transaction, requested []wire.RequestID, outcomes outcomeSet) error {
	for _, id := range requested {
		outcome, _, err := tx.GetRequestOutcome(id)
		if err != nil {
			return err
		}
		outcome.Latest = outcome.Latest.AddRequest(c.Request.RequestTime, c.Now.UpcomingMillis)
		outcomes[id] = outcome
	}
	return nil
}
