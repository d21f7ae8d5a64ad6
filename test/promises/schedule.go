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
// hold, which is never released. If either is acknowledged, the user counts as live,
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
		c.retryRequest(ctx, operationHold, u.id, "")
		c.sendRequest(ctx, operationPut, u.id, formatObjectName(w.history.Marker, 1), generateBody(w.history.Marker))
	}
}

func buildScheduleBody(e *exchange) []byte {
	if e.Operation != operationSchedule {
		return fmt.Appendf(nil, `{"users": [%q]}`, e.User)
	}
	return fmt.Appendf(nil, `{"users": [%q], "not_before": %q}`, e.User, time.Unix(0, e.Start).Add(scheduleDelay).UTC().Format(time.RFC3339Nano))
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
