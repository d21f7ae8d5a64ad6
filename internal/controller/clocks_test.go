package controller

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/clustertime"
)

func TestHalfOfTheGatewaysConfirmTheClusterTime(t *testing.T) {
	agreeing, skewed := lastHeartbeat{}, lastHeartbeat{Heartbeat: placement.Heartbeat{ClockOffsetSeconds: -1200}}
	unready := lastHeartbeat{Heartbeat: placement.Heartbeat{IsUnready: true}}
	for name, test := range map[string]struct {
		gateways []lastHeartbeat
		expected bool
	}{
		"no gateway":           {nil, false},
		"the only one differs": {[]lastHeartbeat{skewed}, false},
		"one of two differs":   {[]lastHeartbeat{skewed, agreeing}, true},
		"two of three differ":  {[]lastHeartbeat{skewed, skewed, agreeing}, false},
		"the other is unready": {[]lastHeartbeat{skewed, unready}, false},
	} {
		if actual := confirmsClusterTime(test.gateways); actual != test.expected {
			t.Errorf("%s: confirmsClusterTime = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestPruningUsesTheLowerBoundOfAWideInterval(t *testing.T) {
	l, now := &leader{Controller: new(Controller)}, time.Now()
	estimate := now.Add(72 * time.Hour)
	l.clusterClock.SetInterval(clustertime.Interval{Earliest: now, Estimate: estimate, Latest: estimate}, now)
	if actual := l.limitPruningTime(estimate); actual.Sub(now).Abs() > time.Hour {
		t.Errorf("limitPruningTime = %s, expected the lower bound %s", actual, now)
	}
}
