package clustertime

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDelayedReplyDoesNotSetTheFollowerBack(t *testing.T) {
	for name, test := range map[string]struct{ roundTrip, reportedOffset, expectedOffset time.Duration }{
		"delayed reply":              {4 * time.Second, -4 * time.Second, 0},
		"step back":                  {time.Millisecond, -4 * time.Second, -4 * time.Second},
		"step back in a slow reply":  {4 * time.Second, -time.Minute, -time.Minute},
		"step ahead in a slow reply": {4 * time.Second, time.Second, time.Second},
		"drift":                      {20 * time.Millisecond, -time.Millisecond, -time.Millisecond},
	} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			var clock Follower
			requestedAt := time.Now()
			clock.SetInterval(NewPoint(requestedAt), requestedAt)
			time.Sleep(test.roundTrip)
			clock.SetInterval(NewPoint(time.Now().Add(test.reportedOffset)), requestedAt)
			if offset := time.Until(clock.GetTime()); offset != test.expectedOffset {
				t.Errorf("%s: offset = %v, expected %v", name, offset, test.expectedOffset)
			}
		})
	}
}

func TestFollowerKeepsAnEstimateOnlyBetweenTheBounds(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var clock Follower
		for _, step := range []struct {
			name                                         string
			earliest, estimate, latest, expectedEstimate time.Duration
		}{
			{"first reading without an estimate", -day, none, 0, none},
			{"estimate", -day, 0, 0, 0},
			{"new key leader", -day, none, 0, 0},
			{"step of all clocks", day, none, 2 * day, none},
		} {
			clock.SetInterval(newInterval(time.Now(), step.earliest, step.estimate, step.latest), time.Now())
			time.Sleep(time.Hour)
			actual, expected := clock.GetInterval(), newInterval(time.Now(), step.earliest, step.expectedEstimate, step.latest)
			if !actual.Earliest.Equal(expected.Earliest) || !actual.Estimate.Equal(expected.Estimate) || !actual.Latest.Equal(expected.Latest) {
				t.Errorf("%s: interval = %+v, expected %+v", step.name, actual, expected)
			}
		}
	})
}
