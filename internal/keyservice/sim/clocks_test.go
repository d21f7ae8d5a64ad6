package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// checkLeaderTimes fails if a time that the leader would use differs from that of a majority.
func (s *simulator) checkLeaderTimes(leader *driver.Term) {
	const tolerance = 5 * time.Second
	requireMajorityTime := func(name string, actual time.Time) {
		if expected := s.getMajorityTime(); actual.Sub(expected).Abs() > tolerance {
			failSimulation(errBroken, "%s = %s, expected %s", name, actual, expected)
		}
	}
	s.checkLeaderClusterTime(leader)
	immediate := requireValue(leader.BuildCommand(driver.Request{}, nil))
	requireMajorityTime("the time of a request", time.UnixMilli(immediate.RequestedAtMillis))
	terms := state.RequestTerms{Origin: state.OriginCaller, Timing: schedule.Timing{Closure: 1}}
	if delayed, err := leader.BuildCommand(driver.Request{RequestTerms: terms}, nil); !errors.Is(err, wire.ErrUnavailable) {
		requireNoError(err)
		requireMajorityTime("the start of a delay", time.UnixMilli(delayed.Terms.Now.UpcomingMillis))
	}
}

func TestOneWrongClockInANewBareMajorityDecidesNoTime(t *testing.T) {
	for _, offset := range []time.Duration{-72 * time.Hour, -10 * time.Minute, 480 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) { checkElectionWithWrongClock(t, offset) })
	}
}

func checkElectionWithWrongClock(t *testing.T, offset time.Duration) {
	runScenario(t, func(s *simulator) {
		s.resetClocks()
		erased := s.startWithUsers()
		s.runFor(2 * time.Second)
		followers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.getTerm() != nil })
		followers[0].wallOffset = offset
		s.runFor(2 * time.Second)
		for _, n := range s.nodes {
			if !slices.Contains(followers[:len(s.nodes)/2+1], n) {
				n.crashProcess(time.Hour)
			}
		}
		erased.isErasureRequested = true
		s.runUntil("the new leader has the cluster time and acknowledges the erasure", func() bool {
			leader := s.findLeader()
			if leader == nil || !leader.logic.IsServing() {
				return false
			}
			s.checkLeaderTimes(leader.logic)
			return erased.erasureSequence != 0 && !leader.logic.GetClusterInterval().Estimate.IsZero()
		})
	})
}

func TestBackdatedErasureSkipsNoFence(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		partition := erased.storageID.Partition(partitionCount)
		s.storage.downUntil[partition] = permanentOutage
		for index, n := range s.nodes {
			if n.wallOffset = 0; index > len(s.nodes)/2 {
				n.crashProcess(time.Minute)
			} else {
				n.crashProcess(time.Second)
			}
		}
		s.nodes[0].wallOffset = -72 * time.Hour
		s.runFor(10 * time.Second)
		erased.isErasureRequested = true
		s.runUntil("the request is acknowledged", func() bool { return erased.erasureSequence != 0 })
		s.nodes[0].wallOffset = 0
		s.crashEveryNode()
		s.runFor(time.Minute) // The oracle refuses a receipt without a fence.
		s.storage.downUntil[partition] = 0
		s.waitUntilSettled()
	})
}
