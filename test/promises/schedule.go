package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Each user of this file gets one scheduled erasure, and may get a cancellation or a
// hold. If either is acknowledged, and the hold is not released, the user counts as live,
// so every other check reports a 410 or a lost object.

const (
	scheduleDelay = 3 * time.Second
	// maxClockOffset is how far the key nodes' clocks may be ahead of the checker's.
	maxClockOffset = time.Second

	evidenceCancellations = "acknowledged cancellations, still in force at the end"
	evidenceHolds         = "acknowledged holds, still in force at the end"
	evidenceHeldVersions  = "versions overwritten during a hold, and kept"
)

var scheduleTargets = map[operation]string{
	operationSchedule: erasuresPath, operationCancel: "/_shredstore/v1/erasure-cancellations",
	operationHold: "/_shredstore/v1/holds", operationGetSchedule: "/_shredstore/v1/schedules",
	operationRelease: "/_shredstore/v1/hold-releases", operationSuspend: erasuresPath,
}

// scheduleReply is what a reply says about the erasure or hold of one user.
type scheduleReply struct {
	State  string `json:"state,omitempty"`
	IsHeld bool   `json:"held,omitempty"`
	// Versions are those that a hold has kept.
	Versions []heldVersion `json:"versions,omitempty"`
}

type heldVersion struct {
	ETag string `json:"etag"`
}

func (w *workload) scheduleErasure(ctx context.Context, c *client) {
	u := w.newUser()
	c.retryRequest(ctx, operationCreate, u.id, "")
	w.createObject(ctx, c, u)
	isUnambiguous := c.sendRequest(ctx, operationSchedule, u.id, "", nil).isSuccess()
	switch {
	case !isUnambiguous: // The request may take effect at any later time, also after a cancellation.
		c.retryRequest(ctx, operationErase, u.id, "")
	case rand.N(3) == 0:
		c.retryRequest(ctx, operationCancel, u.id, "")
	case rand.N(2) == 0:
		w.holdUser(ctx, c, u.id)
	}
}

func (w *workload) holdUser(ctx context.Context, c *client, userID string) {
	isUnambiguous := c.sendRequest(ctx, operationHold, userID, "", nil).isSuccess()
	if !isUnambiguous {
		c.retryRequest(ctx, operationHold, userID, "")
	}
	c.sendRequest(ctx, operationPut, userID, formatObjectName(w.history.Marker, 1), generateBody(w.history.Marker))
	if isUnambiguous && rand.N(3) == 0 {
		c.retryRequest(ctx, operationRelease, userID, "")
	}
}

func buildScheduleBody(e *exchange) []byte {
	formatDueTime := func(delay time.Duration) string {
		return time.Unix(0, e.Start).Add(delay).UTC().Format(time.RFC3339Nano)
	}
	switch e.Operation {
	case operationSchedule:
		return fmt.Appendf(nil, `{"users": [%q], "not_before": %q}`, e.User, formatDueTime(scheduleDelay))
	case operationSuspend:
		return fmt.Appendf(nil, `{"users": [%q], "not_before": %q, "suspend": true}`, e.User, formatDueTime(suspensionDelay))
	}
	return fmt.Appendf(nil, `{"users": [%q]}`, e.User)
}

func parseScheduleReply(e *exchange, reply []byte) error {
	var parsed struct {
		Code            string
		Users, Erasures []scheduleReply
		Versions        []heldVersion
	}
	err := json.Unmarshal(reply, &parsed)
	if e.Code = parsed.Code; err != nil || !e.isSuccess() {
		return err
	}
	results := slices.Concat(parsed.Users, parsed.Erasures)
	if e.Operation == operationListHeldVersions {
		results = []scheduleReply{{Versions: parsed.Versions}}
	}
	if len(results) != 1 {
		return fmt.Errorf("the reply has %d users, expected 1", len(results))
	}
	e.Schedule = &results[0]
	return nil
}

// applySchedule sets erasureSentAt to the due time, unless the erasure was prevented.
func (u *userHistory) applySchedule() {
	dueAt := never
	for _, e := range u.exchanges {
		switch {
		case e.Operation == operationSchedule:
			dueAt = e.Start + int64(scheduleDelay-maxClockOffset)
		case e.Schedule == nil:
		case e.Operation == operationHold && e.Schedule.IsHeld, e.Operation == operationCancel && e.Schedule.State == "cancelled":
			u.prevention = e
		}
	}
	if releaseSentAt, _ := u.getRequestTimes(operationRelease); releaseSentAt != never && u.prevention != nil {
		u.prevention, dueAt = nil, max(dueAt, releaseSentAt)
	}
	if u.prevention == nil {
		u.erasureSentAt = min(u.erasureSentAt, dueAt)
	}
}

func probePrevention(ctx context.Context, c *client, prevention *exchange) {
	c.retryRequest(ctx, operationGetSchedule, prevention.User, "")
	if prevention.Operation == operationHold {
		c.retryRequest(ctx, operationListHeldVersions, prevention.User, "")
	}
}

// checkDueErasure requires a receipt for an acknowledged schedule that nothing prevents.
func (r *report) checkDueErasure(user *userHistory) {
	switch {
	case user.findSuccess(operationSchedule) == nil || user.prevention != nil:
	case user.receiptSeenAt == never:
		r.addViolation(promiseReceipt, "%s: the erasure got no receipt", user.findSuccess(operationSchedule))
	case user.findSuccess(operationRelease) != nil:
		r.addEvidence(promiseReceipt, "erasures with a receipt after the release of their hold")
	default:
		r.addEvidence(promiseReceipt, "scheduled erasures with a receipt, none early")
	}
}

// findSuccess returns the first acknowledged request of kind, or nil.
func (u *userHistory) findSuccess(kind operation) *exchange {
	for _, e := range u.exchanges {
		if e.Operation == kind && e.isSuccess() {
			return e
		}
	}
	return nil
}

func (r *report) checkPrevention(user *userHistory, commonDigest string, restoredAt int64) {
	if user.prevention == nil {
		return
	}
	expected, evidence := scheduleReply{State: "cancelled"}, evidenceCancellations
	if user.prevention.Operation == operationHold {
		expected, evidence = scheduleReply{State: "held", IsHeld: true}, evidenceHolds
	}
	acknowledgedPutCount := 0
	for _, e := range user.exchanges {
		switch {
		case e.Operation == operationPut && e.isSuccess():
			acknowledgedPutCount++
		case e.Schedule == nil:
		case e.Operation == operationGetSchedule && e.Schedule.State == expected.State && e.Schedule.IsHeld == expected.IsHeld:
			r.addEvidence(promiseReceipt, evidence)
		case e.Operation == operationGetSchedule:
			r.addViolation(promiseReceipt, "%s: the schedule is %+v, expected %+v after %s", e, *e.Schedule, expected, user.prevention)
		case e.Operation != operationListHeldVersions || acknowledgedPutCount < 2 || (restoredAt != 0 && e.Start > restoredAt):
		case slices.Contains(e.Schedule.Versions, heldVersion{commonDigest}):
			r.addEvidence(promiseDurability, evidenceHeldVersions)
		default:
			r.addViolation(promiseDurability, "%s: the held versions are %v, expected %s", e, e.Schedule.Versions, commonDigest)
		}
	}
}
