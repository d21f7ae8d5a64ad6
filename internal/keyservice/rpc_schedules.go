package keyservice

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	tagLabel = "shredstore authentication tag v1"
	// eventPollInterval lets the events of a wave accumulate for a caller that waits.
	eventPollInterval = 50 * time.Millisecond
)

// registerScheduleHandlers also registers the RPCs of the event log and of authentication tags.
func (n *node) registerScheduleHandlers() {
	const gateways = wire.RoleGateway
	exchange := &referenceExchange{keys: map[keymem.EphemeralPublicKey]*keymem.EphemeralKey{}}
	transport.HandleJSON(n.Endpoint, keyapi.MethodOpenExchange, gateways, onLeader(n, withRootUnderLease, exchange.openExchange))
	submitErasures := onLeader(n, withRootUnderLease, leaderCall.submitErasures)
	n.Endpoint.Handle(keyapi.MethodSubmitErasures, gateways, gateCalls(maxErasureCallCount, erasureCallAlignment, transport.AdaptJSON(submitErasures)))
	n.Endpoint.Handle(keyapi.SealedMethods[keyapi.MethodSubmitErasures], gateways, gateCalls(maxErasureCallCount, erasureCallAlignment, adaptSealed(exchange, submitErasures)))
	handleWithReferences(n, exchange, keyapi.MethodCancelErasures, func(c leaderCall, cancellation keyapi.Cancellation) (keyapi.SchedulePage, error) {
		return c.logic.CancelErasures(c.ctx, cancellation)
	})
	handleWithReferences(n, exchange, keyapi.MethodChangeHolds, func(c leaderCall, change keyapi.HoldChange) (keyapi.SchedulePage, error) {
		return c.logic.ChangeHolds(c.ctx, change)
	})
	handleWithReferences(n, exchange, keyapi.MethodGetSchedules, leaderCall.getSchedules)
	handleJSON(n, keyapi.MethodAbortClosure, gateways, func(c leaderCall, abandoned keyapi.AbandonedClosure) (struct{}, error) {
		return struct{}{}, c.logic.AbortClosure(c.ctx, abandoned)
	})
	handleJSON(n, keyapi.MethodRaiseRuleGeneration, gateways, func(c leaderCall, minimum keyapi.UserWatermark) (struct{}, error) {
		return struct{}{}, c.logic.RaiseRuleGeneration(c.ctx, minimum)
	})
	handleJSON(n, keyapi.MethodFindOutcome, gateways, func(c leaderCall, identity wire.RequestIdentity) (bool, error) {
		return c.logic.FindRecentOutcome(c.ctx, identity)
	})
	// onLeader stores the error of the handler.
	handleJSON(n, keyapi.MethodCommitOutcome, gateways, func(_ leaderCall, refusal wire.Refusal) (struct{}, error) { return struct{}{}, refusal.Err() })
	handleWithReferences(n, exchange, keyapi.MethodListSchedules, func(c leaderCall, query keyapi.ScheduleQuery) (keyapi.SchedulePage, error) {
		page, err := c.logic.ListSchedules(c.ctx, query)
		return page, cmp.Or(err, c.logic.CheckHistory())
	})
	handleJSON(n, keyapi.MethodListHeld, wire.RoleKey, func(c leaderCall, cursor string) (keyapi.HeldPage, error) {
		page, err := c.logic.ListHeld(cursor)
		return page, cmp.Or(err, c.logic.CheckHistory())
	})
	handleJSON(n, keyapi.MethodUpdateErasurePolicy, gateways, func(c leaderCall, change keyapi.PolicyChange) (adminapi.ErasurePolicy, error) {
		if err := c.logic.CheckHistory(); err != nil {
			return adminapi.ErasurePolicy{}, err
		}
		return c.logic.UpdatePolicy(c.ctx, change)
	})
	handleJSON(n, keyapi.MethodRecordEvent, gateways|wire.RoleKey, leaderCall.recordEvent)
	handleWithReferences(n, exchange, keyapi.MethodListEvents, leaderCall.listEvents)
	transport.HandleJSON(n.Endpoint, keyapi.MethodComputeTag, wire.RoleKey, onLeader(n, driver.WithRootAtAnyVersion, leaderCall.computeTag))
}

// getSchedules needs a current history unless every erasure has started, since only a tombstone is permanent.
func (c leaderCall) getSchedules(userIDs []string) (keyapi.SchedulePage, error) {
	page, err := c.logic.GetSchedules(c.ctx, userIDs)
	if err == nil && slices.ContainsFunc(page.Schedules, func(schedule keyapi.Schedule) bool { return !schedule.State.HasStarted() }) {
		err = c.logic.CheckHistory()
	}
	return page, err
}

// submitErasures needs no ReadIndex: a tombstone is permanent, and all else is proposed.
func (c leaderCall) submitErasures(submission keyapi.ErasureSubmission) ([]adminapi.Erasure, error) {
	return c.logic.SubmitErasures(c.ctx, submission)
}

func (c leaderCall) listEvents(query keyapi.EventQuery) (adminapi.EventsResponse, error) {
	for deadline := time.Now().Add(min(query.Wait, keyapi.MaxReceiptWait)); ; {
		page, err := c.logic.ListEvents(c.ctx, query.Cursor)
		if err == nil && len(page.Events) > 0 {
			c.archiver.waitForWorkingCopies(c.ctx, c.state.View().Mark.Sequence)
		}
		if err != nil || len(page.Events) > 0 || time.Now().After(deadline) || !waitForEvent(c.ctx, eventPollInterval, nil) {
			return page, err
		}
	}
}

func (c leaderCall) computeTag(request keyapi.TagRequest) ([sha256.Size]byte, error) {
	return c.unlocked.SubjectKey().Sum(tagLabel, request.Digest[:], []byte(request.Label)), nil
}
