package core

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A second round starts while the first is unanswered. The answers to the first
// must not confirm it, because they may predate its read.
func TestOverlappingReadRoundsAreConfirmedSeparately(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		s.commitCommand(10 * time.Second)
		s.checkConvergence()
		leader, followers := s.findLeader()
		var isAnswered [2]bool
		// The simulated failure detector may suspect the paused followers at once.
		isRefused := false
		sendRead := func(readIndex int) {
			leader.deliver(func(r *Replica) {
				r.Read([]ReadCallback{func(_ uint64, err error) {
					isAnswered[readIndex], isRefused = err == nil, isRefused || err != nil
				}})
			})
			s.runFor(2 * readRoundSpacing)
		}
		for _, follower := range followers {
			follower.pausedUntil = s.now + 10*readRoundSpacing
		}
		sendRead(0)
		for _, follower := range followers {
			s.isCut[[2]wire.NodeID{leader.id.Node(), follower.id.Node()}] = true
		}
		sendRead(1)
		if roundCount := len(leader.replica.requests.unconfirmedRounds); roundCount != 2 && !isRefused {
			s.fail("%d read rounds are unconfirmed, expected 2", roundCount)
		}
		s.runFor(20 * readRoundSpacing)
		if isAnswered[1] || !isAnswered[0] && !isRefused {
			s.fail("answered reads = %v, expected only the first", isAnswered)
		}
		clear(s.isCut)
		s.runUntil("a repeated heartbeat confirms the second read", time.Second, func() bool { return isAnswered[1] || isRefused })
	})
}
