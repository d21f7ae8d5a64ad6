package multiraft

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

func TestHandoverBackoffGrowsOnlyWhileDifferentLeadersRecover(t *testing.T) {
	const group, successor = 1, 9
	var backoffs handoverBackoffs
	now := time.Now()
	for index, step := range []struct {
		idleDuration  time.Duration
		leader        wire.NodeID
		recoveryDelay time.Duration
		// expected is how long after the departure of leader its successor keeps the group.
		expected time.Duration
	}{
		{0, 1, time.Minute, 0},
		{0, 1, time.Second, 30 * time.Second},
		{0, 1, time.Second, 30 * time.Second},
		{time.Minute, 2, time.Second, 2 * time.Minute},
		{0, 3, time.Minute, recoveryWindow + time.Second},
		{0, 3, recoveryWindow, 8 * time.Minute},
		{0, 1, time.Second, 10 * time.Minute},
		{backoffResetDuration + time.Second, 2, time.Second, 30 * time.Second},
	} {
		now = now.Add(step.idleDuration)
		departedAt := now
		getReport := func(wire.NodeID) peerhealth.Report {
			return peerhealth.Report{Slowness: peerhealth.SlowForPeers, IsRecovering: now.Sub(departedAt) >= step.recoveryDelay}
		}
		backoffs.recordDeparture(group, step.leader, 0, now)
		var actual time.Duration
		for now.Sub(departedAt) <= max(actual, recoveryWindow+time.Second) {
			backoffs.updateBackoffs(getReport, now)
			if backoffs.isPostponed(group, successor, 0, now) {
				actual = now.Sub(departedAt) + time.Second
			}
			if now.Sub(departedAt) == step.recoveryDelay && backoffs.isPostponed(group, step.leader, 0, now) {
				t.Errorf("step %d: the leader that has recovered would keep the group, expected it to hand over again", index)
			}
			now = now.Add(time.Second)
		}
		if actual != step.expected {
			t.Errorf("step %d: backoff = %s, expected %s", index, actual, step.expected)
		}
	}
	backoffs.updateBackoffs(nil, now.Add(backoffResetDuration))
	if len(backoffs.groups) > 0 {
		t.Errorf("groups = %v after backoffResetDuration, expected none", backoffs.groups)
	}
}
