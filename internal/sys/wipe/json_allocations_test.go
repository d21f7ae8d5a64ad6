package wipe

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"
)

// Under keymem.Protect each allocation costs a record in the collector, so a large response must need few.
func TestMarshalJSONAllocatesNothingForEachElement(t *testing.T) {
	type request struct {
		Reference   string        `json:"reference,omitempty"`
		RequestedAt time.Time     `json:"requested_at,omitzero"`
		Delay       time.Duration `json:"delay"`
		Position    uint64
		Suspends    bool
	}
	requests := slices.Repeat([]request{{"case", time.Unix(1e9, 5).UTC(), -time.Hour, 7, true}, {}}, 5000)
	expected, _ := json.Marshal(requests)
	allocationCount := testing.AllocsPerRun(3, func() {
		if actual, err := MarshalJSON(requests); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("MarshalJSON = %.200s, %v; expected %.200s", actual, err, expected)
		}
	})
	if allocationCount > 100 {
		t.Errorf("%d elements took %v allocations, expected at most 100", len(requests), allocationCount)
	}
}
