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

// simulateRecurringFault gives fault to each of faultyCount among 48 gateways whenever it is ready, for 10 minutes.
// The faults begin a second apart.
func simulateRecurringFault(fault pathQuality, faultyCount int) (removalCount, maxUnreadyCount int) {
	const gatewayCount, duration = 48, 10 * time.Minute
	monitors, now := make([]*Monitor, faultyCount), time.Now()
	for index := range monitors {
		monitors[index] = NewMonitor(MonitorConfig{Role: wire.RoleGateway})
		for _, role := range gatewayTargetRoles {
			monitors[index].groups[role] = &probeGroup{summaries: []connectivity{{}}, latestSummary: new(connectivity)}
		}
	}
	for startedAt := now; now.Sub(startedAt) < duration; now = now.Add(roundDuration) {
		counts, unreadyCount := gatewayCounts{totalCount: gatewayCount}, 0
		for _, m := range monitors {
			if m.readiness.getState(now) != gatewayReady {
				counts.absentCount++
			}
		}
		for index, m := range monitors {
			wasReady := !m.readiness.hold.isHeld(now)
			var quality pathQuality
			if wasReady && now.Sub(startedAt) >= time.Duration(index)*time.Second {
				quality = fault
			}
			m.groups[wire.RoleStorage].answeredDelay = quality.delay
			if m.readiness.update(m.compareGatewaysLocked(connectivity{quality}), counts, now) == "" {
				continue
			}
			unreadyCount++
			if wasReady {
				removalCount++
			}
		}
		maxUnreadyCount = max(maxUnreadyCount, unreadyCount)
	}
	return removalCount, maxUnreadyCount
}

func TestRecurringGatewayFaultsChangeReadinessRarely(t *testing.T) {
	stalling, delayed := pathQuality{stallCount: minGatewayStallCount}, pathQuality{delay: time.Second}
	for name, test := range map[string]struct {
		fault                                              pathQuality
		faultyCount, expectedUnreadyCount, maxRemovalCount int
	}{
		"a fifth of the gateways stall": {stalling, 10, 4, 44},
		"one gateway stalls":            {stalling, 1, 1, 11},
		"a zone is delayed":             {delayed, 16, 16, 500},
	} {
		removalCount, maxUnreadyCount := simulateRecurringFault(test.fault, test.faultyCount)
		t.Logf("%s: %d removals", name, removalCount)
		if maxUnreadyCount != test.expectedUnreadyCount || removalCount > test.maxRemovalCount {
			t.Errorf("%s: %d removals and up to %d unready gateways, expected at most %d removals and %d unready gateways",
				name, removalCount, maxUnreadyCount, test.maxRemovalCount, test.expectedUnreadyCount)
		}
	}
}
