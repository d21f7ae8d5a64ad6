package keyservice

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// The RPCs between key nodes.
const (
	methodProbe = keyapi.PeerMethodBase + iota
	methodGetShare
	methodReport
	methodJoin
	methodConfirmTerm
	// methodJoinWithUnusedStore is methodJoin. A leader of release 0.2.0 lacks it, and
	// would replace the member without an administrator's confirmation.
	methodJoinWithUnusedStore
	methodRecordDestruction
)

// termTimeout is how long a call waits for a new leader to open the root.
const termTimeout = 500 * time.Millisecond

// termRequirement is what a handler needs from the term.
type termRequirement uint8

const (
	// withoutRoot confirms the leadership with ReadIndex.
	withoutRoot termRequirement = iota
	// withRoot also waits until term.unlocked is set.
	withRoot
	// withRootUnderLease is withRoot, but a valid leader lease replaces ReadIndex.
	withRootUnderLease
)

// leaderCall is an RPC whose term has met its termRequirement.
type leaderCall struct {
	*term
	// ctx ends with the call or with the term.
	ctx  context.Context
	peer transport.Peer
}

// onLeader adapts handle to the transport. A follower too passes the call to
// ReadIndex, which makes it check that its leader is alive.
func onLeader[Request, Reply any](
	n *node, requirement termRequirement, handle func(leaderCall, Request) (Reply, error),
) func(context.Context, transport.Peer, Request) (Reply, error) {
	return func(ctx context.Context, peer transport.Peer, request Request) (reply Reply, err error) {
		t, err := n.acquireTerm(ctx, requirement)
		if err != nil {
			return reply, err
		}
		defer t.handlers.release()
		if err := t.state.View().Credentials.CheckNotRemoved(peer.ID); err != nil {
			return reply, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.ctx, cancel)()
		reply, err = handle(leaderCall{term: t, ctx: ctx, peer: peer}, request)
		if !t.isCurrent() {
			// A snapshot may have replaced the state while handle read it.
			return *new(Reply), fmt.Errorf("term %d ended: %w", t.number, wire.ErrUnavailable)
		}
		return reply, err
	}
}

func (t *term) isCurrent() bool {
	leadership := t.machine.leadership.Load()
	return t.ctx.Err() == nil && leadership.IsLeader && leadership.Term == t.number
}

// acquireTerm confirms the leadership. The caller must release term.handlers.
func (n *node) acquireTerm(ctx context.Context, requirement termRequirement) (t *term, err error) {
	r := n.current.Load()
	if r == nil {
		return nil, n.newUnavailableError()
	}
	if t = r.terms.current.Load(); requirement == withRootUnderLease && t != nil && t.useLeaderLease() && t.isServing.Load() && t.handlers.acquire() {
		return t, nil
	}
	if _, err := r.group.ReadIndexAndWait(ctx); err != nil {
		return nil, err
	}
	isUsable := func() bool {
		t = r.terms.current.Load()
		return t != nil && (t.isServing.Load() || (requirement == withoutRoot && t.state.View().Incarnation == n.record.get().Incarnation))
	}
	if (!isUsable() && !r.terms.changed.waitUntil(ctx, termTimeout, isUsable)) || !t.handlers.acquire() {
		return nil, n.newUnavailableError()
	}
	return t, nil
}

func (n *node) registerPeerHandlers() {
	const withCandidates = wire.RoleKey | wire.RoleCandidate
	transport.HandleJSON(n.Endpoint, methodProbe, withCandidates, n.answerProbe)
	transport.HandleJSON(n.Endpoint, methodGetShare, wire.RoleKey, n.releaseShare)
	transport.HandleJSON(n.Endpoint, methodConfirmTerm, wire.RoleKey, n.confirmTerm)
	transport.HandleJSON(n.Endpoint, methodReport, withCandidates, onLeader(n, withoutRoot, leaderCall.acceptReport))
	transport.HandleJSON(n.Endpoint, methodJoin, withCandidates, onLeader(n, withoutRoot, leaderCall.admitCandidate))
	transport.HandleJSON(n.Endpoint, methodJoinWithUnusedStore, withCandidates, onLeader(n, withoutRoot, leaderCall.admitCandidate))
	handleJSON(n, methodRecordDestruction, withCandidates, leaderCall.recordDestruction)
}

func (n *node) registerClientHandlers() {
	const gateways, everyRole = wire.RoleGateway, wire.AllRoles
	n.Endpoint.Handle(keyapi.MethodLookupKeys, gateways, onLeader(n, withRoot, leaderCall.lookupKeys))
	n.Endpoint.Handle(keyapi.MethodLookupKeysUnderLease, gateways, onLeader(n, withRootUnderLease, leaderCall.lookupKeys))
	n.Endpoint.Handle(keyapi.MethodCreateUsers, gateways, onLeader(n, withRoot, leaderCall.acceptCreations))
	n.Endpoint.Handle(keyapi.MethodRequestErasures, gateways, gateCalls(maxErasureCallCount, onLeader(n, withRootUnderLease, leaderCall.acceptErasures)))
	n.Endpoint.Handle(keyapi.MethodGetErasures, gateways, gateCalls(maxReceiptCallCount, onLeader(n, withRoot, leaderCall.getErasures)))
	n.Endpoint.Handle(keyapi.MethodGetCompressedErasures, gateways, gateCalls(maxReceiptCallCount, onLeader(n, withRoot, leaderCall.getCompressedErasures)))
	n.Endpoint.Handle(keyapi.MethodGetErasureStates, gateways, gateCalls(maxReceiptCallCount, onLeader(n, withRoot, leaderCall.getErasureStates)))
	handleJSON(n, keyapi.MethodCheckUsers, gateways|wire.RoleKey, leaderCall.checkUsers)
	handleJSON(n, keyapi.MethodListUsers, gateways, leaderCall.listUsers)
	handleJSON(n, keyapi.MethodListErased, everyRole, leaderCall.listErased)
	handleJSON(n, keyapi.MethodCheckErased, everyRole, leaderCall.checkErased)
	handleJSON(n, keyapi.MethodRenewLease, gateways, leaderCall.renewLease)
	handleJSON(n, keyapi.MethodReleaseLease, gateways, leaderCall.releaseLease)
	handleJSON(n, keyapi.MethodCreateAccessKey, gateways, leaderCall.createAccessKey)
	handleJSON(n, keyapi.MethodListAccessKeys, gateways, leaderCall.listAccessKeys)
	handleJSON(n, keyapi.MethodRevokeAccessKey, gateways, leaderCall.revokeAccessKey)
	handleJSON(n, keyapi.MethodConfirmNode, gateways, leaderCall.confirmNode)
	handleJSON(n, keyapi.MethodGetTrust, everyRole, leaderCall.getTrust)
	handleJSON(n, keyapi.MethodGetSalts, gateways, leaderCall.getSalts)
	handleJSON(n, keyapi.MethodListCheckpoints, gateways, leaderCall.listCheckpoints)
	handleJSON(n, keyapi.MethodReadLog, gateways, leaderCall.readLog)
	handleJSON(n, keyapi.MethodWaitUntilArchived, everyRole, leaderCall.waitUntilArchived)
	transport.HandleJSON(n.Endpoint, keyapi.MethodGetStatus, everyRole, onLeader(n, withoutRoot, leaderCall.getStatus))
}

func handleJSON[Request, Reply any](n *node, method wire.Method, roles wire.Role, handle func(leaderCall, Request) (Reply, error)) {
	transport.HandleJSON(n.Endpoint, method, roles, onLeader(n, withRoot, handle))
}

// mapUntilError returns the results of convert for inputs, or its first error.
func mapUntilError[Input, Output any](inputs []Input, convert func(Input) (Output, error)) (outputs []Output, err error) {
	outputs = make([]Output, len(inputs))
	for index := 0; index < len(inputs) && err == nil; index++ {
		outputs[index], err = convert(inputs[index])
	}
	return outputs, err
}
