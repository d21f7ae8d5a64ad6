package state

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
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
	changeBySigner
	// These two concern the hold of one reference, and need wire.ClusterVersion5.
	changeCaseHold
	changeCaseRelease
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

// encodeSignerChangeID returns the key of the record that has the latest signing time of changeID by one
// access key, without the limit of wire.RequestTime.AddRequest. It exists only if that limit applied.
func encodeSignerChangeID(changeID wire.RequestID, accessKeyID string) wire.RequestID {
	digest := sha256.Sum256(append(changeID[:], accessKeyID...))
	return encodeChangeID(changeBySigner, digest[:])
}

// preventsErasure selects the changes that get a record of their signer. Hosts may share an access key,
// and one whose clock is ahead must not delay the holds and cancellations of the others.
func (k changeKind) preventsErasure() bool {
	return k == changeCancellation || k == changeRequesterCancellation || k == changeHold || k == changeCaseHold
}

// listChangeIDs returns the changes that command requests, and those that it could undo.
func listChangeIDs(command Command, version wire.ClusterVersion) (requested, conflicting []wire.RequestID) {
	switch c := command.(type) {
	case *RequestErasures:
		conflicting = make([]wire.RequestID, 0, len(c.Targets)+1)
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
		if c.CoversAllUsers {
			requested = append(requested, encodeRequesterCancellationID(c.RequesterID))
		}
	case *ChangeHolds:
		holdIDs, releaseIDs := c.listHoldIDs(version)
		if c.IsHeld {
			return holdIDs, releaseIDs
		}
		return releaseIDs, holdIDs
	case *UpdateErasurePolicy:
		requested = []wire.RequestID{encodeChangeID(changePolicy, nil)}
		conflicting = requested
	}
	return requested, conflicting
}

// listHoldIDs orders the release of a reference only against the holds of that reference,
// and any other release against all holds of the user.
func (c *ChangeHolds) listHoldIDs(version wire.ClusterVersion) (holdIDs, releaseIDs []wire.RequestID) {
	for _, target := range c.Targets {
		namesCase := version >= wire.ClusterVersion5 && len(target.Reference.Hash) > 0 && !c.ReleasesAll
		if namesCase { // The hash depends on the subject.
			holdIDs = append(holdIDs, encodeChangeID(changeCaseHold, target.Reference.Hash))
			releaseIDs = append(releaseIDs, encodeChangeID(changeCaseRelease, target.Reference.Hash))
		}
		if c.IsHeld || !namesCase {
			holdIDs = append(holdIDs, encodeChangeID(changeHold, target.Subject))
			releaseIDs = append(releaseIDs, encodeChangeID(changeRelease, target.Subject))
		}
	}
	return holdIDs, releaseIDs
}

func (c *ScheduleChange) encodeChangeIDs(kind changeKind) []wire.RequestID {
	ids := make([]wire.RequestID, len(c.Targets))
	for index, target := range c.Targets {
		ids[index] = encodeChangeID(kind, target.Subject)
	}
	return ids
}

// checkOrder fails with wire.ErrOutOfOrder if one of the conflicting changes was requested after c.Request.
// The error has the latest of their signing times, so that one more attempt suffices for a batch.
// If the times are in order, it checks the changes against the request's wire.SeenPosition.
//
// A signature from the future does not show that its request follows a hold or cancellation, unless the same access key
// has signed that ahead too. Such a request counts as one with position 0, so its refusal supplies a position.
func (c *ApplyOnce) checkOrder(tx *transaction, conflicting []wire.RequestID) (refusal error) {
	var maxSignedAtMillis int64
	var maxPosition uint64
	seen := c.Request.SeenPosition
	for _, changeID := range conflicting {
		if !tx.cancellations.mayContain(changeID) {
			continue
		}
		var unordered wire.RequestTime // That of the change, if the request may precede it.
		for _, id := range []wire.RequestID{changeID, encodeSignerChangeID(changeID, c.Request.AccessKeyID)} {
			outcome, found, err := tx.GetRequestOutcome(id)
			if err != nil {
				return err
			} else if !found {
				break // The record of a signer exists only with that of its change.
			}
			maxPosition = max(maxPosition, outcome.Position)
			if id == changeID && c.Request.MayPrecede(outcome.Latest, c.Now.UpcomingMillis, sigv4.MaxClockSkew) {
				unordered = outcome.Latest
			} else if outcome.Latest.ReceivedAtMillis >= unordered.ReceivedAtMillis {
				unordered = wire.RequestTime{}
			}
			if err := c.Request.CheckOrder(outcome.Latest, c.Now.UpcomingMillis); err != nil && outcome.Latest.SignedAtMillis >= maxSignedAtMillis {
				refusal, maxSignedAtMillis = err, outcome.Latest.SignedAtMillis
			}
		}
		if unordered != (wire.RequestTime{}) && changeKind(changeID[0]).preventsErasure() && tx.next.Version >= wire.ClusterVersion6 {
			seen.HasPosition = true
		}
	}
	return cmp.Or(refusal, seen.CheckChange(maxPosition, tx.next.GetPosition()))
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
		if tx.next.Version >= wire.ClusterVersion5 {
			outcome.Position = tx.next.GetPosition()
		}
		outcomes[id] = outcome
		signedAtMillis := time.UnixMilli(c.Request.SignedAtMillis).Truncate(time.Second).UnixMilli()
		if signedAtMillis <= outcome.Latest.SignedAtMillis || !changeKind(id[0]).preventsErasure() {
			continue
		}
		signerID := encodeSignerChangeID(id, c.Request.AccessKeyID)
		if outcome, _, err = tx.GetRequestOutcome(signerID); err != nil {
			return err
		}
		outcome.Latest = outcome.Latest.AddRequest(c.Request.RequestTime, c.Now.UpcomingMillis)
		outcome.Latest.SignedAtMillis = max(outcome.Latest.SignedAtMillis, signedAtMillis)
		outcomes[signerID] = outcome
	}
	return nil
}
