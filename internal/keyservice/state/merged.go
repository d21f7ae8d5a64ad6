package state

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

// ErrNotMerged means that the leader must propose each of the requests in its own ApplyOnce.
var ErrNotMerged = fmt.Errorf("one of the merged requests needs its own outcome: %w", wire.ErrStale)

// MergedErasures is one ApplyOnce for several requests of one caller, which is cheaper than a command
// for each. It succeeds only if every request is a first copy and would succeed by itself. Otherwise
// it is rejected with ErrNotMerged and stores no outcome. It needs wire.ClusterVersion5.
type MergedErasures struct {
	Requests []wire.RequestIdentity
	// Now is as in ApplyOnce.
	Now schedule.AgreedTime
	// Erasures has the targets of all requests. None of them is deferred, and the terms are atomic.
	Erasures RequestErasures
}

func (c *MergedErasures) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(c.Requests)))
	for _, request := range c.Requests {
		buffer = request.AppendTo(buffer)
	}
	return c.Erasures.appendTo(wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(c.Now.PassedMillis)), uint64(c.Now.UpcomingMillis)))
}

func (c *MergedErasures) decodeFrom(decoder *wire.Decoder) error {
	c.Requests = make([]wire.RequestIdentity, decoder.Count(len(wire.RequestID{})))
	for index := range c.Requests {
		c.Requests[index] = decoder.RequestIdentity()
	}
	c.Now = schedule.AgreedTime{PassedMillis: int64(decoder.Uvarint()), UpcomingMillis: int64(decoder.Uvarint())}
	return c.Erasures.decodeFrom(decoder)
}

func (c *MergedErasures) apply(tx *transaction) (any, error) {
	if c.hasRepeatedTarget() {
		return nil, ErrNotMerged
	}
	outcomes := make(outcomeSet, len(c.Requests))
	err := c.addOutcomes(tx, outcomes)
	if err == nil {
		_, err = c.Erasures.apply(tx)
	}
	if isRejection(err) {
		return nil, ErrNotMerged
	} else if err != nil {
		return nil, err
	}
	// The outcomes last as long as that of the latest request would.
	latest := ApplyOnce{Now: c.Now}
	for _, request := range c.Requests {
		latest.Request.ReceivedAtMillis = max(latest.Request.ReceivedAtMillis, request.ReceivedAtMillis)
	}
	return nil, latest.storeOutcomes(tx, outcomes)
}

// hasRepeatedTarget matters for a user who is held, whose record keeps the reference of each request.
func (c *MergedErasures) hasRepeatedTarget() bool {
	subjects := make(map[wire.Subject]struct{}, len(c.Erasures.Targets))
	for index := range c.Erasures.Targets {
		subjects[c.Erasures.Targets[index].Subject] = struct{}{}
	}
	return len(subjects) < len(c.Erasures.Targets)
}

// addOutcomes makes the checks of ApplyOnce for each request. It orders each against the cancellations of all targets.
func (c *MergedErasures) addOutcomes(tx *transaction, outcomes outcomeSet) error {
	_, conflicting := listChangeIDs(&c.Erasures, tx.next.Version)
	conflicting = slices.DeleteFunc(conflicting, func(id wire.RequestID) bool { return !tx.cancellations.mayContain(id) })
	for _, request := range c.Requests {
		single := ApplyOnce{Request: request, Now: c.Now}
		_, isRepeated, err := tx.GetRequestOutcome(request.ID)
		if err != nil {
			return err
		}
		content, isKnown := outcomes[request.ContentID]
		if request.HasContentID() && !isKnown {
			if content, _, err = tx.GetRequestOutcome(request.ContentID); err != nil {
				return err
			}
		}
		if isRepeated || request.SignedAtMillis < content.Latest.SignedAtMillis || tx.next.CheckAccessKey(request.AccessKeyID) != nil {
			return ErrNotMerged
		}
		if err := single.checkOrder(tx, conflicting); err != nil {
			return err
		}
		single.addOutcome(outcomes, RequestOutcome{}, content)
	}
	return nil
}
