package sim

import (
	"testing"
	"time"
)

func TestBareMajorityWithSkewedClocksHasAClusterTimeAfterARestart(t *testing.T) {
	runScenario(t, func(s *simulator) {
		for _, n := range s.nodes {
			n.wallOffset = 0
		}
		s.startWithUsers()
		s.nodes[0].wallOffset = 15 * time.Second
		for index, n := range s.nodes {
			if index <= len(s.nodes)/2 {
				n.crashProcess(time.Second)
			} else {
				n.crashProcess(24 * time.Hour)
			}
		}
		s.runUntil("the leader has the cluster time", func() bool {
			leader := s.findLeader()
			return leader != nil && leader.logic.IsServing() && !leader.logic.GetClusterTime().IsZero()
		})
	})
}
