package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/accesskeys"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	racerCount = 24
	// clockReportAge bounds how long a clock that went back still counts with its old time.
	clockReportAge = 3 * time.Second
)

var raceKey = wire.AccessKey{ID: "races", Secret: "secret", Permissions: wire.AllPermissions}

// partitionHold is what a partition has committed about a user's hold.
type partitionHold struct {
	isHeld   bool
	sequence uint64
}

// commitHold follows package partition.
func (s *storageTier) commitHold(storageID wire.StorageID, hold partitionHold) {
	if s.holds == nil {
		s.holds = map[wire.StorageID]partitionHold{}
	}
	if hold.sequence >= s.holds[storageID].sequence {
		s.holds[storageID] = hold
	}
}

type raceStep int

const (
	stepSchedule raceStep = iota
	stepCancel
	stepHold
	stepRelease
	// The last two steps send nothing.
	stepCancelled
	stepErased
)

// racer is a user whose scheduled erasure is cancelled or held at about its due time.
type racer struct {
	*user
	step raceStep
	// stepAt is when the step's first call is sent.
	stepAt time.Duration
	calls  rpcSlot
	dueAt  time.Time
	// wasDue means that the clocks of a majority have reached dueAt.
	wasDue bool
}

// getMajorityTime returns the latest time that the clocks of a majority have reached.
func (s *simulator) getMajorityTime() time.Time {
	var times []time.Time
	for _, n := range s.nodes {
		times = append(times, n.GetWallTime())
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

func (r *racer) sendStep(ctx context.Context, leader *driver.Term) (adminapi.Schedule, error) {
	change := keyapi.UsersChange{Actor: keyapi.Actor{AccessKeyID: raceKey.ID}, Users: []string{r.id}}
	var page keyapi.SchedulePage
	var err error
	switch r.step {
	case stepSchedule:
		erasures, err := leader.SubmitErasures(ctx, keyapi.ErasureSubmission{UsersChange: change, NotBefore: r.dueAt})
		if errors.Is(err, wire.ErrStale) && r.wasDue {
			err = wire.ErrUnavailable // The request was already due and is not archived, so the caller gets 503 and repeats it.
		} else if err == nil && erasures[0].State.HasStarted() {
			err = leader.WaitUntilArchived(ctx) // A recovery may lose a request that was already due.
		}
		return adminapi.Schedule{}, err
	case stepCancel:
		page, err = leader.CancelErasures(ctx, keyapi.Cancellation{UsersChange: change})
	default:
		page, err = leader.ChangeHolds(ctx, keyapi.HoldChange{UsersChange: change, IsHeld: r.step == stepHold})
	}
	if err != nil {
		return adminapi.Schedule{}, err
	}
	return page.Schedules[0].Schedule, nil
}

// advanceRace repeats the racer's step until it is acknowledged, and counts the outcomes.
func (s *simulator) advanceRace(r *racer, tooLateCounts map[bool]int) {
	if r.step >= stepCancelled || s.now < r.stepAt || r.calls.startCall(s) == nil {
		return
	}
	if r.dueAt.IsZero() {
		r.dueAt = s.getMajorityTime().Add(time.Second)
	}
	step := r.step
	callLeader(drawElement(s, s.gateways).host, driver.WithRoot, func(ctx context.Context, t *term) (adminapi.Schedule, error) {
		if r.step != step {
			return adminapi.Schedule{}, wire.ErrUnavailable // A closed connection delivers no old request.
		}
		return r.sendStep(ctx, t.logic)
	}, func(outcome adminapi.Schedule, err error) {
		if requireNoError(err); r.step != step {
			return
		}
		if step == stepCancel || step == stepHold {
			tooLateCounts[outcome.State.HasStarted()]++
		}
		switch r.stepAt = s.now + s.drawDuration(2*time.Second); {
		case step == stepSchedule:
			r.step = drawElement(s, []raceStep{stepCancel, stepHold})
		case outcome.State.HasStarted() || step == stepRelease:
			r.step = stepErased
		case step == stepCancel && outcome.State == adminapi.ErasureCancelled:
			r.step = stepCancelled
		case step == stepHold && outcome.State == adminapi.ErasureHeld:
			r.step = stepRelease
		default:
			failSimulation(errBroken, "step %d of %s has the outcome %+v", step, r.id, outcome)
		}
	})
}

// checkRacer checks the promises against the newest committed state that a leader has.
func (s *simulator) checkRacer(r *racer) (isErased bool) {
	r.wasDue = r.wasDue || (!r.dueAt.IsZero() && s.getMajorityTime().Add(clockReportAge).After(r.dueAt))
	isHeld := r.step == stepRelease && s.now < r.stepAt
	if leader := s.findLeader(); leader != nil {
		_, isErased, _ = leader.logic.State.GetTombstone(r.subject)
	}
	switch {
	case isErased && !r.wasDue:
		failSimulation(errBroken, "%s is erased before a majority of clocks reached %s", r.id, r.dueAt)
	case (isErased || s.storage.fenced[r.storageID]) && (isHeld || r.step == stepCancelled):
		failSimulation(errBroken, "%s is erased after her cancellation or hold was acknowledged", r.id)
	case isHeld && !s.storage.holds[r.storageID].isHeld:
		failSimulation(errBroken, "the partition of %s lacks her acknowledged hold", r.id)
	}
	return isErased
}

// scanFences follows the fence scan of package keyservice, for racers.
func (s *simulator) scanFences(racers []*racer) {
	callLeader(s.gateways[0].host, driver.WithRoot, func(ctx context.Context, t *term) (_ struct{}, err error) {
		var fenced []wire.Subject
		for _, r := range racers {
			if s.storage.fenced[r.storageID] {
				fenced = append(fenced, r.subject)
			}
		}
		if err = t.logic.RequestErasures(ctx, driver.Request{RequestTerms: state.RequestTerms{Origin: state.OriginFence}}, fenced); err == nil {
			_, err = t.logic.Propose(ctx, &state.FinishFenceScan{})
		}
		return struct{}{}, err
	}, func(_ struct{}, err error) { requireNoError(err) })
}

// startRacers returns users that the workload does not erase, once the archive has them and raceKey.
func (s *simulator) startRacers(duration time.Duration) (racers []*racer) {
	for range racerCount {
		racers = append(racers, &racer{user: s.addUser(), stepAt: s.drawDuration(duration)})
		racers[len(racers)-1].id = "racer-" + racers[len(racers)-1].id
	}
	s.runUntil("the racers exist", s.isSettled)
	s.users = nil
	isArchived := false
	callLeader(s.gateways[0].host, driver.WithRoot, func(ctx context.Context, t *term) (struct{}, error) {
		requireValue(t.logic.Propose(ctx, requireValue(accesskeys.BuildCreation(t.unlocked.SubjectKey(), raceKey, t.GetWallTime()))))
		return struct{}{}, t.logic.WaitUntilArchived(ctx)
	}, func(struct{}, error) { isArchived = true })
	s.runUntil("the access key is archived", func() bool { return isArchived })
	return racers
}

func TestCancellationOrHoldThatRacesTheStartHasOneOutcome(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	const duration = 30 * time.Second
	tooLateCounts := map[bool]int{}
	runScenarioSeeds(t, func(s *simulator) {
		racers := s.startRacers(duration)
		advanceRaces := func() (isFinished bool) {
			if isFinished = true; s.oracle.newest.NeedsFenceScan && s.drawEvent(2*time.Second) {
				s.scanFences(racers)
			}
			for _, r := range racers {
				s.advanceRace(r, tooLateCounts)
				isErased := s.checkRacer(r)
				isFinished = isFinished && (r.step == stepCancelled || (r.step == stepErased && isErased))
			}
			return isFinished
		}
		s.network.isUnreliable = true
		s.runWorkload(duration, func() {
			if advanceRaces(); s.drawEvent(3 * time.Second) {
				s.injectTransientFault()
			}
			if s.drawEvent(duration / 2) {
				lag := s.drawDuration(maxOutage)
				s.faults.archiveDownUntil = s.now + lag + 2*tickInterval
				s.runWorkload(lag, func() { advanceRaces() })
				s.recoverFromArchive()
			}
		})
		s.endFaults()
		for _, n := range s.nodes {
			n.wallOffset += time.Hour // The faults have set clocks back.
		}
		s.runUntil("every erasure that was not cancelled has started", advanceRaces)
		s.waitUntilSettled()
		advanceRaces()
	})
	if tooLateCounts[true] == 0 || tooLateCounts[false] == 0 {
		t.Errorf("counts of races by whether they were too late = %v, expected both outcomes", tooLateCounts)
	}
}
