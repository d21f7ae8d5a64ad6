package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	// suspensionDelay keeps the erasure of a suspended user from starting during a run.
	suspensionDelay          = 365 * 24 * time.Hour
	suspensionClusterVersion = 3

	evidenceSuspendedRequests = "requests of a suspended user, refused with 403"
)

func (e *exchange) isSuspended() bool {
	return e.Status == http.StatusForbidden && e.Code == "UserSuspended"
}

// suspendUser suspends a user whose key the gateways have cached, and may cancel that again.
func (w *workload) suspendUser(ctx context.Context, c *client, probes *sync.WaitGroup) {
	if !w.canSuspend.Load() {
		return
	}
	u, name := w.newUser(), formatObjectName(w.history.Marker, 1)
	probeGateways := func() {
		for _, other := range w.clients {
			probes.Go(func() { other.sendRequest(ctx, operationGet, u.id, name, nil) })
			probes.Go(func() { other.sendRequest(ctx, operationPut, u.id, name, generateText(w.history.Marker, 1)) })
		}
		time.Sleep(waveInterval / 2)
	}
	c.retryRequest(ctx, operationCreate, u.id, "")
	probeGateways()
	isUnambiguous := c.sendRequest(ctx, operationSuspend, u.id, "", nil).isSuccess()
	if !isUnambiguous {
		c.retryRequest(ctx, operationSuspend, u.id, "")
	}
	probeGateways()
	if isUnambiguous && rand.N(2) == 0 {
		c.retryRequest(ctx, operationCancel, u.id, "")
		probeGateways()
	}
}

func (r *report) checkSuspension(user *userHistory) {
	sentAt, acknowledgedAt := user.getRequestTimes(operationSuspend)
	cancellationSentAt, cancelledAt := user.getRequestTimes(operationCancel)
	for _, e := range user.exchanges {
		mustBeRefused := e.Start > acknowledgedAt && e.End < cancellationSentAt
		mustBeServed := e.End < sentAt || e.Start > cancelledAt
		switch {
		case !e.isS3Request() || !e.isDefinite():
		case mustBeRefused && !e.isSuspended():
			r.addViolation(promiseSuspension, "%s: the suspension was acknowledged at %d", e, acknowledgedAt)
		case mustBeServed && e.isSuspended():
			r.addViolation(promiseSuspension, "%s: the user was not suspended", e)
		case mustBeRefused:
			r.addEvidence(promiseSuspension, evidenceSuspendedRequests)
		case e.Start > cancelledAt && sentAt != never:
			r.addEvidence(promiseSuspension, "requests served after the cancellation")
		}
	}
}

// getRequestTimes returns when a request of kind was first sent and first acknowledged, or never.
func (u *userHistory) getRequestTimes(kind operation) (sentAt, acknowledgedAt int64) {
	sentAt, acknowledgedAt = never, never
	for _, e := range u.exchanges {
		if e.Operation == kind {
			sentAt = min(sentAt, e.Start)
			if e.isSuccess() {
				acknowledgedAt = min(acknowledgedAt, e.End)
			}
		}
	}
	return sentAt, acknowledgedAt
}
