package sim

import (
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func isLongRun() bool { return os.Getenv(longRunVariable) == "1" }

func isTracingRun() bool { return os.Getenv(seedVariable) != "" && !isLongRun() }

// faultMix gives the mean time between events of each kind. Zero means never.
type faultMix struct {
	transientFault, permanentFault, mountSwap, storeDamage, recovery, leaseChange time.Duration
	deposeProbability                                                             float64
}

var defaultMix = faultMix{transientFault: 2 * time.Second, permanentFault: 3 * time.Second, recovery: time.Minute, deposeProbability: 0.05}

func (s *simulator) drawEvent(meanInterval time.Duration) bool {
	return meanInterval != 0 && s.drawDuration(meanInterval) < tickInterval
}

// runWorkload creates and erases users at random for duration.
func (s *simulator) runWorkload(duration time.Duration, afterStep func()) {
	for end := s.now + duration; s.now < end; afterStep() {
		s.runStep()
		if s.drawEvent(700 * time.Millisecond) {
			s.addUser()
		}
		if s.drawEvent(time.Second) {
			if live := slices.DeleteFunc(slices.Clone(s.users), func(u *user) bool { return u.isErasureRequested }); len(live) > 1 {
				drawElement(s, live).isErasureRequested = true
			}
		}
	}
}

// runScenario checks safety under random faults, and then liveness without them.
func (m faultMix) runScenario(s *simulator) {
	s.network.isUnreliable = true
	s.faults = faultInjector{crashProbability: 0.001, sealFailureProbability: 0.05, deposeProbability: m.deposeProbability}
	s.runWorkload(40*time.Second, func() {
		if s.drawEvent(time.Second) {
			n := drawElement(s, s.nodes)
			n.oldDisk = n.disk
		}
		if s.drawEvent(m.transientFault) {
			s.injectTransientFault()
		}
		if s.drawEvent(m.permanentFault) {
			s.injectPermanentFault()
		}
		if s.drawEvent(m.mountSwap) {
			drawElement(s, s.nodes[:memberCount/2]).swapMounts()
		}
		if s.drawEvent(m.storeDamage) {
			drawElement(s, s.nodes).damageSealStore()
		}
		if s.drawEvent(m.leaseChange) {
			s.requestLease(drawElement(s, []time.Duration{keyapi.DefaultLeaseDuration, time.Minute, longLease}))
			if s.drawChance(0.2) {
				s.gateways[0].injectOutage(longLease)
			}
		}
		if s.drawEvent(m.recovery) && len(s.oracle.receipted) > 0 {
			lag := s.drawDuration(maxOutage)
			s.faults.archiveDownUntil = s.now + lag + 2*tickInterval
			s.runWorkload(lag, func() {})
			s.recoverFromArchive()
		}
	})
	s.endFaults()
	s.waitUntilSettled()
	s.runUntil("every member is repaired", s.isRepaired)

	// After a full outage, any bare majority issues receipts.
	s.crashEveryNode()
	for _, index := range s.random.Perm(memberCount)[:memberCount/2] {
		s.findNode(s.oracle.newest.Members[index].Node).crashProcess(permanentOutage)
	}
	s.addUser().isErasureRequested = true
	s.waitUntilSettled()
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	defaultMix.runSeeds(t)
}

func (m faultMix) runSeeds(t *testing.T) { runScenarioSeeds(t, m.runScenario) }

func runScenarioSeeds(t *testing.T, scenario func(*simulator)) {
	firstSeed, seedCount := uint64(0), uint64(15)
	if seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64); err == nil {
		firstSeed, seedCount = seed, 1
	}
	if isLongRun() {
		seedCount = 300
	}
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		if err := runSimulation(t, seed, plantedBug{}, scenario); err != nil {
			t.Error(err)
		}
	}
}

func TestSeedDeterminesTheHistory(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	var marks [2]state.HistoryPosition
	for index := range marks {
		err := runSimulation(t, 1, plantedBug{}, func(s *simulator) {
			defaultMix.runScenario(s)
			marks[index] = s.oracle.newest.Mark
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if marks[0] != marks[1] {
		t.Fatalf("two runs of one seed end at %+v", marks)
	}
}
