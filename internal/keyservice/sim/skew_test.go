package sim

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

func TestBareMajorityHasTheClusterTimeAfterARestart(t *testing.T) {
	for _, offset := range []time.Duration{15 * time.Second, -10 * time.Minute, -72 * time.Hour, 72 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) { checkRestartWithOffset(t, offset) })
	}
}

// resetClocks gives every key node and gateway the right time.
func (s *simulator) resetClocks() {
	for _, n := range s.nodes {
		n.wallOffset = 0
	}
	for _, g := range s.gateways {
		g.wallOffset = 0
	}
}

func checkRestartWithOffset(t *testing.T, offset time.Duration) {
	runScenario(t, func(s *simulator) {
		s.resetClocks()
		s.startWithUsers()
		s.nodes[0].wallOffset = offset
		for index, n := range s.nodes {
			if index <= len(s.nodes)/2 {
				n.crashProcess(time.Second)
			} else {
				n.crashProcess(24 * time.Hour)
			}
		}
		s.runFor(20 * time.Second)
		s.waitForClusterTime()
	})
}

func TestClusterTimeFollowsTheCorrectionOfAMajority(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.resetClocks()
		s.startWithUsers()
		majority := s.nodes[:len(s.nodes)/2+1]
		for _, n := range majority {
			n.wallOffset = 72 * time.Hour
		}
		s.runFor(5 * time.Second)
		for _, n := range s.nodes[len(majority):] {
			n.crashProcess(24 * time.Hour)
		}
		majority[0].wallOffset = 0
		s.runFor(10 * time.Second)
		s.waitForClusterTime()
	})
}

func (s *simulator) waitForClusterTime() {
	s.runUntil("the leader serves with an estimate of the cluster time", func() bool {
		leader := s.findLeader()
		if leader == nil || !leader.logic.IsServing() {
			return false
		}
		s.checkLeaderClusterTime(leader.logic)
		return !leader.logic.GetClusterInterval().Estimate.IsZero()
	})
}

// checkLeaderClusterTime fails if the leader's bounds exclude the time of a majority, or its estimate differs from that.
func (s *simulator) checkLeaderClusterTime(leader *driver.Term) {
	const tolerance = 5 * time.Second
	actual, expected := leader.GetClusterInterval(), s.getMajorityTime()
	hasWrongBounds := !actual.IsZero() && actual.Clamp(expected).Sub(expected).Abs() > tolerance
	if hasWrongBounds || !actual.Estimate.IsZero() && actual.Estimate.Sub(expected).Abs() > tolerance {
		failSimulation(errBroken, "the cluster time = %+v, expected %s", actual, expected)
	}
}
