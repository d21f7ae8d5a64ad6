package peerhealth

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestSaturatedGatewayIsUnreadyOnlyAfterLastingEvidenceOfOneKind(t *testing.T) {
	type phase struct {
		quality  pathQuality
		duration time.Duration
	}
	repeatPhases := func(count int, phases ...phase) (result []phase) {
		for range count {
			result = append(result, phases...)
		}
		return result
	}
	normal, delayed := pathQuality{}, pathQuality{delay: time.Second}
	stalling, noisy := pathQuality{stallCount: minSaturatedStallCount}, pathQuality{stallCount: minGatewayStallCount}
	for name, test := range map[string]struct {
		phases    []phase
		isUnready bool
	}{
		"lasting delay":           {[]phase{{delayed, 3100 * time.Millisecond}}, true},
		"delay with short gaps":   {repeatPhases(4, phase{delayed, time.Second}, phase{normal, 2 * roundDuration}), true},
		"lasting stalls":          {[]phase{{stalling, 6100 * time.Millisecond}}, true},
		"late round after stalls": {[]phase{{stalling, 4 * time.Second}, {delayed, roundDuration}}, false},
		"isolated late rounds":    {repeatPhases(15, phase{delayed, roundDuration}, phase{normal, 3 * roundDuration}), false},
		"two series of stalls":    {repeatPhases(2, phase{stalling, 4 * time.Second}, phase{normal, roundDuration}), false},
		"low stall count":         {[]phase{{noisy, time.Minute}}, false},
	} {
		m := NewMonitor(MonitorConfig{Role: wire.RoleGateway})
		summary := connectivity{{isSaturated: true}, {isSaturated: true}}
		now, reason := time.Now(), ""
		for _, current := range test.phases {
			for _, role := range gatewayTargetRoles {
				m.groups[role] = &probeGroup{answeredDelay: current.quality.delay, summaries: []connectivity{summary}, latestSummary: &summary}
			}
			for end := now.Add(current.duration); now.Before(end); now = now.Add(roundDuration) {
				result := m.compareGatewaysLocked(connectivity{current.quality, current.quality})
				reason = m.readiness.update(result, gatewayCounts{totalCount: 3}, now)
			}
		}
		if isUnready := reason != ""; isUnready != test.isUnready {
			t.Errorf("%s: isUnready = %t with reason %q, expected %t", name, isUnready, reason, test.isUnready)
		}
	}
}
