package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const renewalInterval = 200 * time.Millisecond

type storageTier struct {
	fenced    map[wire.StorageID]bool
	holds     map[wire.StorageID]partitionHold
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
			drawElement(s, s.gateways).createUser(u)
		}
		if u.isErasureRequested && u.erasureSequence == 0 && u.erasureCalls.startCall(s) != nil {
			drawElement(s, s.gateways).eraseUser(u)
		}
	}
}

// acknowledgement is the leader's knowledge of a user when it answered a request.
type acknowledgement struct {
	keyapi.UserInfo
	subject wire.Subject
	view    *state.View
	// recoveryCount shows whether a recovery, which may lose the change, has overtaken the reply.
	recoveryCount int
}

// describeUser reads the view first, as a lookup does.
func (t *term) describeUser(u *user) acknowledgement {
	described := acknowledgement{view: t.logic.State.View(), recoveryCount: t.faults.recoveryCount}
	described.subject, _ = t.unlocked.DeriveSubject(u.id)
	described.UserInfo = requireValue(t.unlocked.DescribeUser(described.subject))
	return described
}

// callForUser runs change, and passes the user's state afterwards to deliver.
func (g *gateway) callForUser(u *user, requirement driver.Requirement, change func(context.Context, *term) error, deliver func(acknowledgement)) {
	callLeader(g.host, requirement, func(ctx context.Context, t *term) (acknowledgement, error) {
		if err := change(ctx, t); err != nil {
			return acknowledgement{}, err
		}
		return t.describeUser(u), nil
	}, func(reply acknowledgement, err error) { deliver(requireValue(reply, err)) })
}

func (g *gateway) createUser(u *user) {
	g.callForUser(u, driver.WithRootUnderLease, func(ctx context.Context, t *term) error {
		_, _, err := t.logic.CreateUsers(ctx, []string{u.id})
		return err
	}, func(reply acknowledgement) {
		if reply.recoveryCount != g.faults.recoveryCount {
			return
		}
		if reply.State == keyapi.UserUnknown || (u.creationSequence != 0 && u.storageID != reply.StorageID) {
			failSimulation(errBroken, "%s is %+v after her creation with storage ID %x", u.id, reply.UserInfo, u.storageID)
		}
		u.subject, u.storageID, u.creationSequence = reply.subject, reply.StorageID, reply.view.Mark.Sequence
	})
}

func (g *gateway) eraseUser(u *user) {
	g.callForUser(u, driver.WithRootUnderLease, func(ctx context.Context, t *term) error {
		return t.logic.RequestErasures(ctx, driver.Request{}, t.unlocked.DeriveSubjects([]string{u.id}))
	}, func(reply acknowledgement) {
		if reply.State != keyapi.UserErased {
			failSimulation(errBroken, "%s is %s when her erasure is acknowledged", u.id, reply.State)
		}
		if reply.recoveryCount == g.faults.recoveryCount {
			u.erasureSequence = reply.view.Mark.Sequence
		}
	})
}

// gateway follows the lease rules of package keyclient.
type gateway struct {
	*host
	holder           state.LeaseHolder
	renewals         rpcSlot
	confirmed        keyapi.FeedPosition
	accessKeyVersion uint64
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
	request, sentAt := keyapi.LeaseRequest{Confirmed: g.confirmed, AccessKeyVersion: g.accessKeyVersion, WallTimeMillis: g.GetWallTime().UnixMilli()}, g.GetMonotonicTime()
	callLeader(g.host, driver.WithRoot, func(ctx context.Context, t *term) (keyapi.LeaseReply, error) {
		return t.logic.RenewLease(ctx, g.holder, request)
	}, func(reply keyapi.LeaseReply, err error) {
		if err == nil && acceptReply(renewalInterval) {
			g.applyLeaseReply(reply, sentAt)
		}
	})
}

func (g *gateway) applyLeaseReply(reply keyapi.LeaseReply, sentAt time.Duration) {
	g.cache = slices.DeleteFunc(g.cache, func(key cachedKey) bool { return reply.Reset || slices.Contains(reply.Revoked, key.storageID) })
	g.confirmed, g.accessKeyVersion = reply.Position, reply.AccessKeyVersion
	if reply.Granted {
		g.leaseEnd = sentAt + reply.Duration
	}
}

func (g *gateway) lookupKey(u *user) {
	wasErased, recoveryCount := u.erasureSequence != 0, g.faults.recoveryCount
	g.callForUser(u, driver.WithRootUnderLease, func(context.Context, *term) error { return nil }, func(reply acknowledgement) {
		if wasErased && reply.recoveryCount == recoveryCount && reply.State != keyapi.UserErased {
			failSimulation(errBroken, "%s is %s after her erasure was acknowledged", u.id, reply.State)
		}
		key := cachedKey{subject: reply.subject, storageID: reply.StorageID}
		isOvertaken := keyapi.FeedPosition(reply.view.GetFeedPosition(reply.view.RevocationCount)) < g.confirmed
		if reply.State == keyapi.UserExists && !isOvertaken && !slices.Contains(g.cache, key) {
			g.cache = append(g.cache, key)
		}
	})
}
