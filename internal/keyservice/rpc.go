package keyservice

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// The RPCs between key nodes.
const (
	methodProbe = keyapi.PeerMethodBase + iota
	methodGetShare
	methodReport
	methodJoin
	methodConfirmTerm
	_ // Release 0.3.0 called this method.
	methodRecordDestruction
	methodGetReachability
	// methodMarkSealStore needs wire.ClusterVersion5.
	methodMarkSealStore
	// Release 0.6.0 refuses methodGetVerifiedMark, and its next report has the answer.
	methodGetVerifiedMark
)

// What a handler needs from the term.
const withoutRoot, withRoot, withRootUnderLease = driver.WithoutRoot, driver.WithRoot, driver.WithRootUnderLease

// leaderCall is an RPC whose term has met its driver.Requirement.
type leaderCall struct {
	*term
	// ctx ends with the call or with the term.
	ctx  context.Context
	peer transport.Peer
}

// onLeader adapts handle to the transport.
func onLeader[Request, Reply any](
	n *node, requirement driver.Requirement, handle func(leaderCall, Request) (Reply, error),
) func(context.Context, transport.Peer, Request) (Reply, error) {
	return func(ctx context.Context, peer transport.Peer, request Request) (reply Reply, err error) {
		r := n.current.Load()
		if r == nil {
			return reply, n.newUnavailableError()
		}
		identity, hasIdentity := wire.GetRequestIdentity(ctx)
		err = r.logic.Serve(ctx, requirement, func(ctx context.Context, t *driver.Term) (err error) {
			if err = t.State.View().Credentials.CheckNotRemoved(peer.ID); err != nil {
				return err
			}
			call := leaderCall{term: t.Services.(*term), peer: peer}
			if peer.Role == wire.RoleGateway && requirement != withoutRoot {
				if err = call.mirrorComparison.checkCredentialsTrusted(); err != nil {
					return err
				}
			}
			if hasIdentity && requirement != withoutRoot {
				ctx = wire.WithRequestIdentity(ctx, identity)
				defer func() { err = t.CommitOutcome(ctx, err) }()
			}
			call.ctx = ctx
			reply, err = handle(call, request)
			return err
		})
		if errors.Is(err, driver.ErrNotServing) {
			err = n.newUnavailableError()
		}
		if err != nil {
			return *new(Reply), err
		}
		return reply, nil
	}
}

func (n *node) confirmTerm(_ context.Context, peer transport.Peer, query termQuery) (bool, error) {
	r := n.current.Load()
	if r == nil {
		return false, n.newUnavailableError()
	}
	return r.logic.ConfirmTerm(query.Voter, peer.ID, query.Term), nil
}

func (n *node) getVerifiedMark(_ context.Context, _ transport.Peer, voter wire.ReplicaID) (state.HistoryPosition, error) {
	r := n.current.Load()
	if r == nil || r.group.GetStatus().Replica != voter {
		return state.HistoryPosition{}, n.newUnavailableError()
	}
	return r.logic.GetVerifiedMark(), nil
}

func (n *node) registerPeerHandlers(owner *storeOwner) {
	const withCandidates = wire.RoleKey | wire.RoleCandidate
	transport.HandleJSON(n.Endpoint, methodProbe, withCandidates, owner.answerProbe)
	transport.HandleJSON(n.Endpoint, methodGetShare, wire.RoleKey, owner.releaseShare)
	transport.HandleJSON(n.Endpoint, methodMarkSealStore, wire.RoleKey, owner.markSealStore)
	transport.HandleJSON(n.Endpoint, methodConfirmTerm, wire.RoleKey, n.confirmTerm)
	transport.HandleJSON(n.Endpoint, methodGetVerifiedMark, wire.RoleKey, n.getVerifiedMark)
	transport.HandleJSON(n.Endpoint, methodGetReachability, wire.RoleKey, n.reportReachability)
	transport.HandleJSON(n.Endpoint, methodReport, withCandidates, onLeader(n, withoutRoot, leaderCall.acceptReport))
	transport.HandleJSON(n.Endpoint, methodJoin, withCandidates, onLeader(n, withoutRoot, leaderCall.admitCandidate))
	handleJSON(n, methodRecordDestruction, withCandidates, leaderCall.recordDestruction)
	handleJSON(n, keyapi.MethodSaveControllerState, wire.RoleKey, leaderCall.saveControllerState)
	transport.HandleJSON(n.Endpoint, keyapi.MethodGetControllerState, wire.RoleKey, onLeader(n, driver.WithRootAtAnyVersion, leaderCall.getControllerState))
	handleJSON(n, keyapi.MethodCheckAccessKey, wire.RoleKey, leaderCall.checkAccessKey)
}

func (n *node) registerClientHandlers() {
	const gateways, everyRole = wire.RoleGateway, wire.AllRoles
	n.Endpoint.Handle(keyapi.MethodLookupKeys, gateways, onLeader(n, withRoot, leaderCall.lookupKeys))
	n.Endpoint.Handle(keyapi.MethodLookupKeysUnderLease, gateways, onLeader(n, withRootUnderLease, leaderCall.lookupKeys))
	n.Endpoint.Handle(keyapi.MethodCreateUsers, gateways, onLeader(n, withRootUnderLease, leaderCall.acceptCreations))
	n.Endpoint.Handle(keyapi.MethodGetCompressedErasures, gateways, gateCalls(maxReceiptCallCount, 0, onLeader(n, withRootUnderLease, leaderCall.getCompressedErasures)))
	n.Endpoint.Handle(keyapi.MethodGetErasureStates, gateways, gateCalls(maxReceiptCallCount, 0, onLeader(n, withRootUnderLease, leaderCall.getErasureStates)))
	handleJSON(n, keyapi.MethodCheckUsers, gateways|wire.RoleKey, leaderCall.checkUsers)
	handleJSON(n, keyapi.MethodListUsers, gateways|wire.RoleKey, leaderCall.listUsers)
	handleJSON(n, keyapi.MethodFindUserIDs, gateways, leaderCall.findUserIDs)
	handleJSON(n, keyapi.MethodListErased, everyRole, leaderCall.listErased)
	handleJSON(n, keyapi.MethodCheckErased, everyRole, leaderCall.checkErased)
	transport.HandleJSON(n.Endpoint, keyapi.MethodListUserStates, wire.RoleStorage, onLeader(n, withoutRoot, leaderCall.listUserStates))
	handleJSON(n, keyapi.MethodRenewLease, gateways, leaderCall.renewLease)
	handleJSON(n, keyapi.MethodReleaseLease, gateways, leaderCall.releaseLease)
	handleJSON(n, keyapi.MethodCreateAccessKey, gateways, leaderCall.createAccessKey)
	handleJSON(n, keyapi.MethodListAccessKeys, gateways, leaderCall.listAccessKeys)
	handleJSON(n, keyapi.MethodRevokeAccessKey, gateways, leaderCall.revokeAccessKey)
	handleJSON(n, keyapi.MethodConfirmAccessKeys, gateways, leaderCall.confirmAccessKeys)
	handleJSON(n, keyapi.MethodConfirmNode, gateways, leaderCall.confirmNode)
	handleJSON(n, keyapi.MethodGetTrust, everyRole, leaderCall.getTrust)
	handleJSON(n, keyapi.MethodGetSalts, gateways, leaderCall.getSalts)
	handleJSON(n, keyapi.MethodListCheckpoints, gateways, leaderCall.listCheckpoints)
	handleJSON(n, keyapi.MethodGetPublication, gateways, leaderCall.getPublication)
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
