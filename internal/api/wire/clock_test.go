package wire

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDelayedReplyDoesNotSetTheRemoteClockBack(t *testing.T) {
	for name, test := range map[string]struct{ roundTrip, reportedOffset, expectedOffset time.Duration }{
		"delayed reply":              {4 * time.Second, -4 * time.Second, 0},
		"step back":                  {time.Millisecond, -4 * time.Second, -4 * time.Second},
		"step back in a slow reply":  {4 * time.Second, -time.Minute, -time.Minute},
		"step ahead in a slow reply": {4 * time.Second, time.Second, time.Second},
		"drift":                      {20 * time.Millisecond, -time.Millisecond, -time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock RemoteClock
			requestedAt := time.Now()
			clock.SetTime(requestedAt, requestedAt)
			time.Sleep(test.roundTrip)
			clock.SetTime(time.Now().Add(test.reportedOffset), requestedAt)
			if offset := time.Until(clock.GetTime()); offset != test.expectedOffset {
				t.Errorf("%s: offset = %v, expected %v", name, offset, test.expectedOffset)
			}
		})
	}
}
