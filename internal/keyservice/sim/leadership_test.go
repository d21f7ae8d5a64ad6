package sim

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
)

// isolateLeader cuts the leader off while its lease is fresh, and makes a follower
// campaign at once. No timer has told the returned leader that it is deposed.
func (s *simulator) isolateLeader() *term {
	deposed := s.findLeader()
	s.runFor(leases.LeaderLeaseDuration)
	for range 6 {
		serveCall(deposed.replica, driver.WithRootUnderLease, func(context.Context, *term) (bool, error) { return true, nil }, func(bool, error) {})
		s.runStep()
	}
	deposed.sendBlockedUntil, deposed.receiveBlockedUntil, deposed.isRaftClockStopped = permanentOutage, permanentOutage, true
	successor := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != deposed.node })].replica
	requireNoError(successor.raft.Step(raftpb.Message{
		Type: raftpb.MsgTimeoutNow, From: uint64(deposed.replicaID), To: uint64(successor.replicaID), Term: deposed.logic.Number,
	}))
	return deposed
}

// watchAnswers calls t in every step until isDone, and then requires that it answers no call.
func (s *simulator) watchAnswers(t *term, requirement driver.Requirement, event string, isDone func() bool) {
	call := func() {
		wasDone := isDone()
		serveCall(t.replica, requirement, func(context.Context, *term) (bool, error) { return true, nil }, func(_ bool, err error) {
			if wasDone && err == nil {
				failSimulation(errBroken, "the deposed leader answers after %s", event)
			}
		})
	}
	s.runUntil(event, func() bool { call(); return isDone() })
	s.runFor(maxOutage + time.Second)
}

func TestDeposedLeaderReleasesNoKeyAfterAnAcknowledgedErasure(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.resetClocks()
		erased := s.startWithUsers()
		deposed := s.isolateLeader()
		s.runUntil("a successor serves", func() bool { return s.findLeader() != deposed })
		// The renewals confirm the successor's clock. Otherwise its wait for reports would outlast the deposed leader's lease.
		for _, g := range s.gateways {
			request := keyapi.LeaseRequest{Confirmed: g.confirmed, WallTimeMillis: g.GetWallTime().UnixMilli()}
			serveCall(s.findLeader().replica, driver.WithRoot, func(ctx context.Context, t *term) (keyapi.LeaseReply, error) {
				return t.logic.RenewLease(ctx, g.holder, request)
			}, func(keyapi.LeaseReply, error) {})
		}
		erased.isErasureRequested = true
		s.watchAnswers(deposed, driver.WithRootUnderLease, "the erasure is acknowledged", func() bool { return erased.erasureSequence != 0 })
	})
}

func TestDeposedLeaderReleasesNoKeyAfterALoggedRemoval(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		partition := erased.storageID.Partition(partitionCount)
		s.storage.downUntil[partition], erased.isErasureRequested, s.gateways = permanentOutage, true, s.gateways[:1]
		s.runUntil("the request is acknowledged", func() bool { return erased.erasureSequence != 0 })
		s.gateways[0].pausedUntil = permanentOutage
		s.runUntil("no gateway has a lease", func() bool { return len(s.oracle.newest.Leases) == 0 })
		deposed := s.isolateLeader()
		s.runUntil("a successor serves", func() bool { return s.findLeader() != deposed })
		// Otherwise the successor's wait for the members' reports would outlast the deposed leader's lease.
		successor := s.findLeader().logic
		for _, member := range s.oracle.newest.Members {
			successor.Members.ObserveReport(s.oracle.newest, successor.GetGroupStatus(), erasure.Report{Replica: member.Replica, SigningKey: member.Signer.PublicKey})
		}
		s.storage.downUntil[partition] = 0
		s.watchAnswers(deposed, driver.WithRootUnderLease, "the removal is logged", func() bool { return s.oracle.newest.LoggedCount > 0 })
	})
}

func TestLeaderLeaseServesOnlyTheCallsThatAllowIt(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		s.watchAnswers(s.isolateLeader(), driver.WithRoot, "its isolation", func() bool { return true })
	})
}

func TestVoterConfirmsOnlyItsOwnLeaderAndTerm(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		leader := s.findLeader()
		voter := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != leader.node })].replica
		confirmations := []bool{
			voter.logic.ConfirmTerm(voter.replicaID, leader.id, leader.logic.Number),
			voter.logic.ConfirmTerm(leader.replicaID, leader.id, leader.logic.Number),
			voter.logic.ConfirmTerm(voter.replicaID, voter.id, leader.logic.Number),
			voter.logic.ConfirmTerm(voter.replicaID, leader.id, leader.logic.Number-1),
		}
		if !slices.Equal(confirmations, []bool{true, false, false, false}) {
			failSimulation(errBroken, "confirmations = %v, expected only the first", confirmations)
		}
	})
}

// depose delivers a message of a later term.
func (r *replica) depose() {
	requireNoError(r.raft.Step(raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: r.membership.Voters[0], To: uint64(r.replicaID), Term: r.ledTerm + 1}))
	r.processReady()
}

func TestReplyIsDiscardedIfTheTermEndsDuringItsCall(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		var outcome error
		serveCall(s.findLeader().replica, driver.WithRoot, func(_ context.Context, t *term) (bool, error) {
			t.depose()
			return true, nil
		}, func(_ bool, err error) { outcome = err })
		if s.runFor(time.Second); !errors.Is(outcome, wire.ErrUnavailable) {
			failSimulation(errBroken, "the call ended with %v, expected %v", outcome, wire.ErrUnavailable)
		}
	})
}

// isDestroyed relies on the panic of an operation on a destroyed key.
func isDestroyed(key keymem.Key) (isDestroyed bool) {
	defer func() { isDestroyed = recover() != nil }()
	key.Expose(func([]byte) {})
	return false
}

func TestLeaderWipesItsKeysWhenItStepsDown(t *testing.T) {
	runScenario(t, func(s *simulator) {
		live := s.startWithUsers()
		leader := s.findLeader()
		subjectKey := leader.unlocked.SubjectKey().Key
		if len(leader.fetchedShares) == 0 || slices.ContainsFunc(leader.fetchedShares, func(share keymem.Key) bool { return !isDestroyed(share) }) {
			failSimulation(errBroken, "the leader fetched %d shares, and kept one or fetched none", len(leader.fetchedShares))
		}
		serveCall(leader.replica, driver.WithRoot, func(_ context.Context, t *term) (bool, error) {
			t.depose()
			t.Wait(context.Background(), time.Second)
			if _, _, err := t.unlocked.LookupUser(live.subject); !errors.Is(err, keytree.ErrLocked) || isDestroyed(subjectKey) {
				failSimulation(errBroken, "a slow call looks a key up with error %v, or has lost the subject key", err)
			}
			return true, nil
		}, func(bool, error) {})
		if s.runFor(2 * time.Second); !isDestroyed(subjectKey) || !leader.isFinished {
			failSimulation(errBroken, "the subject key outlives the term and its calls")
		}
	})
}

func TestTermThatDoesNotServeAnswersNoUserAndCommitsNoReport(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		erased.isErasureRequested = true
		s.runUntil("a round is open", func() bool { return s.oracle.newest.Round.IsOpen })
		leader, members := s.findLeader(), s.oracle.newest.Members
		leader.logic.SetServing(false)
		s.watchAnswers(leader, driver.WithRootUnderLease, "it stopped serving", func() bool { return true })
		if !reflect.DeepEqual(s.oracle.newest.Members, members) {
			failSimulation(errBroken, "a member has published a seal key")
		}
	})
}

func TestLeaderKnowsWhichMemberIsLoading(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.startWithUsers()
		leader := s.findLeader()
		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != leader.node })].replica
		for _, follower.isLoading = range []bool{true, false} {
			s.runFor(time.Second)
			for _, member := range leader.logic.State.View().Members {
				expected := follower.isLoading && member.Replica == follower.replicaID
				if actual := leader.logic.Members.GetHealth(&member).IsCatchingUp; actual != expected {
					failSimulation(errBroken, "replica %s has IsCatchingUp = %t, expected %t", member.Replica, actual, expected)
				}
			}
		}
	})
}
