package schedule

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

func TestDueTime(t *testing.T) {
	now, hour := AgreedTime{PassedMillis: 100, UpcomingMillis: 200}, time.Hour.Milliseconds()
	for _, test := range []struct {
		minimumDelay  int64
		timing        Timing
		now           AgreedTime
		expected      int64
		expectedError error
	}{
		{},
		{timing: Timing{NotBeforeMillis: 100}, now: now},
		{timing: Timing{NotBeforeMillis: 101}, now: now, expected: 101},
		{minimumDelay: hour, timing: Timing{NotBeforeMillis: 1}, now: now, expected: 200 + hour},
		{minimumDelay: hour, timing: Timing{NotBeforeMillis: 2 * hour}, now: now, expected: 2 * hour},
		{minimumDelay: hour, timing: Timing{Closure: 1}, now: now, expected: 200 + 8*hour},
		{minimumDelay: 9 * hour, timing: Timing{Closure: 1}, now: now, expected: 200 + 9*hour},
		{minimumDelay: hour, expectedError: wire.ErrStale},
		{timing: Timing{NotBeforeMillis: 201 + MaxDelay.Milliseconds()}, now: now, expectedError: wire.ErrInvalid},
	} {
		if actual, err := (Policy{MinimumDelayMillis: test.minimumDelay}).GetDueMillis(test.timing, test.now); actual != test.expected || !errors.Is(err, test.expectedError) {
			t.Errorf("%+v: due at %d, error %v", test, actual, err)
		}
	}
}

func TestReductionWaitsForTheOldDelay(t *testing.T) {
	var policy Policy
	for index, step := range []struct {
		delay, now int64
		expected   Policy
	}{
		{50, 100, Policy{MinimumDelayMillis: 50}},
		{10, 200, Policy{MinimumDelayMillis: 50, ReducedDelayMillis: 10, ReductionAtMillis: 250}},
		{10, 240, Policy{MinimumDelayMillis: 50, ReducedDelayMillis: 10, ReductionAtMillis: 250}},
		{0, 245, Policy{MinimumDelayMillis: 50, ReductionAtMillis: 295}},
		{50, 246, Policy{MinimumDelayMillis: 50}},
	} {
		previous := policy
		isChanged, err := policy.SetMinimumDelay(step.delay, AgreedTime{UpcomingMillis: step.now})
		if err != nil || policy != step.expected || isChanged != (previous != policy) {
			t.Fatalf("step %d: policy = %+v, changed = %t, error = %v, expected %+v", index, policy, isChanged, err, step.expected)
		}
		if reductionAt := policy.ReductionAtMillis; policy.IsReductionDue(AgreedTime{PassedMillis: reductionAt - 1, UpcomingMillis: 1000}) ||
			policy.IsReductionDue(AgreedTime{PassedMillis: reductionAt}) != (reductionAt != 0) {
			t.Fatalf("step %d: the reduction of %+v is due at another time", index, policy)
		}
	}
}

func TestRecordSurvivesEncodingAndRefusesTruncation(t *testing.T) {
	var record Record
	record.AddRequest(Request{AccessKeyID: "a", RequestedAtMillis: 1, DueAtMillis: 20})
	record.AddRequest(Request{AccessKeyID: "b", RequestedAtMillis: 2, DueAtMillis: 10, Closure: 7})
	record.CancelRequests(RequestSelector{AccessKeyID: "b"}, 3, wire.ClusterVersion3)
	record.ChangeHold(true, wire.StorageID{4}, 5, 6)
	record.ChangeHold(false, wire.StorageID{4}, 8, 9)
	if record.GetStartMillis() != 20 || record.IsClosed() || record.CancelledClosure != 7 {
		t.Fatalf("record = %+v, expected only the request that is due at 20", record)
	}
	encoded := record.AppendTo(nil)
	if decoded, err := DecodeRecord(encoded); err != nil || !reflect.DeepEqual(decoded, record) {
		t.Fatalf("decoded %+v, %v, expected %+v", decoded, err, record)
	}
	for length := range encoded {
		if _, err := DecodeRecord(encoded[:length]); !errors.Is(err, wire.ErrCorrupt) {
			t.Errorf("error for %d bytes = %v, expected %v", length, err, wire.ErrCorrupt)
		}
	}
	record.AddRequest(Request{AccessKeyID: "b", RequestedAtMillis: 10, DueAtMillis: 30})
	for index, expected := range [][]string{{"b"}, {"b", "a"}} {
		record.CancelRequests(RequestSelector{AccessKeyID: expected[index]}, 11, wire.ClusterVersion4)
		decoded, err := DecodeRecord(record.AppendTo(nil))
		if err != nil || !slices.Equal(decoded.CancelledKeyIDs, expected) || fmt.Sprint(decoded.Requests) != fmt.Sprint(record.Requests) {
			t.Errorf("decoded %+v, %v, expected %+v with the cancelled keys %v", decoded, err, record, expected)
		}
	}
}

func TestRequestsBeyondTheReferenceLimitAreKeptWithoutOne(t *testing.T) {
	var record Record
	for index := range int64(2 * maxReferenceCount) {
		reference := events.Reference{Hash: []byte{byte(index)}, Ciphertext: []byte("ciphertext")}
		record.AddRequest(Request{AccessKeyID: "a", RequestedAtMillis: 1, DueAtMillis: 100 - index, Reference: reference})
	}
	record.CancelRequests(RequestSelector{HasReference: true, ReferenceHash: []byte{3}}, 2, wire.ClusterVersion5)
	if len(record.Requests) != maxReferenceCount || record.GetDueMillis() != 101-2*maxReferenceCount || len(record.CancelledRequests) != 1 {
		t.Fatalf("record = %+v, expected %d requests, the last due time and one cancellation", record, maxReferenceCount)
	}
	if _, err := record.SetHold(HoldChange{Reference: events.Reference{Hash: []byte{1}}, AtMillis: 3, Position: 4}); err != nil {
		t.Fatal(err)
	}
	if decoded, err := DecodeRecord(record.AppendTo(nil)); err != nil || !reflect.DeepEqual(decoded, record) {
		t.Errorf("decoded %+v, %v, expected %+v", decoded, err, record)
	}
}
