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

// longLease outlasts two default leases, and ends within livenessTimeout.
const longLease = 2 * time.Minute

func changeLease(ctx context.Context, t *term, duration time.Duration) error {
	var change keyapi.PolicyChange
	change.GatewayLeaseSeconds = new(int64(duration.Seconds()))
	_, err := t.logic.UpdatePolicy(ctx, change)
	return err
}

// requestLease sends one attempt to change the duration of leases.
func (s *simulator) requestLease(duration time.Duration) {
	callLeader(s.gateways[1].host, driver.WithRoot, func(ctx context.Context, t *term) (bool, error) { return true, changeLease(ctx, t, duration) },
		func(_ bool, err error) { requireNoError(err) })
}

// pauseWithLongLease returns a gateway that has received longLease and then paused forever.
func (s *simulator) pauseWithLongLease() *gateway {
	paused := s.gateways[0]
	s.requestLease(longLease)
	s.runUntil("the gateway has the long lease", func() bool { return paused.leaseEnd > paused.GetMonotonicTime()+longLease/2 })
	paused.pausedUntil = permanentOutage
	return paused
}

func (s *simulator) decreaseLease() {
	s.requestLease(keyapi.DefaultLeaseDuration)
	s.runUntil("the duration is the default", func() bool { return s.oracle.newest.LeasePolicy.GetDuration() == keyapi.DefaultLeaseDuration })
}

// The oracle fails these scenarios if the receipt precedes the end of the paused gateway's lease.
func TestReceiptWaitsForALongLease(t *testing.T) {
	for name, runFaults := range map[string]func(*simulator){
		"no other fault": func(s *simulator) { s.pauseWithLongLease() },
		"decrease": func(s *simulator) {
			s.pauseWithLongLease()
			s.decreaseLease()
		},
		"decrease and restart": func(s *simulator) {
			s.pauseWithLongLease()
			s.decreaseLease()
			s.crashEveryNode()
		},
		"recovery loses the first increase": func(s *simulator) {
			s.faults.archiveDownUntil = permanentOutage
			s.pauseWithLongLease()
			s.faults.archiveDownUntil = 0
			s.recoverFromArchive()
		},
		"recovery loses a later increase": func(s *simulator) {
			s.requestLease(longLease)
			s.runFor(5 * time.Second)
			s.decreaseLease()
			s.runUntil("the bound is lowered", func() bool { return s.oracle.newest.LeasePolicy.GetBound() == keyapi.DefaultLeaseDuration })
			s.runFor(time.Second)
			s.faults.archiveDownUntil = permanentOutage
			s.pauseWithLongLease()
			s.faults.archiveDownUntil = 0
			s.recoverFromArchive()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulator) {
				erased := s.startWithUsers()
				s.runFor(time.Second)
				runFaults(s)
				erased.isErasureRequested = true
				s.waitUntilSettled()
			})
		})
	}
}

func TestLongLeaseNeedsTheSealStoresOfAMajority(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		s.faults.sealFailureProbability = 1
		if err := s.callAndWait(func(ctx context.Context, t *term) error { return changeLease(ctx, t, longLease) }); !errors.Is(err, wire.ErrUnavailable) {
			failSimulation(errBroken, "error = %v, expected %v", err, wire.ErrUnavailable)
		}
		if duration := s.oracle.newest.LeasePolicy.GetDuration(); duration != keyapi.DefaultLeaseDuration {
			failSimulation(errBroken, "duration = %s, which no seal store has recorded", duration)
		}
	})
}

func TestAccessKeysAreConfirmedOnlyAfterTheLeaseOfAPausedGateway(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		paused := s.pauseWithLongLease()
		s.decreaseLease() // It also advances the version of the access keys.
		for s.callAndWait(func(ctx context.Context, t *term) error { return t.logic.ConfirmAccessKeys(ctx) }) != nil {
			if s.now > livenessTimeout {
				failSimulation(errStuck, "the access keys are not confirmed")
			}
		}
		if paused.hasLease() {
			failSimulation(errBroken, "the access keys are confirmed while a paused gateway has a lease")
		}
	})
}

func TestPromisesHoldWhileTheLeaseChanges(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	mix := defaultMix
	mix.leaseChange, mix.permanentFault = 4*time.Second, 10*time.Second
	mix.runSeeds(t)
}
