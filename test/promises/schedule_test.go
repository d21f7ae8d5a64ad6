package main

import (
	"testing"
	"time"
)

func TestScheduleHistories(t *testing.T) {
	const afterDueTime = int64(time.Minute)
	newReply := func(kind operation, start int64, reply scheduleReply) *exchange {
		return &exchange{Operation: kind, Start: start, End: start + 1, Status: 200, Schedule: &reply}
	}
	newRefusal := func(start int64) *exchange {
		return &exchange{Operation: operationGet, Start: start, End: start + 1, Status: 410, Code: "UserErased"}
	}
	newFinalState := func(reply scheduleReply) *exchange { return newReply(operationGetSchedule, afterDueTime, reply) }
	newVersionList := func(versions ...heldVersion) *exchange {
		return newReply(operationListHeldVersions, afterDueTime, scheduleReply{Versions: versions})
	}
	cancelled, held, pending := scheduleReply{State: "cancelled"}, scheduleReply{State: "held", IsHeld: true}, scheduleReply{State: "pending"}
	cancellation, hold := newReply(operationCancel, 20, cancelled), newReply(operationHold, 20, held)
	put := &exchange{Operation: operationPut, Status: 200}
	for _, test := range []struct {
		name      string
		isValid   bool
		exchanges []*exchange // after a scheduled request at time 10
	}{
		{"erasure when due", true, []*exchange{newRefusal(afterDueTime)}},
		{"late cancellation", true, []*exchange{newReply(operationCancel, 20, pending), newRefusal(afterDueTime)}},
		{"cancellation", true, []*exchange{cancellation, newFinalState(cancelled)}},
		{"hold", true, []*exchange{put, hold, put, newFinalState(held), newVersionList(heldVersion{"a"})}},
		{"erasure after a release", true, []*exchange{hold, newReply(operationRelease, 30, pending), newRefusal(afterDueTime)}},
		{"erasure before a release", false, []*exchange{hold, newRefusal(afterDueTime), newReply(operationRelease, 2*afterDueTime, pending)}},
		{"early erasure", false, []*exchange{newRefusal(30)}},
		{"erasure after a cancellation", false, []*exchange{cancellation, newRefusal(afterDueTime)}},
		{"erasure during a hold", false, []*exchange{hold, newRefusal(afterDueTime)}},
		{"lost cancellation", false, []*exchange{cancellation, newFinalState(scheduleReply{State: "scheduled"})}},
		{"lost request of a held user", false, []*exchange{hold, newFinalState(scheduleReply{State: "not_requested", IsHeld: true})}},
		{"lost held version", false, []*exchange{put, hold, put, newVersionList()}},
	} {
		history := record{Exchanges: append(test.exchanges, newReply(operationSchedule, 10, scheduleReply{State: "scheduled"}))}
		result, user := newReport(), history.groupByUser()[""]
		for _, e := range user.exchanges {
			result.checkReply(user, e)
		}
		result.checkPrevention(user, "a", 0)
		if isValid := result.getError() == nil; isValid != test.isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", test.name, isValid, test.isValid, result)
		}
	}
}

func TestDueErasureNeedsAReceipt(t *testing.T) {
	result := newReport()
	result.checkDueErasure(&userHistory{exchanges: []*exchange{{Operation: operationSchedule, Status: 202}}, receiptSeenAt: never})
	requireViolations(t, result, promiseReceipt)
}

func TestSuspensionHistories(t *testing.T) {
	newExchange := func(kind operation, start int64, status int) *exchange {
		return &exchange{Operation: kind, Start: start, End: start + 5, Status: status, Code: map[int]string{403: "UserSuspended"}[status]}
	}
	for _, test := range []struct {
		start   int64 // of a read around a suspension at time 10 and its cancellation at time 30
		status  int
		isValid bool
	}{{1, 200, true}, {1, 403, false}, {12, 200, true}, {12, 403, true}, {20, 200, false}, {20, 403, true}, {20, 503, true}, {40, 200, true}, {40, 403, false}} {
		result := newReport()
		result.checkSuspension(&userHistory{exchanges: []*exchange{
			newExchange(operationSuspend, 10, 202), newExchange(operationCancel, 30, 200), newExchange(operationGet, test.start, test.status),
		}})
		if isValid := result.getError() == nil; isValid != test.isValid {
			t.Errorf("%+v: valid = %t\n%s", test, isValid, result)
		}
	}
}
