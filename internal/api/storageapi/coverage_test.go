package storageapi

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func newTestAddress(user, object byte) ObjectAddress {
	return ObjectAddress{User: wire.StorageID{user}, Object: [ObjectIDBytes]byte{object}}
}

func newAddressSpans(address ObjectAddress) SpanSet { return SpanSet{{First: address, Last: address}} }

func TestCoverageHoldsForEachTermAndAddressByItself(t *testing.T) {
	merged, left, damaged := newTestAddress(1, 1), newTestAddress(1, 2), newTestAddress(2, 0)
	complete := Coverage{{Spans: NewRangeSpans(wire.Range{}), Vector: Vector{NewEntryStamp(0, 1, 10), NewEntryStamp(0, 3, 20)}}}
	coverage := complete.Subtract(newAddressSpans(left)).MarkInexact(newAddressSpans(damaged))
	for _, c := range []struct {
		address  ObjectAddress
		stamp    Stamp
		expected bool
	}{
		{merged, NewEntryStamp(0, 1, 10), true},
		{merged, NewEntryStamp(0, 1, 11), false},
		{merged, NewEntryStamp(0, 2, 11), false},
		{merged, NewEntryStamp(2, 3, 11), false},
		{left, NewEntryStamp(0, 1, 1), false},
		{damaged, NewEntryStamp(0, 1, 1), false},
	} {
		if actual := coverage.SelectAddress(c.address).Covers(c.stamp); actual != c.expected {
			t.Errorf("%+v: covered = %v", c, actual)
		}
	}
	if joined := coverage.Join(complete).Join(coverage); !reflect.DeepEqual(joined, complete) {
		t.Errorf("union = %+v, expected %+v", joined, complete)
	}
}

func TestStampsAndCoverageSurviveTheirEncodings(t *testing.T) {
	stamp := NewEntryStamp(1<<45, 7, 1<<47)
	for _, stamps := range []Stamps{{Write: stamp}, {Write: stamp, Tags: stamp, Restore: stamp, IsDerived: true, HasVersionID: true}, {IsVacated: true}} {
		decoder := wire.NewDecoder(stamps.Append(nil))
		if decoded := DecodeStamps(decoder); decoded != stamps || decoder.Finish() != nil {
			t.Errorf("decoded = %+v (error: %v), expected %+v", decoded, decoder.Finish(), stamps)
		}
	}
	coverage := NewLegacyCoverage(wire.Range{}, stamp, true, 2).MarkInexact(newAddressSpans(newTestAddress(1, 1)))
	var decoded Coverage
	encoded, err := json.Marshal(coverage)
	if err != nil || json.Unmarshal(encoded, &decoded) != nil || !reflect.DeepEqual(decoded, coverage) {
		t.Errorf("decoded = %+v (error: %v), expected %+v", decoded, err, coverage)
	}
}

func TestJoinBoundedKeepsEveryAddress(t *testing.T) {
	const maxCount = 8
	var spans SpanSet
	for index := range byte(200) {
		spans = spans.JoinBounded(newAddressSpans(newTestAddress(index*37%50, index)), maxCount)
	}
	for index := range byte(200) {
		if !spans.Overlaps(newAddressSpans(newTestAddress(index*37%50, index))[0]) || len(spans) > maxCount {
			t.Fatalf("%d spans lack address %d, or exceed %d", len(spans), index, maxCount)
		}
	}
}
