package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Later callers of checkSafeToStop count an approved node as stopped until it restarts, because its operator may stop it at
// any time. stopApprovalLease is how long an approval is kept after that, or if the node's process is unknown.
const stopApprovalLease = time.Minute

// stopApprovals is replicated, because stopping a key node often changes the controller's leader. It maps the name of
// each approved node to the ID of its process, which is zero if that is unknown. A value is never modified.
type stopApprovals map[string]uint64

// stopLeases is a leader's volatile state of the stopApprovals. It uses no wall clock, so a new leader restarts each lease.
type stopLeases struct {
	// mutex is held from the reading of the approvals to the commit of their successor.
	mutex     sync.Mutex
	grantedAt map[string]time.Time
}

// checkSafeToStop leases an approval unless request.IsCheckOnly, so that of two concurrent callers only one can pass.
func (l *leader) checkSafeToStop(ctx context.Context, request adminapi.SafeToStopRequest) (response adminapi.SafeToStopResponse, _ error) {
	names := slices.Compact(slices.Sorted(slices.Values(request.Nodes)))
	stopping, roles, err := l.resolveNodes(ctx, names)
	if err != nil {
		return response, err
	}
	if err := l.waitForProbeBudget(ctx, roles); err != nil {
		return response, err
	}
	earlierContacts := l.heartbeats.copyHeartbeats()
	o, err := l.observeWithProbes(ctx)
	if err != nil {
		return response, err
	}
	for index, id := range stopping {
		if !o.isStayingUp(id, nil) {
			response.DownNodes = append(response.DownNodes, names[index])
		}
	}
	var failedLink string
	if roles&wire.RoleStorage != 0 {
		failedLink = l.omitDisksUnreachableFromGateways(ctx, o, stopping)
	}
	response.Reasons = l.listStopObstacles(ctx, o, stopping, roles)
	if len(response.Reasons) > 0 && failedLink != "" {
		response.Reasons = append(response.Reasons, failedLink)
	}
	if len(response.Reasons) == 0 && !request.IsCheckOnly && l.getClusterVersion() >= wire.ClusterVersion5 {
		response.Reasons, err = l.leaseStopApproval(ctx, o, earlierContacts, names)
	}
	response.IsSafe = err == nil && len(response.Reasons) == 0
	return response, err
}

func (l *leader) resolveNodes(ctx context.Context, names []string) (ids []wire.NodeID, roles wire.Role, _ error) {
	for _, name := range names {
		node, _, err := l.findKnownNode(ctx, name)
		if err != nil {
			return nil, 0, err
		}
		ids, roles = append(ids, node.ID()), roles|node.Role
	}
	return ids, roles, nil
}

// leaseStopApproval approves the nodes called names, which o shows to be safe to stop alone. Otherwise it returns why they
// cannot stop together with the nodes of earlier approvals. earlierContacts precedes o.
func (l *leader) leaseStopApproval(ctx context.Context, o *observation, earlierContacts map[wire.NodeID]lastHeartbeat, names []string) ([]string, error) {
	stopping, roles, err := l.resolveNodes(ctx, names)
	if err != nil {
		return nil, err
	}
	l.stopLeases.mutex.Lock()
	defer l.stopLeases.mutex.Unlock()
	approvals, _ := l.listLeasedStops()
	var approvedNames []string
	for name, processID := range approvals {
		id := wire.NewNodeID(name)
		// A restart ends a lease only if it preceded o, which otherwise describes the stopped process.
		hasRestarted := earlierContacts[id].isOtherProcess(processID) && l.heartbeats.getLastHeartbeat(id).isOtherProcess(processID)
		if !hasRestarted && !slices.Contains(names, name) && o.Records.Nodes[id].Role&roles != 0 {
			stopping, approvedNames = append(stopping, id), append(approvedNames, name)
		}
	}
	if len(approvedNames) > 0 {
		if obstacles := l.listStopObstacles(ctx, o, stopping, roles); len(obstacles) > 0 {
			slices.Sort(approvedNames)
			return []string{fmt.Sprintf("the stop of %s was approved, which counts until its restart; with that, %s",
				strings.Join(approvedNames, ", "), strings.Join(obstacles, "; "))}, nil
		}
	}
	for _, name := range names {
		approvals[name] = l.heartbeats.getLastHeartbeat(wire.NewNodeID(name)).getProcessID()
	}
	_, err = l.propose(ctx, command{SetStopApprovals: &approvals})
	for _, name := range names {
		l.stopLeases.grantedAt[name] = time.Now() // After an error, the command may still commit.
	}
	return nil, err
}

// listLeasedStops renews the leases of the nodes that have not restarted, and returns a copy of the approvals without the
// expired ones. It needs l.stopLeases.mutex.
func (l *leader) listLeasedStops() (leased stopApprovals, hasExpired bool) {
	leased = stopApprovals{}
	l.machine.read(func() { maps.Copy(leased, l.machine.stopApprovals) })
	count := len(leased)
	maps.DeleteFunc(leased, func(name string, processID uint64) bool {
		id, isRemoved := wire.NewNodeID(name), false
		l.machine.read(func() { isRemoved = l.machine.topology.Nodes[id].IsRemoved })
		if processID != 0 && !isRemoved && !l.heartbeats.getLastHeartbeat(id).isOtherProcess(processID) {
			l.stopLeases.grantedAt[name] = time.Now()
		}
		grantedAt, isOwn := l.stopLeases.grantedAt[name]
		if !isOwn {
			grantedAt = l.heartbeats.createdAt
		}
		return time.Since(grantedAt) > stopApprovalLease
	})
	return leased, len(leased) < count
}

// expireStopApprovals keeps a later leader from restarting a lease that has ended.
func (l *leader) expireStopApprovals(ctx context.Context) (err error) {
	l.stopLeases.mutex.Lock()
	defer l.stopLeases.mutex.Unlock()
	if leased, hasExpired := l.listLeasedStops(); hasExpired {
		_, err = l.propose(ctx, command{SetStopApprovals: &leased})
	}
	return err
}
