package history

import (
	"cmp"
	"slices"
	"time"
)

// clockTolerance covers rounding to milliseconds and adjustments of the wall clock.
const clockTolerance = 50 * time.Millisecond

// The states of an erasure that the checks tell apart.
const (
	statePending   = "pending"
	stateComplete  = "complete"
	stateCancelled = "cancelled"
)

func isScheduleCall(operation *Operation) bool {
	return slices.Contains([]Kind{ScheduleErasure, CancelErasure, SetHold, ReleaseHold}, operation.Kind)
}

// HasStarted reports whether the reply shows that the user's erasure has started.
func (r *Reply) HasStarted() bool {
	return r.Status == Erased || r.Receipt != "" || r.State == statePending || r.State == stateComplete
}

// race holds the first operation that proves each fact about a scheduled erasure, or nil.
type race struct {
	schedule, cancellation, hold, start *Operation
	// dueAt is the earliest time that was requested, and releasedAt when the first release was sent.
	dueAt, releasedAt time.Duration
	// A request without an answer may take effect after a later one.
	hasUnansweredSchedule, hasUnansweredCancellation bool
}

func findRace(operations []*Operation) race {
	found := race{dueAt: never, releasedAt: never}
	for _, operation := range operations {
		reply := &operation.Reply
		if reply.HasStarted() {
			found.start = cmp.Or(found.start, operation)
		}
		switch {
		case reply.Status == NotSent:
		case operation.Kind == ScheduleErasure:
			found.dueAt = min(found.dueAt, operation.NotBefore)
			if found.hasUnansweredSchedule = found.hasUnansweredSchedule || reply.Status != OK; reply.Status == OK {
				found.schedule = cmp.Or(found.schedule, operation)
			}
		case operation.Kind == CancelErasure && reply.State == stateCancelled:
			found.cancellation = cmp.Or(found.cancellation, operation)
		case operation.Kind == CancelErasure && reply.Status != OK:
			found.hasUnansweredCancellation = true
		case operation.Kind == SetHold && reply.IsHeld:
			found.hold = cmp.Or(found.hold, operation)
		case operation.Kind == ReleaseHold:
			found.releasedAt = min(found.releasedAt, operation.Start)
		}
	}
	return found
}

// checkRace takes the operations of one user in the order of their End. The user has at
// most one erasure, which is scheduled before it is cancelled or held.
func (c *checker) checkRace(operations []*Operation) {
	found := findRace(operations)
	for _, operation := range operations {
		hasOutcome := operation.Reply.HasStarted() || operation.Reply.State == stateCancelled || operation.Reply.IsHeld
		if (operation.Kind == CancelErasure || operation.Kind == SetHold) && operation.Reply.Status == OK && !hasOutcome {
			c.addViolation(RuleRaceOutcome, "it neither took effect nor came too late", operation)
		}
	}
	switch {
	case found.dueAt == never, found.start == nil && !c.isComplete:
	case found.start == nil:
		if found.schedule != nil && found.cancellation == nil && !found.hasUnansweredCancellation && (found.hold == nil || found.releasedAt != never) {
			c.addViolation(RuleErasureDurable, "the scheduled erasure never started", found.schedule)
		}
	case found.start.End < found.dueAt-clockTolerance:
		c.addViolation(RuleNotEarly, "it was due at "+found.dueAt.String(), found.start)
	case found.cancellation != nil && !found.hasUnansweredSchedule:
		c.addViolation(RuleRaceOutcome, "the erasure was cancelled", found.cancellation, found.start)
	case found.hold != nil && found.start.End < found.releasedAt:
		c.addViolation(RuleRaceOutcome, "the user was held", found.hold, found.start)
	}
}
