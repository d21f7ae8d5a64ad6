package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
)

// GetSplitLimit makes a level of the small tree take many epochs.
func (s eagerSchedule) GetSplitLimit(uint64) int {
	if s.term.logic.State.Tree().Shape().Depth >= s.term.targetDepth {
		return 0
	}
	return 1 + s.term.random.IntN(2)
}

// growToDepth makes the next sign-up start a deepening.
func (s *simulator) growToDepth(depth uint8) {
	s.targetDepth = depth
	s.addUser()
}

func (s *simulator) waitUntilDeepened() {
	s.runUntil("the tree has its target depth", func() bool { return s.oracle.newestShape.Depth >= s.targetDepth })
}

// startWithFullTree creates users in most leaves.
func (s *simulator) startWithFullTree() {
	for range 2 << treeShape.Depth {
		s.addUser()
	}
	s.waitUntilSettled()
}

// eraseAfterDeepening erases users whose first wrappings are under nodes that are no longer leaves.
func eraseAfterDeepening(s *simulator) {
	s.startWithFullTree()
	s.growToDepth(treeShape.Depth + 2)
	s.waitUntilDeepened()
	s.users[0].isErasureRequested = true
	s.waitUntilSettled()
}

// plantSkippedFormerLeafRotation rotates a user's leaf, but never the node that was her leaf at first.
func plantSkippedFormerLeafRotation() plantedBug {
	return plantedBug{replaceKey: func(level uint8, retired keymem.Key) keymem.Key {
		if level == treeShape.Depth {
			return retired.Clone()
		}
		return keymem.GenerateKey()
	}}
}

func TestPromisesHoldWhileTheTreeDeepens(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	var total pipelineCounts
	runScenarioSeeds(t, func(s *simulator) {
		s.startWithFullTree()
		s.network.isUnreliable, s.oracle.pipelineCounts = true, total
		s.faults = faultInjector{crashProbability: 0.001, deposeProbability: 0.02}
		for level := range uint8(4) {
			s.growToDepth(treeShape.Depth + 1 + level)
			s.runBurst()
			if s.runFor(s.drawDuration(2 * time.Second)); s.drawChance(0.25) {
				s.faults.archiveDownUntil = s.now + 300*time.Millisecond
				s.runFor(250 * time.Millisecond)
				s.recoverFromArchive()
			}
		}
		s.endFaults()
		s.waitUntilDeepened()
		s.waitUntilSettled()
		total = s.oracle.pipelineCounts
	})
	if t.Logf("%+v", total); total.updateOnDeepeningCount == 0 && !isTracingRun() {
		t.Error("no seed built an update on a deepening in flight")
	}
}

func TestRecoveryResumesADeepeningFromEachOfItsEpochs(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithFullTree()
		s.growToDepth(treeShape.Depth + 1)
		for index := 0; s.oracle.newestShape.Depth < s.targetDepth; index++ {
			previous := s.oracle.newestShape
			s.runUntil("the deepening is archived beyond its last boundary", func() bool {
				leader := s.findLeader()
				return s.oracle.newestShape != previous && leader != nil && leader.logic.GetArchivedSequence() == s.oracle.newest.Mark.Sequence
			})
			s.users[index].isErasureRequested = true
			s.recoverFromArchive()
		}
		if s.waitUntilSettled(); s.faults.recoveryCount < 3 {
			failSimulation(errBroken, "the deepening saw %d recoveries, expected at least 3", s.faults.recoveryCount)
		}
	})
}

func TestDeepeningWaitsForTheClusterVersion(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.clusterVersion, s.targetDepth = wire.ClusterVersion4, treeShape.Depth+1
		s.startWithFullTree()
		s.runFor(time.Second)
		// An epoch that the state rejects would still stop a node of the earlier release.
		if proposedCount := len(s.oracle.findings.Epochs); proposedCount != int(s.oracle.newest.Epoch) || s.oracle.newestShape != treeShape {
			failSimulation(errBroken, "shape = %+v after %d proposed epochs at cluster version 4", s.oracle.newestShape, proposedCount)
		}
		s.clusterVersion = wire.ClusterVersion5
		s.waitUntilDeepened()
	})
}

func TestDeepeningWaitsForTheArchive(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithFullTree()
		const outage, maxEpochCount = 20 * time.Second, 64
		firstEpoch := s.oracle.newest.Epoch
		s.faults.archiveDownUntil = s.now + outage
		s.growToDepth(treeShape.Depth + 12)
		if s.runFor(outage); s.oracle.newest.Epoch-firstEpoch > maxEpochCount {
			failSimulation(errBroken, "%d epochs are not archived, expected at most %d", s.oracle.newest.Epoch-firstEpoch, maxEpochCount)
		}
		s.waitUntilDeepened()
		s.waitUntilSettled()
	})
}

func TestDeepeningGivesNoShareBeforeAReplacementIsArchived(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithFullTree()
		s.growToDepth(treeShape.Depth + 4)
		s.runUntil("the deepening has begun", func() bool { return s.oracle.newestShape != treeShape })
		s.faults.archiveDownUntil = s.now + 4*time.Second
		incoming := s.nodes[0].addSuccessor()
		s.runUntil("the replacement has started", func() bool { return s.oracle.newest.Replacement != nil })
		s.runFor(2 * time.Second)
		for _, epoch := range s.oracle.findings.Epochs {
			if slices.ContainsFunc(epoch.Root.Shares, func(share seal.SealedShare) bool { return share.Member == incoming.id }) {
				failSimulation(errBroken, "epoch %d has a share for a member that a recovery would forget", epoch.Number)
			}
		}
	})
}
