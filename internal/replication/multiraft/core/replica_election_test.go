package core

import (
	"testing"
	"time"
)

func TestBareMajorityWithSlowDisksKeepsALeader(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, seed uint64) {
		voterCount := 3 + 2*int(seed%2)
		s := newSimulation(t, seed, voterCount, voterCount)
		s.findLeader()
		for _, node := range s.nodes[voterCount/2+1:] {
			node.crash()
		}
		for _, node := range s.nodes[:1+seed/2%3] {
			node.syncDelay = 2500*time.Millisecond + s.drawDuration(2*time.Second)
		}
		s.commitCommand(30 * time.Second)
		firstTerm := s.nodes[0].status.Term
		for range 10 {
			s.commitCommand(30 * time.Second)
		}
		if term := s.nodes[0].status.Term; term > firstTerm+1 {
			s.fail("term = %d, expected at most one handover after term %d", term, firstTerm)
		}
	})
}
