package sim

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

func TestBareMajorityHasAClusterTimeAfterARestartOnlyIfItsClocksAreClose(t *testing.T) {
	t.Run("15 s ahead", func(t *testing.T) { checkRestartWithOffset(t, 15*time.Second, true) })
	t.Run("10 minutes behind", func(t *testing.T) { checkRestartWithOffset(t, -10*time.Minute, false) })
}

func checkRestartWithOffset(t *testing.T, offset time.Duration, expectsClusterTime bool) {
	runScenario(t, func(s *simulator) {
		for _, n := range s.nodes {
			n.wallOffset = 0
		}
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
		s.runUntil("the leader serves, with a cluster time if one is expected", func() bool {
			leader := s.findLeader()
			if leader == nil || !leader.logic.IsServing() {
				return false
			}
			s.checkLeaderClusterTime(leader.logic)
			return !expectsClusterTime || !leader.logic.GetClusterTime().IsZero()
		})
	})
}

// checkLeaderClusterTime fails if the leader has a cluster time that differs from that of a majority.
func (s *simulator) checkLeaderClusterTime(leader *driver.Term) {
	if actual, expected := leader.GetClusterTime(), s.getMajorityTime(); !actual.IsZero() && actual.Sub(expected).Abs() > 5*time.Second {
		failSimulation(errBroken, "the cluster time = %s, expected %s", actual, expected)
	}
}
