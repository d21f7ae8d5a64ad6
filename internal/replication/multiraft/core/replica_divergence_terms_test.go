package core

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestDivergedReplicaIsRecognizedAfterManyTerms(t *testing.T) {
	const termCount = 40
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		skipsTerms, isRolledBack := seed%2 == 0, seed%4 != 3
		s := newSimulation(t, seed, 3, 3, func(s *simulation) { s.group, s.allowsRollback = wire.PartitionID(0).Group(), true })
		absent, holders, others, recordCounts := s.commitOnBareMajority(1)
		absent.store.SyncedCount = len(absent.store.Records)
		if isRolledBack {
			holders[0].truncateStore(recordCounts[0])
			s.history, s.acknowledgedIndex, s.divergedNode = nil, 0, absent
		}
		majority := []*simulatedNode{holders[0], others[0]}
		for round := range termCount {
			for _, node := range majority {
				if round == 0 || skipsTerms {
					node.crash()
					node.boot()
				} else {
					node.deliver(func(r *Replica) { r.transferLeadership(func(*followerState) bool { return true }) })
				}
			}
			s.runFor(time.Second)
			for range 4 {
				s.commitCommand(10 * time.Second)
				for _, node := range majority {
					node.retireSegments()
				}
			}
			s.runFor(time.Second)
		}
		absent.boot()
		s.runFor(5 * time.Second)
		if absent.status.IsDiverged != isRolledBack {
			s.fail("IsDiverged = %t, expected %t", absent.status.IsDiverged, isRolledBack)
		}
	})
}

func TestRestartOfAllVotersSkipsToATermThatNoEarlierHistoryHas(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newGroupSimulation(t, seed, wire.PartitionID(0).Group())
		s.commitCommand(time.Second)
		s.runFor(time.Second)
		for _, node := range s.nodes {
			node.crash()
		}
		startTime := s.nodes[0].GetWallTime()
		for _, node := range s.nodes {
			node.boot()
		}
		s.commitCommand(10 * time.Second)
		if term := s.history[len(s.history)-1].Term; term < uint64(startTime.UnixMilli()) {
			s.fail("term = %d, expected at least the time of the restart, which no earlier history has reached", term)
		}
	})
}
