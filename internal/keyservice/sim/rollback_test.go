package sim

import (
	"slices"
	"testing"
	"time"
)

// advanceRaceTo sends the racer's steps until one is acknowledged, and then makes next her step.
func (s *simulator) advanceRaceTo(r *racer, next raceStep) {
	step := r.step
	r.stepAt = 0
	s.runUntil("the step is acknowledged", func() bool {
		s.advanceRace(r, map[bool]int{})
		return r.step != step
	})
	r.step, r.stepAt = next, permanentOutage
}

// The simulated Raft detects no rollback, so the stale node, which has never restarted, is elected without the hold.
func TestLeaderThatARolledBackVoterElectsStartsNoErasure(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	runScenarioSeeds(t, func(s *simulator) {
		const delay = 20 * time.Second
		s.comparesHistory, s.recordsArchive = true, true
		s.addMirrors()
		held := s.startRacers(time.Second)[0]
		held.dueAt = s.getMajorityTime().Add(delay)
		s.advanceRaceTo(held, stepHold)
		s.runFor(2 * time.Second)

		lost := s.findLeader().node
		followers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == lost })
		s.random.Shuffle(len(followers), func(left, right int) { followers[left], followers[right] = followers[right], followers[left] })
		staleNodes, rolledBack := followers[:memberCount/2], followers[memberCount/2:]
		var oldDisks []dataDisk
		for _, n := range rolledBack {
			oldDisks = append(oldDisks, n.disk)
		}
		for _, n := range staleNodes {
			n.receiveBlockedUntil, n.sendBlockedUntil = permanentOutage, permanentOutage
		}
		s.advanceRaceTo(held, stepRelease)
		lost.crashProcess(permanentOutage)
		for index, n := range rolledBack {
			n.crashProcess(s.drawDuration(maxOutage))
			n.disk = oldDisks[index]
		}
		for _, n := range staleNodes {
			n.receiveBlockedUntil, n.sendBlockedUntil = 0, 0
		}
		for _, copied := range s.mirrors {
			copied.downUntil = permanentOutage
		}
		s.faults.archiveDownUntil, s.oracle.newest = permanentOutage, staleNodes[0].replica.state.View()
		s.runUntil("a leader serves", func() bool { return s.findLeader() != nil && s.findLeader().logic.IsServing() })
		for end := s.now + 2*delay; s.now < end; s.runStep() {
			s.checkRacer(held)
		}
	})
}
