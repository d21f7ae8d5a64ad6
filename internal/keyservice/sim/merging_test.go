package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

// repeatErasure sends copies of one request until one of them is acknowledged.
func (s *simulator) repeatErasure(r *racer) {
	if r.step == stepErased || s.now < r.stepAt || r.calls.startCall(s) == nil {
		return
	}
	callLeader(drawElement(s, s.gateways).host, driver.WithRootUnderLease, func(ctx context.Context, t *term) (struct{}, error) {
		identity := wire.RequestIdentity{ID: wire.RequestID(r.subject[:]), AccessKeyID: raceKey.ID}
		identity.ReceivedAtMillis = t.GetWallTime().UnixMilli()
		err := t.logic.RequestErasures(wire.WithRequestIdentity(ctx, identity), driver.Request{AccessKeyID: raceKey.ID}, []wire.Subject{r.subject})
		if errors.Is(err, wire.ErrStale) {
			return struct{}{}, wire.ErrUnavailable // The clocks disagree about the request's age.
		} else if err == nil && t.describeUser(r.user).State != keyapi.UserErased {
			failSimulation(errBroken, "%s has no tombstone when her erasure is acknowledged", r.id)
		}
		return struct{}{}, err
	}, func(_ struct{}, err error) {
		requireNoError(err)
		r.step = stepErased
	})
}

func TestConcurrentErasureRequestsShareCommands(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	const duration, burstInterval = 4 * time.Second, time.Second
	mergedCount := 0
	runScenarioSeeds(t, func(s *simulator) {
		racers := s.startRacers(duration)
		for _, r := range racers {
			r.stepAt = s.now + r.stepAt.Truncate(burstInterval)
		}
		sendRequests := func() (isFinished bool) {
			isFinished = true
			for _, r := range racers {
				s.repeatErasure(r)
				isFinished = isFinished && r.step == stepErased
			}
			return isFinished
		}
		s.network.isUnreliable = true
		s.runWorkload(duration, func() {
			if sendRequests(); s.drawEvent(burstInterval) {
				s.injectTransientFault()
			}
		})
		s.endFaults()
		s.runUntil("every erasure is acknowledged", sendRequests)
		s.waitUntilSettled()
		mergedCount += s.oracle.pipelineCounts.mergedCount
	})
	if mergedCount == 0 {
		t.Error("no seed proposed a merged command")
	}
}
