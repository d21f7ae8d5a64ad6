package engine

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEarlierDatesCoverEveryDateThatTheTimeHasNotReachedAgain(t *testing.T) {
	const start, hour = 1_000_000, 3600
	for _, test := range []struct {
		name string
		// seconds holds the time of each batch, and first and last the expected range, all relative to start.
		seconds     []int64
		first, last int64
	}{
		{"jump and correction", []int64{0, hour, hour + 5, 6}, hour, hour + 5},
		{"first batch ahead", []int64{hour, 1}, hour, hour},
		{"idle time after the jump", []int64{0, hour, hour + 100, 101}, hour, hour + 100},
		{"idle time before the jump", []int64{0, 9 * hour, 20 * hour, 21 * hour, 10 * hour}, 20 * hour, 21 * hour},
		{"correction to before the jump", []int64{0, 10, hour, 5}, 5, hour},
		{"correction to after the jump", []int64{0, 100, 150, 200, 120}, 120, 200},
		{"second step back", []int64{0, hour, 10, 20, 15}, 15, hour},
		{"late batch of the wrong clocks", []int64{0, hour, 10, hour + 1, 11}, hour, hour + 1},
		{"second jump", []int64{0, hour, 10, 3 * hour, 20}, 20, 3 * hour},
	} {
		state := newState(placement.Descriptor{})
		for index, second := range test.seconds {
			state.AdvanceTime((start+second)*secondMillis, uint64(index+1))
			state = testutil.RequireValue(decodeState(state.encode(nil), placement.Descriptor{}))
		}
		expected := storageapi.DateRange{First: start + test.first, Last: start + test.last}
		if actual := state.GetEarlierDates(state.TimeMillis); actual != expected {
			t.Errorf("%s: EarlierDates = %v, expected %v", test.name, actual, expected)
		}
	}
}
