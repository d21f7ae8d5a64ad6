package keyservice

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestOnlyAMajorityOfClocksLowersTheSigningTime(t *testing.T) {
	const day = 24 * time.Hour
	view := &state.View{Control: &state.Control{}}
	for index := range 5 {
		view.Members = append(view.Members, state.Member{Node: wire.NodeID(index)})
	}
	for name, test := range map[string]struct {
		peerOffsets               []time.Duration
		ownOffset, expectedOffset time.Duration
	}{
		"two clocks ahead":         {[]time.Duration{0, day, 0, 0}, day, 0},
		"two peers behind":         {[]time.Duration{-day, 0, -day, 0}, 0, 0},
		"only two peers known":     {[]time.Duration{-day, -day}, 0, 0},
		"own clock behind":         {[]time.Duration{0, 0, 0, 0}, -day, -day},
		"one ahead and one behind": {[]time.Duration{-day, 0, 0}, day, 0},
	} {
		var table peerClockTable
		now := time.Now()
		for index, offset := range test.peerOffsets {
			table.RecordTime(wire.NodeID(index), now.Add(offset).UnixMilli(), systemScheduler{}.GetMonotonicTime())
		}
		if offset := table.limitTime(view, now.Add(test.ownOffset)).Sub(now).Round(time.Hour); offset != test.expectedOffset {
			t.Errorf("%s: offset = %s, expected %s", name, offset, test.expectedOffset)
		}
	}
}
