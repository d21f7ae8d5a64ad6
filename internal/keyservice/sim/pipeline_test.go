package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// pipelineCounts shows that a scenario has reached the cases of the sequencer's pipeline.
type pipelineCounts struct {
	creationOnEpochCount, epochOnCreationCount, rejectedCreationCount int
	// updateOnDeepeningCount counts the creations and removals that are built on a deepening in flight.
	updateOnDeepeningCount int
	mergedCount            int
}

func (c *pipelineCounts) countProposal(applied *state.State, command state.Command) {
	switch command := command.(type) {
	case *state.MergedErasures:
		c.mergedCount++
	case *state.CreateUsers:
		if command.Update.BaseRoot != applied.Tree().RootVersion() {
			c.creationOnEpochCount++
		}
		if command.Update.Shape != applied.Tree().Shape() {
			c.updateOnDeepeningCount++
		}
	case *state.CommitEpoch:
		if command.Update.Shape != applied.Tree().Shape() {
			c.updateOnDeepeningCount++
		}
		isInFlight := func(user keytree.UserEntry) bool { return !requireValue(applied.Tree().Contains(user.Subject)) }
		if slices.ContainsFunc(command.Update.Users, isInFlight) {
			c.epochOnCreationCount++
		}
	}
}

// runBurst creates and erases a user every few steps. Half of the erasures race their user's creation.
func (s *simulator) runBurst() {
	for range 40 {
		if s.runStep(); s.drawChance(0.3) {
			s.addUser().isErasureRequested = s.drawChance(0.3)
		}
		if s.drawChance(0.1) {
			drawElement(s, s.users).isErasureRequested = true
		}
		if s.drawEvent(time.Second) {
			s.injectTransientFault()
		}
		if s.drawEvent(time.Second) {
			s.injectPermanentFault()
		}
	}
}

func TestPromisesHoldWhileCreationsAndEpochsAreInFlight(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	var total pipelineCounts
	scenario := func(s *simulator) {
		s.startWithUsers()
		s.network.isUnreliable = true
		s.faults = faultInjector{crashProbability: 0.001, deposeProbability: 0.02}
		s.oracle.pipelineCounts = total
		for range 6 {
			s.runBurst()
			s.runFor(time.Second)
		}
		s.endFaults()
		s.waitUntilSettled()
		total = s.oracle.pipelineCounts
	}
	hasReachedEachCase := func() bool {
		return min(total.creationOnEpochCount, total.epochOnCreationCount, total.rejectedCreationCount) > 0
	}
	runScenarioSeeds(t, scenario)
	// Few seeds reject a creation, and any change of the timing selects other ones.
	const firstExtraSeed, maxExtraSeedCount = 1000, 100
	for seed := uint64(firstExtraSeed); seed < firstExtraSeed+maxExtraSeedCount && !hasReachedEachCase(); seed++ {
		if err := runSimulation(t, seed, plantedBug{}, scenario); err != nil {
			t.Error(err)
		}
	}
	if t.Logf("%+v", total); !hasReachedEachCase() {
		t.Errorf("the seeds reached %+v, expected each case", total)
	}
}
