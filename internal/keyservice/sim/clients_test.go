package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const renewalInterval = 200 * time.Millisecond

type storageTier struct {
	fenced    map[wire.StorageID]bool
	downUntil [partitionCount]time.Duration
}

// user is what the clients have requested for one user ID, and were told.
type user struct {
	id      string
	subject wire.Subject
	// storageID is set when the creation is acknowledged with a key.
	storageID wire.StorageID
	// Each sequence is that of the state from which the request was acknowledged.
	creationSequence, erasureSequence uint64
	creationCalls, erasureCalls       rpcSlot
	isErasureRequested                bool
}

type creationRequest struct {
	user   *user
	caller *host
}

func (s *simulator) addUser() *user {
	added := &user{id: fmt.Sprint("user-", len(s.users))}
	s.users = append(s.users, added)
	return added
}

// retryUserRequests repeats each request until it is acknowledged, so a creation
// may race the erasure of its user.
func (s *simulator) retryUserRequests() {
	for _, u := range s.users {
		if u.creationSequence == 0 && u.creationCalls.startCall(s) != nil {
			caller := drawElement(s, s.gateways).host
			caller.callLeader(func(t *term) { t.creations = append(t.creations, creationRequest{user: u, caller: caller}) })
		}
		if u.isErasureRequested && u.erasureSequence == 0 && u.erasureCalls.startCall(s) != nil {
			caller := drawElement(s, s.gateways).host
			caller.callUnlockedLeader(func(t *term) { t.eraseUser(u, caller) })
		}
	}
}

func (h *host) callUnlockedLeader(handle func(*term)) {
	h.callLeader(func(t *term) {
		if t.unlocked != nil {
			handle(t)
		}
	})
}

// sendAcknowledgement drops a reply that a recovery overtakes, because that may
// have lost the change.
func (t *term) sendAcknowledgement(caller *host, deliver func(sequence uint64)) {
	sequence, recoveryCount := t.state.View().Mark.Sequence, t.faults.recoveryCount
	t.sendMessage(caller, func() {
		if t.faults.recoveryCount == recoveryCount {
			deliver(sequence)
		}
	})
}

func (t *term) commitCreations() {
	requests := t.creations
	t.creations = nil
	var userIDs []string
	for _, request := range requests {
		userIDs = append(userIDs, request.user.id)
	}
	subjects := t.unlocked.DeriveSubjects(userIDs)
	creation := requireValue(t.unlocked.BuildCreation(userIDs, subjects, t.GetWallTime()))
	t.treeProposalCount++
	finish := func(result state.Result) {
		requireNoError(result.Rejection)
		t.treeProposalCount--
		for index, request := range requests {
			t.acknowledgeCreation(request, subjects[index])
		}
	}
	if creation.Command == nil {
		finish(state.Result{})
	} else {
		t.propose(creation.Command, finish)
	}
}

func (t *term) acknowledgeCreation(request creationRequest, subject wire.Subject) {
	info, u := requireValue(t.unlocked.DescribeUser(subject)), request.user
	t.sendAcknowledgement(request.caller, func(sequence uint64) {
		if info.State == keyapi.UserUnknown || (u.creationSequence != 0 && u.storageID != info.StorageID) {
			failSimulation(errBroken, "%s is %+v after her creation with storage ID %x", u.id, info, u.storageID)
		}
		u.subject, u.storageID, u.creationSequence = subject, info.StorageID, sequence
	})
}

func (t *term) eraseUser(u *user, caller *host) {
	if t.logic.LeaderLease.GetPredecessorDelay() > 0 {
		return // The caller retries.
	}
	command := requireValue(t.unlocked.BuildErasureRequest("", t.unlocked.DeriveSubjects([]string{u.id}), t.GetWallTime()))
	if len(command.Targets) == 0 {
		t.sendAcknowledgement(caller, func(sequence uint64) { u.erasureSequence = sequence })
		return
	}
	t.propose(command, func(state.Result) { t.eraseUser(u, caller) })
}

// gateway follows the lease rules of package keyclient.
type gateway struct {
	*host
	holder    state.LeaseHolder
	renewals  rpcSlot
	confirmed keyapi.Position
	// leaseEnd is in the gateway's monotonic time.
	leaseEnd time.Duration
	cache    []cachedKey
}

type cachedKey struct {
	subject   wire.Subject
	storageID wire.StorageID
}

func newGateway(s *simulator) *gateway {
	return &gateway{host: s.newHost(), holder: state.LeaseHolder{Node: 1, Session: s.generateDirectoryName()}}
}

func (g *gateway) hasLease() bool { return g.GetMonotonicTime() < g.leaseEnd }

func (g *gateway) runTick() {
	if g.isPaused() {
		return
	}
	if acceptReply := g.renewals.startCall(g.simulator); acceptReply != nil {
		g.renewLease(acceptReply)
		if len(g.users) > 0 {
			const recentUserCount = 8
			g.lookupKey(drawElement(g.simulator, g.users[max(len(g.users)-recentUserCount, 0):]))
		}
	}
}

func (g *gateway) renewLease(acceptReply func(time.Duration) bool) {
	request, sentAt := keyapi.LeaseRequest{Confirmed: g.confirmed}, g.GetMonotonicTime()
	g.callUnlockedLeader(func(t *term) {
		if err := t.logic.Leases.RenewLease(t.state.View(), g.holder, request); errors.Is(err, wire.ErrNotFound) {
			t.propose(&state.RegisterLease{Holder: g.holder}, func(state.Result) {})
		} else if err == nil {
			reply := requireValue(leases.BuildReply(t.state, t.state.View(), request))
			t.sendMessage(g.host, func() {
				if acceptReply(renewalInterval) {
					g.applyLeaseReply(reply, sentAt)
				}
			})
		}
	})
}

func (g *gateway) applyLeaseReply(reply keyapi.LeaseReply, sentAt time.Duration) {
	g.cache = slices.DeleteFunc(g.cache, func(key cachedKey) bool { return reply.Reset || slices.Contains(reply.Revoked, key.storageID) })
	g.confirmed = reply.Position
	if reply.Granted {
		g.leaseEnd = sentAt + keyapi.LeaseDuration
	}
}

func (g *gateway) lookupKey(u *user) {
	wasErased, recoveryCount := u.erasureSequence != 0, g.faults.recoveryCount
	g.callLeaderUnderLease(func(t *term) {
		view := t.state.View()
		subject, _ := t.unlocked.DeriveSubject(u.id)
		info := requireValue(t.unlocked.DescribeUser(subject))
		if wasErased && g.faults.recoveryCount == recoveryCount && info.State != keyapi.UserErased {
			failSimulation(errBroken, "%s is %s after her erasure was acknowledged", u.id, info.State)
		}
		t.sendMessage(g.host, func() {
			key := cachedKey{subject: subject, storageID: info.StorageID}
			isOvertaken := keyapi.Position(view.GetFeedPosition(view.RevocationCount)) < g.confirmed
			if info.State == keyapi.UserExists && !isOvertaken && !slices.Contains(g.cache, key) {
				g.cache = append(g.cache, key)
			}
		})
	})
}
